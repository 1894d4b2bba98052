package dev.meander.cli;

import static dev.meander.cli.Terminal.decimal;
import static dev.meander.cli.Terminal.number;

import dev.meander.bench.report.Tally;
import dev.meander.bench.report.Tally.Spread;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.client.Search;
import dev.meander.client.WatchEvent;
import dev.meander.geo.Position;
import dev.meander.wire.ClusterStatus;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The demo's traffic, second by second: draws each one, and kills and restarts a server on cue. */
final class DemoShow {
    static final int STADIUM_AT = 5;
    static final int STADIUM_RAMP = 5;
    static final int SECONDS = 38;

    private static final int KILL_AT = 21;
    private static final int RESTART_AT = 28;
    private static final String ROW = "  %4s %9s %7s %8s %8s  %-10s %9s %7s %9s %8s";

    private final Terminal terminal;
    private final DemoCluster cluster;
    private final MeanderClient client;
    private final Position stadium;
    private final DemoWatch watch;
    private ClusterStatus status;
    private List<Long> stadiumRanges = List.of();
    private CompletableFuture<Void> restart = CompletableFuture.completedFuture(null);
    private String victim = "";
    private boolean victimMissed;

    DemoShow(Terminal terminal, DemoCluster cluster, MeanderClient client, Position stadium, DemoWatch watch) {
        this.watch = watch;
        this.terminal = terminal;
        this.cluster = cluster;
        this.client = client;
        this.stadium = stadium;
        this.status = client.status();
    }

    String victim() {
        return victim;
    }

    /** Once the killed server runs again. */
    ClusterStatus lastStatus() {
        restart.join();
        return client.status();
    }

    void second(Tally tally, int second) {
        if (cluster.isClosed()) {
            return;
        }
        if (second == 0) {
            terminal.say(terminal.styled(
                    "faint",
                    ROW.formatted(
                            "",
                            "searches",
                            "writes",
                            "search",
                            "search",
                            "",
                            "write",
                            "failed",
                            "ranges at",
                            "items in")));
            terminal.say(terminal.styled(
                    "faint", ROW.formatted("", "", "", "p50 ms", "p99 ms", "", "p99 ms", "", "stadium", "a watch")));
        }
        ClusterStatus before = status;
        look();
        draw(tally, second, before);
        if (second + 1 == STADIUM_AT) {
            announce("The gates open: 40% of all writes, and a fifth of searches, crowd into one 500 m square.");
        } else if (second + 1 == KILL_AT) {
            victim = busiestAtStadium();
            announce(
                    "kill -9 " + victim + ", which leads the stadium's busiest range. Other replicas answer searches;");
            terminal.say("     writes wait until its read leases have run out.");
            cluster.change(local -> local.killNode(victim));
        } else if (second + 1 == RESTART_AT) {
            announce("Starting " + victim + " again, from its disk.");
            restart = CompletableFuture.runAsync(() -> cluster.change(local -> local.startNode(victim)));
        }
        if (!victim.isEmpty() && status.getCurrent() && victimMissed == isUp(victim)) {
            victimMissed = !victimMissed;
            announce(victimMissed ? "The cluster has noticed that " + victim + " is gone." : victim + " is back.");
        }
    }

    private void look() {
        try {
            stadiumRanges = client.search(
                            Search.circle(stadium.lat(), stadium.lon(), 250).layers("none of the demo's"))
                    .explain()
                    .ranges();
            ClusterStatus latest = client.status();
            status = latest.getCurrent() ? latest : status;
        } catch (MeanderException e) {
            announce("No news of the ranges: " + e.getMessage());
        }
    }

    private void draw(Tally tally, int second, ClusterStatus before) {
        double p99 = tally.millis(Spread.QUERY, 99);
        // From 1 ms to a second, so that calm and trouble both show.
        String bar = Progress.bar(Math.log10(1 + p99) / 3, 10);
        String row = ROW.formatted(
                (second + 1) + "s",
                number(tally.count(Tally.Count.QUERIES)),
                number(tally.count(Tally.Count.WRITES)),
                decimal(tally.millis(Spread.QUERY, 50), 1),
                decimal(p99, 1),
                terminal.styled(p99 < 10 ? "green" : p99 < 100 ? "yellow" : "red", bar),
                decimal(tally.millis(Spread.WRITE, 99), 1),
                number(tally.errors()),
                stadiumRanges.size(),
                number(watch.count(WatchEvent.Type.ENTER) - watch.count(WatchEvent.Type.LEAVE)));
        String news = news(status.getSplits() - before.getSplits(), "split")
                + news(status.getMoves() - before.getMoves(), "move")
                + news(status.getMerges() - before.getMerges(), "merge");
        terminal.say(row + terminal.styled("cyan", news));
    }

    private static String news(long count, String what) {
        return count <= 0 ? "" : "  " + count + " " + what + (count == 1 ? "" : "s");
    }

    private void announce(String event) {
        terminal.say(terminal.styled("bold", "  >> " + event));
    }

    private boolean isUp(String name) {
        return status.getNodesList().stream()
                .anyMatch(node -> node.getName().equals(name) && node.getState().equals("up"));
    }

    /** The busiest ground anywhere, should the stadium's ranges have changed since they were looked up. */
    private String busiestAtStadium() {
        return status.getRangesList().stream()
                .filter(range ->
                        range.getKind().equals("ground") && !range.getLeader().isEmpty())
                .max(Comparator.comparing((ClusterStatus.Range range) -> stadiumRanges.contains(range.getId()))
                        .thenComparingDouble(ClusterStatus.Range::getWrites))
                .orElseThrow()
                .getLeader();
    }
}

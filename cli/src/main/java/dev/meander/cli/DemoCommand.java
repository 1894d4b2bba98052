package dev.meander.cli;

import static dev.meander.cli.Terminal.decimal;
import static dev.meander.cli.Terminal.number;

import dev.meander.bench.Bench;
import dev.meander.bench.report.Figures;
import dev.meander.bench.report.Result;
import dev.meander.bench.report.Tally;
import dev.meander.bench.report.Tally.Count;
import dev.meander.bench.report.Tally.Spread;
import dev.meander.bench.traffic.Generated;
import dev.meander.bench.traffic.Mix;
import dev.meander.bench.traffic.Pace;
import dev.meander.bench.traffic.Stadium;
import dev.meander.bench.world.Layers;
import dev.meander.bench.world.Shard;
import dev.meander.bench.world.Stock;
import dev.meander.bench.world.World;
import dev.meander.client.Answer;
import dev.meander.client.ClientOptions;
import dev.meander.client.MeanderClient;
import dev.meander.client.Search;
import dev.meander.client.WatchEvent;
import dev.meander.geo.Position;
import dev.meander.launch.LocalCluster;
import dev.meander.server.config.Setting;
import dev.meander.wire.ClusterStatus;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "demo", description = "Start a cluster, load cities, fill a stadium, kill a server, check the answers.")
final class DemoCommand extends Subcommand {
    private static final int CORES = Runtime.getRuntime().availableProcessors();
    private static final int SERVERS = 6;
    private static final int CITIES = 12;
    private static final int WARM_UP_SECONDS = 8;

    @Option(names = "--exit", description = "Stop at the end, rather than at Ctrl-C.")
    private boolean exit;

    @Option(names = "--no-open", description = "Do not open the live map in a browser.")
    private boolean noOpen;

    @Option(names = "--port", paramLabel = "P", description = "The first of eight ports. Default: any free ones.")
    private int port;

    @Option(names = "--items", paramLabel = "N", description = "Default: 50,000 a core, and at most 500,000.")
    private long items = Math.clamp(CORES * 50_000L, 50_000, 500_000);

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Operations a second. Default: 300 a core, at most 5,000.")
    private int rate = Math.clamp(CORES * 300L, 300, 5000);

    @Override
    public Integer call() throws IOException, InterruptedException {
        World world = new World(1, items, CITIES, Layers.PEAK);
        Stadium stadium = new Stadium();
        stadium.shape = Stadium.Shape.cell;
        stadium.atSeconds = DemoShow.STADIUM_AT;
        stadium.rampSeconds = DemoShow.STADIUM_RAMP;
        Pace pace = Pace.steady(rate, WARM_UP_SECONDS, DemoShow.SECONDS);
        Generated traffic = new Generated(world, new Mix(), stadium, pace, Shard.WHOLE, true);
        try (DemoCluster cluster = new DemoCluster(SERVERS, port, loadSettings())) {
            try {
                return run(cluster, world, traffic, surgeSettings(stadium));
            } catch (RuntimeException e) {
                if (cluster.isClosed()) {
                    // Ctrl-C took the cluster away.
                    return Exit.FAILED;
                }
                throw e;
            }
        }
    }

    /** Ranges are scaled down with the data, so that a laptop shows what a real cluster would. */
    private Map<String, String> loadSettings() {
        return Map.of(
                Setting.RANGE_MAX_ITEMS.key, Long.toString(Math.clamp(items / 12, 1000, 100_000)),
                Setting.RANGE_HOT_WRITES.key, Long.toString(Setting.RANGE_HOT_WRITES.max));
    }

    /** Likewise with the traffic. This waits for the restart, since the load would count as a surge everywhere. */
    private Map<String, String> surgeSettings(Stadium stadium) {
        double stadiumWrites = rate * new Mix().writePercent / 100 * stadium.writePercent / 100;
        return Map.of(
                Setting.RANGE_HOT_WRITES.key,
                Long.toString(Math.max(10, Math.round(stadiumWrites / 3))),
                Setting.MERGE_MS.key,
                "3000");
    }

    private int run(DemoCluster cluster, World world, Generated traffic, Map<String, String> surgeSettings)
            throws IOException, InterruptedException {
        Position centre = Stadium.centre(world);
        String map =
                cluster.local.http() + "/#" + decimal(centre.lat(), 4) + "," + decimal(centre.lon(), 4) + ",13,Stadium";
        step(1, "Starting " + SERVERS + " servers in three zones, each a process with its own files");
        if (CORES < 2 * SERVERS) {
            // Seven optimizing compilers would take a small machine for longer than the demo lasts.
            cluster.local.jvmFlags(List.of("-XX:TieredStopAtLevel=1"));
        }
        cluster.change(LocalCluster::start);
        terminal().say("     The live map is at " + terminal().styled("underline", map));
        if (terminal().interactive() && !exit && !noOpen) {
            open(map);
        }
        Result result;
        long found;
        int misplaced;
        try (MeanderClient client = cluster.local.connect()) {
            step(2, "Loading " + number(items) + " check-ins, shops, bikes and lockers in " + CITIES + " cities");
            new Stock(world, Shard.WHOLE, List.of(client), line -> terminal().say("     " + line)).load();

            step(3, "Killing every process with kill -9, and starting them again");
            cluster.change(local -> {
                local.kill();
                local.configure(surgeSettings);
                local.start();
            });
            found = client.count(Search.box(-90, -180, 90, 180).layers(Layers.NAMES));
            terminal()
                    .say("     A search of the whole earth finds " + number(found) + " of the " + number(items)
                            + " items.");
            showNearest(client, centre);

            step(
                    4,
                    "Running " + number(rate) + " searches and writes a second, after " + WARM_UP_SECONDS
                            + " s of warm-up");
            terminal().say("     Ranges are scaled down to match: they split when far smaller and cooler than usual.");
            DemoWatch watch = new DemoWatch(client, Search.circle(centre.lat(), centre.lon(), 250));
            DemoShow show = new DemoShow(terminal(), cluster, client, centre, watch);
            ClusterStatus before = client.status();
            result = new Bench(
                            List.of(client),
                            ClientOptions.of(cluster.local.addresses()).timeout(),
                            Math.min(200, rate / 5.0 + 1),
                            List::of,
                            show::second)
                    .run(traffic, null)
                    .result();
            step(5, "What happened");
            misplaced = watch.finish();
            report(result, before, show, watch, misplaced);
        }
        if (!exit) {
            invite(cluster.local, centre, map);
            new CountDownLatch(1).await();
        }
        Tally total = result.total();
        return found == items && misplaced == 0 && total.count(Count.WRONG) == 0 && total.count(Count.CHECKED) > 0
                ? Exit.OK
                : Exit.FAILED;
    }

    private void step(int number, String title) {
        terminal().say("");
        terminal().say(terminal().styled("bold", number + "/5  " + title));
    }

    private void showNearest(MeanderClient client, Position centre) {
        Answer answer = client.search(Search.circle(centre.lat(), centre.lon(), 20_000)
                .layers(Layers.BIKES)
                .nearest(3));
        List<String> distances = answer.hits().stream()
                .map(hit -> decimal(hit.distanceMeters(), 0) + " m")
                .toList();
        terminal()
                .say("     The bikes nearest to the stadium are " + String.join(", ", distances) + " away, says "
                        + String.join(" with ", answer.explain().servers()) + ".");
    }

    private void report(Result result, ClusterStatus before, DemoShow show, DemoWatch watch, int misplaced) {
        ClusterStatus after = show.lastStatus();
        Tally total = result.total();
        if (json) {
            Map<String, Object> figures = Figures.of(result);
            figures.put("killed", show.victim());
            figures.put("splits", after.getSplits() - before.getSplits());
            figures.put("moves", after.getMoves() - before.getMoves());
            figures.put("watch_enters", watch.count(WatchEvent.Type.ENTER));
            figures.put("watch_wrong", misplaced);
            terminal().printJson(figures);
        } else {
            List.of(
                            "Searches   " + number(total.count(Count.QUERIES)) + ", of which "
                                    + number(total.count(Count.FAILED_QUERIES)) + " failed. p50 "
                                    + decimal(total.millis(Spread.QUERY, 50), 1) + " ms, p99 "
                                    + decimal(total.millis(Spread.QUERY, 99), 1) + " ms, "
                                    + decimal(total.spread(Spread.SERVERS).getMean(), 2) + " servers asked on average.",
                            "Writes     " + number(total.count(Count.WRITES)) + ", of which "
                                    + number(total.count(Count.REFUSED_WRITES)) + " were refused and "
                                    + number(total.count(Count.UNKNOWN_WRITES)) + " left in doubt. The longest took "
                                    + decimal(total.millis(Spread.WRITE, 100) / 1000, 1) + " s.",
                            "Meanwhile  " + (after.getSplits() - before.getSplits()) + " splits, "
                                    + (after.getMoves() - before.getMoves()) + " moves of a replica, and "
                                    + show.victim() + " killed and restarted.",
                            "Watched    the stadium: " + number(watch.count(WatchEvent.Type.ENTER)) + " enters, "
                                    + number(watch.count(WatchEvent.Type.UPDATE)) + " updates and "
                                    + number(watch.count(WatchEvent.Type.LEAVE))
                                    + " leaves. They and a search differ in " + number(misplaced) + " items.",
                            "Checked    " + number(total.count(Count.CHECKED))
                                    + " answers against the record of what was written: "
                                    + terminal()
                                            .styled(
                                                    total.count(Count.WRONG) == 0 ? "bold,green" : "bold,red",
                                                    number(total.count(Count.WRONG)) + " wrong."))
                    .forEach(line -> terminal().print("     " + line));
            result.problems().forEach(problem -> terminal().print("     " + Terminal.visible(problem)));
        }
        terminal().flush();
    }

    private void invite(LocalCluster cluster, Position centre, String map) {
        String lat = decimal(centre.lat(), 4);
        String lon = decimal(centre.lon(), 4);
        terminal().say("""

                The cluster is yours until Ctrl-C, which removes it. Click the map to search, or try:
                  %s
                  ./meander status --cluster %s
                  ./meander near %s %s 2km --layer bikes --limit 5 --cluster %s
                  ./meander watch --circle %s %s 100m --layer bikes --cluster %s
                  curl '%s/v1/near?lat=%s&lon=%s&radius_m=2000&layer=bikes&limit=5'
                  redis-cli -u redis://%s GEOSEARCH bikes FROMLONLAT %s %s BYRADIUS 2 km ASC COUNT 5""".formatted(
                        map,
                        cluster.dir(),
                        lat,
                        lon,
                        cluster.dir(),
                        lat,
                        lon,
                        cluster.dir(),
                        cluster.http(),
                        lat,
                        lon,
                        cluster.resp(),
                        lon,
                        lat));
    }

    private void open(String url) {
        try {
            new ProcessBuilder(System.getProperty("os.name").startsWith("Mac") ? "open" : "xdg-open", url)
                    .redirectOutput(Redirect.DISCARD)
                    .redirectError(Redirect.DISCARD)
                    .start()
                    .getOutputStream()
                    .close();
        } catch (IOException noBrowser) {
            terminal().say("     Open it in a browser to watch.");
        }
    }
}

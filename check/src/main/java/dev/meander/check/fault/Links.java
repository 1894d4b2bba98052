package dev.meander.check.fault;

import dev.meander.check.history.Cells;
import dev.meander.check.history.Event.BrokenLink;
import dev.meander.check.history.Event.Layout;
import dev.meander.check.history.Event.Range;
import dev.meander.check.history.Place;
import dev.meander.check.load.Tasks;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Faults that break one link which writes need, while probes see whether they find a way round. */
record Links(Outages outages) {
    private static final Duration LEAST = BrokenLink.GRACE.plusSeconds(3);

    /** From the leader of a home to the leader of some ground. */
    String betweenServers(RandomGenerator random) {
        Layout layout = outages.layout();
        List<Place> sample = outages.sample(random);
        String home = homeLeader(layout, random);
        String ground = sample.stream()
                .flatMap(place -> layout.meeting(List.of(Cells.at(place))).stream())
                .map(Range::leader)
                .filter(leader -> !leader.isEmpty() && !leader.equals(home))
                .findFirst()
                .orElseGet(() -> outages.rig().servers().stream()
                        .filter(server -> !server.equals(home))
                        .findFirst()
                        .orElseThrow());
        return sever(home, ground, sample, random);
    }

    /** From the check's clients and the gateway to the leader of a home. */
    String fromClients(RandomGenerator random) {
        return sever(BrokenLink.CLIENTS, homeLeader(outages.layout(), random), outages.sample(random), random);
    }

    private static String homeLeader(Layout layout, RandomGenerator random) {
        List<Range> homes = layout.ranges().stream()
                .filter(range -> range.kind().equals("home"))
                .toList();
        return homes.get(random.nextInt(homes.size())).leader();
    }

    /** Lasts until {@code status} names the link, or should have. */
    private String sever(String caller, String called, List<Place> sample, RandomGenerator random) {
        int ways = random.nextInt(3);
        outages.rig()
                .cutAny((from, to) -> (ways != 1 && from.equals(caller) && to.equals(called))
                        || (ways != 0 && from.equals(called) && to.equals(caller)));
        long start = outages.recorder().now();
        Set<String> problems = new LinkedHashSet<>();
        BrokenLink link;
        do {
            Tasks.atOnce(sample, place -> {
                outages.probes().visit(place);
                outages.probes().search(place);
            });
            Tasks.sleep(Duration.ofMillis(500));
            problems.addAll(
                    caller.equals(BrokenLink.CLIENTS)
                            ? outages.watcher().notices()
                            : outages.watcher().problems());
            link = new BrokenLink(caller, called, start, outages.recorder().now(), List.copyOf(problems));
        } while (link.end() - start < (link.isNamed() ? LEAST : BrokenLink.NOTICE).toNanos());
        outages.rig().heal(random.nextBoolean());
        outages.recorder().add(link);
        return caller + List.of(" > ", " < ", " <> ").get(ways) + called;
    }
}

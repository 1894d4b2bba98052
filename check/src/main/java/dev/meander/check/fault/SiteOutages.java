package dev.meander.check.fault;

import dev.meander.check.history.Place;
import dev.meander.check.history.Promise;
import dev.meander.check.load.Tasks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** Many servers die, and some stay dead, all in one zone. So every range keeps a majority, which must serve. */
record SiteOutages(Rig rig, Outages outages, RandomGenerator random) {
    private static final Duration LIMIT = Duration.ofSeconds(30);

    /** A server that runs on for so long after a peer has parted from it, and the others have saved that. */
    private static final int APART_MILLIS = 4000;

    /** All die at once, and one zone stays dead. */
    String zoneStaysDown() {
        List<String> dead = zones().getFirst();
        rig.kill(rig.servers());
        return expectServiceWithout(dead, rig.servers(), true);
    }

    /** The zones die one after another, and one server of the last stays dead. */
    String fadingPower() {
        List<List<String>> zones = zones();
        List<Integer> gaps = new ArrayList<>();
        for (List<String> zone : zones) {
            rig.kill(zone);
            gaps.add(random.nextInt(1000, 5000));
            Tasks.sleep(Duration.ofMillis(gaps.getLast()));
        }
        boolean apart = zones.size() > 1 && gaps.get(zones.size() - 2) >= APART_MILLIS;
        return expectServiceWithout(zones.getLast().subList(0, 1), rig.servers(), apart);
    }

    /** A zone stays dead, and a server of another dies with it and returns. */
    String zoneAndOne() {
        List<List<String>> zones = zones();
        List<String> one = zones.getLast().subList(0, 1);
        rig.kill(zones.getFirst());
        Tasks.sleep(random, 0, 1000);
        rig.kill(one);
        return expectServiceWithout(zones.getFirst(), one, false);
    }

    private List<List<String>> zones() {
        List<List<String>> zones = new ArrayList<>(
                rig.servers().stream().map(rig::zoneOf).distinct().toList());
        Collections.shuffle(zones, random);
        return zones;
    }

    /**
     * It may take `vouch` only where the dead and one more server could have gone on by themselves: if they are a quorum,
     * or were serving without a replica that a busy machine had slowed, or their end is not {@code witnessed}.
     *
     * @param witnessed whether the dead stopped with all the others, or well apart from their peers
     */
    private String expectServiceWithout(List<String> dead, List<String> killed, boolean witnessed) {
        int servers = rig.servers().size();
        boolean unaided = witnessed && servers > 4 && 2 * (dead.size() + 1) <= servers;
        List<Place> sample = outages.sample(random);
        rig.start(killed.stream().filter(server -> !dead.contains(server)).toList());
        long end = outages.recorder().now() + LIMIT.toNanos();
        List<Place> failing = new ArrayList<>(sample);
        while (!failing.isEmpty() && outages.recorder().now() < end) {
            Place place = failing.getLast();
            if (outages.probes().search(place) && outages.probes().put(place)) {
                failing.removeLast();
            } else if (unaided && !outages.probes().failure(place).contains("without a third replica")) {
                // Another place may tell why.
                Collections.rotate(failing, 1);
                Tasks.sleep(Duration.ofMillis(200));
            } else {
                // It fails while some servers have only just started.
                var _ = Commands.run(rig.cluster, LIMIT, "vouch", "--all");
            }
        }
        outages.recorder()
                .expect(
                        Promise.WHOLE,
                        "a running majority served within 30 s",
                        failing.isEmpty(),
                        "without " + dead + ": " + outages.trouble());
        rig.start(dead);
        return "without " + dead;
    }
}

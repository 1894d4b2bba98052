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

    /** All die at once, and one zone stays dead. */
    String zoneStaysDown() {
        List<String> dead = zones().getFirst();
        rig.kill(rig.servers());
        return expectServiceWithout(
                dead, rig.servers(), dead.size() == 1 && rig.servers().size() > 3);
    }

    /** The zones die one after another, and one server of the last stays dead. */
    String fadingPower() {
        List<List<String>> zones = zones();
        for (List<String> zone : zones) {
            rig.kill(zone);
            Tasks.sleep(random, 1000, 5000);
        }
        return expectServiceWithout(zones.getLast().subList(0, 1), rig.servers(), false);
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

    /** Unless it must end {@code unaided}, the outage looks like the restore of a zone, and may take `vouch`. */
    private String expectServiceWithout(List<String> dead, List<String> killed, boolean unaided) {
        List<Place> sample = outages.sample(random);
        rig.start(killed.stream().filter(server -> !dead.contains(server)).toList());
        long end = outages.recorder().now() + LIMIT.toNanos();
        List<Place> failing = new ArrayList<>(sample);
        while (!failing.isEmpty() && outages.recorder().now() < end) {
            Place place = failing.getLast();
            if (outages.probes().search(place) && outages.probes().put(place)) {
                failing.removeLast();
            } else if (unaided) {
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

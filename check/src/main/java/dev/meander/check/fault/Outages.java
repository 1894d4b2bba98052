package dev.meander.check.fault;

import dev.meander.check.history.Cells;
import dev.meander.check.history.Event.Layout;
import dev.meander.check.history.Event.Outage;
import dev.meander.check.history.Event.Range;
import dev.meander.check.history.Place;
import dev.meander.check.history.Promise;
import dev.meander.check.history.Recorder;
import dev.meander.check.load.Probes;
import dev.meander.check.load.Tasks;
import dev.meander.check.load.Watcher;
import dev.meander.launch.LaunchException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Faults that take away a majority, during which probes see what fails and what serves. */
public record Outages(Rig rig, Recorder recorder, Watcher watcher, Probes probes, List<Place> places) {
    private static final int PROBES = 48;

    /** A place to aim at, its replicas in random order, and places all over, that one among them. */
    record Target(Layout layout, Place place, List<String> replicas, List<Place> sample) {}

    Target target(RandomGenerator random) {
        Layout layout = layout();
        List<Place> sample = sample(random);
        Place place = sample.stream()
                .filter(any -> holders(layout, any).size() == 3)
                .findFirst()
                .orElse(sample.getFirst());
        List<String> replicas = new ArrayList<>(holders(layout, place));
        Collections.shuffle(replicas, random);
        return new Target(layout, place, replicas, sample);
    }

    /** Searches and writes at each of these places, all at once. */
    void probe(List<Place> sample) {
        List<Runnable> calls = new ArrayList<>();
        sample.forEach(place -> calls.addAll(List.of(() -> probes.search(place), () -> probes.put(place))));
        Tasks.atOnce(calls, Runnable::run);
    }

    String trouble() {
        return watcher.trouble();
    }

    /** Takes two replicas of some ground away, and brings them back one at a time. */
    String loseMajority(Consumer<List<String>> takeAway, Consumer<String> bringBack, RandomGenerator random) {
        return loseMajority(takeAway, bringBack, false, random);
    }

    /** The same for two that are killed together. The first to return needs the other's word, or the operator's. */
    String killMajority(Consumer<List<String>> takeAway, Consumer<String> bringBack, RandomGenerator random) {
        return loseMajority(takeAway, bringBack, true, random);
    }

    private String loseMajority(
            Consumer<List<String>> takeAway, Consumer<String> bringBack, boolean killed, RandomGenerator random) {
        Target target = target(random);
        List<String> out = List.copyOf(target.replicas.subList(0, 2));
        takeAway.accept(out);
        long start = recorder.now();
        Tasks.sleep(Outage.GRACE);
        probe(target.sample);
        long end = recorder.now();
        bringBack.accept(out.getFirst());
        if (killed) {
            vouchIfItWaits(out.getFirst(), out.getLast(), target);
        }
        recorder.expect(
                Promise.WHOLE,
                "ground served again with two replicas",
                probes.isServed(target.place),
                target.place + " without " + out.getLast());
        Layout after = layoutAfter();
        bringBack.accept(out.getLast());
        recorder.add(new Outage(Promise.WHOLE, out, start, end, target.layout, after));
        return out.toString();
    }

    /** For a server that has just been started, after it was killed together with one that is still away. */
    void vouchIfItWaits(String back, String away, Target target) {
        Tasks.sleep(Outage.GRACE);
        if (!probes.search(target.place)) {
            expectWaitFor(away, target);
            expectWaitFor("meander vouch", target);
            var _ = Commands.report(rig.cluster, "vouch", back);
        }
    }

    void expectWaitFor(String server, Target target) {
        String failure = probes.failure(target.place());
        recorder.expect(
                Promise.WHOLE,
                "ground that nobody could vouch for failed, naming whom it waits for",
                failure.matches("(?s).*\\b" + server + "\\b.*"),
                server + " is not in \"" + failure + "\"");
    }

    /** Freezes all but the replicas of some ground, chosen to share as few as can be with the control range. */
    String freezeOthers(RandomGenerator random) {
        Layout before = layout();
        List<String> control = before.ranges().stream()
                .filter(range -> range.kind().equals("control"))
                .map(Range::replicas)
                .findAny()
                .orElse(List.of());
        Set<String> spared = sample(random).stream()
                .map(place -> holders(before, place))
                .min(Comparator.<Set<String>>comparingInt(Set::size)
                        .thenComparingLong(servers ->
                                servers.stream().filter(control::contains).count()))
                .orElseThrow();
        List<String> out = rig.servers().stream()
                .filter(server -> !spared.contains(server))
                .toList();
        List<Place> theirs = places.stream()
                .filter(place -> holders(before, place).equals(spared))
                .limit(PROBES)
                .toList();
        rig.freeze(out);
        long start = recorder.now();
        Tasks.sleep(Outage.GRACE);
        Tasks.atOnce(theirs, probes::search);
        long end = recorder.now();
        rig.thaw(out);
        recorder.add(new Outage(Promise.LOCAL, out, start, end, before, layoutAfter()));
        return out.toString();
    }

    List<Place> sample(RandomGenerator random) {
        return random.ints(PROBES, 0, places.size()).mapToObj(places::get).toList();
    }

    private static Set<String> holders(Layout layout, Place place) {
        return layout.holders(List.of(Cells.at(place)));
    }

    /** The status lags, so this waits for it to show a change that was under way as the outage began. */
    private Layout layoutAfter() {
        var _ = layout();
        Tasks.sleep(Duration.ofSeconds(1));
        return layout();
    }

    Layout layout() {
        return watcher.awaitLayout()
                .orElseThrow(() -> new LaunchException("the cluster does not serve: " + watcher.trouble()));
    }
}

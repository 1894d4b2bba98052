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

    /** Takes two replicas of some ground away, and brings them back one at a time. */
    String loseMajority(Consumer<List<String>> takeAway, Consumer<String> bringBack, RandomGenerator random) {
        Layout before = layout();
        List<Place> sample = sample(random);
        Place target = sample.stream()
                .filter(place -> holders(before, place).size() == 3)
                .findFirst()
                .orElse(sample.getFirst());
        List<String> replicas = new ArrayList<>(holders(before, target));
        Collections.shuffle(replicas, random);
        List<String> out = List.copyOf(replicas.subList(0, 2));
        takeAway.accept(out);
        long start = recorder.now();
        Tasks.sleep(Outage.GRACE);
        List<Runnable> calls = new ArrayList<>();
        sample.forEach(place -> calls.addAll(List.of(() -> probes.search(place), () -> probes.put(place))));
        Tasks.atOnce(calls, Runnable::run);
        long end = recorder.now();
        bringBack.accept(out.getFirst());
        recorder.expect(
                Promise.WHOLE,
                "ground served again with two replicas",
                Tasks.eventually(() -> probes.search(target) && probes.put(target)),
                target + " without " + out.getLast());
        Layout after = layoutAfter();
        bringBack.accept(out.getLast());
        recorder.add(new Outage(Promise.WHOLE, out, start, end, before, after));
        return out.toString();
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

package dev.meander.sim.model;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.meander.sim.model.State.Step;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * The ground's history of the one name. Clocks stand still but for records, which is the worst case for their order.
 *
 * @param changes the puts and deletes, in the order in which a feed would give them
 * @param clocks by key
 * @param acknowledged versions
 */
record Records(List<Timed> changes, List<Integer> clocks, int homeClock, Set<Integer> acknowledged) {
    record Timed(int time, int version) {}

    static Records first(int keys) {
        return new Records(List.of(), Collections.nCopies(keys, 0), 0, Set.of());
    }

    Records add(Step step, boolean carriesTime) {
        int time = Math.max(clocks.get(step.key()), carriesTime ? homeClock : 0) + 1;
        List<Integer> later = new ArrayList<>(clocks);
        later.set(step.key(), time);
        List<Timed> all = new ArrayList<>(changes);
        if (step.equals(Step.first(step.change()))) {
            // Of two at one time, a feed may give either first.
            all.addFirst(new Timed(time, step.change().version()));
            all.sort(Comparator.comparingInt(Timed::time));
        }
        return new Records(List.copyOf(all), List.copyOf(later), homeClock, acknowledged);
    }

    /** The home hears that the step is complete. */
    Records answered(Step step) {
        Set<Integer> versions = step.isLast()
                ? Set.copyOf(Sets.union(acknowledged, Set.of(step.change().version())))
                : acknowledged;
        return new Records(changes, clocks, Math.max(homeClock, clocks.get(step.key())), versions);
    }

    boolean differ() {
        List<Integer> versions = Lists.transform(changes, Timed::version);
        return !Comparators.isInStrictOrder(versions, Comparator.naturalOrder()) || !versions.containsAll(acknowledged);
    }
}

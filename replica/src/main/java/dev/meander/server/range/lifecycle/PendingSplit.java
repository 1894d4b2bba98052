package dev.meander.server.range.lifecycle;

import dev.meander.geo.Key;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Wire;
import dev.meander.raft.Raft;
import dev.meander.server.range.state.Commands;
import dev.meander.wire.RangeDescriptor;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * A replica that has logged a split and not applied it may be one of only two copies of the new ranges. A snapshot of
 * what is left of its range, or its removal from that, would delete their rows. So it applies the split first.
 */
final class PendingSplit {
    private PendingSplit() {}

    /**
     * Whether the replica must first apply a split, or wait for the map to show whether it has to. Marks the split as
     * committed if the map proves that: the ids of its parts are random, and appear in no other entry.
     *
     * @param own the replica's descriptor, as of {@code applied}
     * @param newer a later descriptor of its first key
     */
    static boolean comesFirst(Raft raft, long applied, RangeDescriptor own, RangeDescriptor newer, ClusterMap map) {
        Key end = Wire.span(newer).end();
        if (!end.isBefore(Wire.span(own).end())) {
            return false;
        }
        ClusterMap.Route next = map.route(end);
        return commitIfProved(raft, applied, part -> exists(part, map))
                || (isLogged(raft, applied) && (next == null || next.range().getGeneration() <= own.getGeneration()));
    }

    /** Whether the replica has a split yet to apply. Marks it as committed if the map or that range proves it. */
    static boolean isLogged(Raft raft, long applied, RangeDescriptor range, ClusterMap map) {
        return commitIfProved(raft, applied, part -> part.getId() == range.getId() || exists(part, map))
                || isLogged(raft, applied);
    }

    private static boolean isLogged(Raft raft, long applied) {
        return LongStream.rangeClosed(applied + 1, raft.lastIndex())
                .anyMatch(index -> !partsAt(raft, index).isEmpty());
    }

    private static boolean commitIfProved(Raft raft, long applied, Predicate<RangeDescriptor> exists) {
        for (long index = applied + 1; index <= raft.lastIndex(); index++) {
            List<RangeDescriptor> parts = partsAt(raft, index);
            if (!parts.isEmpty()
                    && (index <= raft.commit() || parts.stream().skip(1).anyMatch(exists))) {
                raft.learnCommit(index);
                return true;
            }
        }
        return false;
    }

    private static List<RangeDescriptor> partsAt(Raft raft, long index) {
        return Commands.of(raft.entry(index).command).getSplit().getPartsList();
    }

    private static boolean exists(RangeDescriptor part, ClusterMap map) {
        ClusterMap.Route route = map.route(Wire.span(part).start());
        return route != null && route.range().getId() == part.getId();
    }
}

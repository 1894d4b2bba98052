package dev.meander.server.reconfig;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.Wire;
import dev.meander.wire.Command;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.SplitCommand;
import java.util.List;
import java.util.function.LongSupplier;

/** Cuts a range into parts by one log entry, so it has no states in between. The first part keeps the range's id. */
public final class RangeSplit {
    private static final int MAX_CUTS = 64;

    private RangeSplit() {}

    /** Cuts at those of the keys that lie inside the range, or at an even choice of them if they are too many. */
    public static Action begin(RangeDescriptor range, List<Key> keys, LongSupplier newIds) {
        Span span = Wire.span(range);
        RangeKind kind = RangeKind.of(range);
        List<Key> inside = keys.stream()
                .map(key -> kind == RangeKind.HOME ? new Key(key.cell(), 0) : key)
                .filter(key -> span.start().isBefore(key) && key.isBefore(span.end()) && key.hash() >= 0)
                .sorted()
                .distinct()
                .toList();
        if (inside.isEmpty() || kind == RangeKind.CONTROL || !Reconfiguration.isSteady(range)) {
            return Action.WAIT;
        }
        int cuts = Math.min(inside.size(), MAX_CUTS);
        SplitCommand.Builder split = SplitCommand.newBuilder();
        Key start = span.start();
        for (int i = 0; i <= cuts; i++) {
            Key end = i == cuts ? span.end() : inside.get((2 * i + 1) * inside.size() / (2 * cuts));
            RangeDescriptor.Builder part =
                    range.toBuilder().setSpan(Wire.of(new Span(start, end))).setGeneration(range.getGeneration() + 1);
            if (i == 0) {
                part.setSplits(range.getSplits() + cuts);
            } else {
                part.setId(newIds.getAsLong()).clearSplits().clearMerges().clearMoves();
            }
            split.addParts(part);
            start = end;
        }
        return new Action.Propose(Command.newBuilder().setSplit(split).build());
    }
}

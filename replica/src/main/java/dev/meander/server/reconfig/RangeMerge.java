package dev.meander.server.reconfig;

import static com.google.common.base.Preconditions.checkState;

import dev.meander.protocol.Ids;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.Wire;
import dev.meander.wire.Command;
import dev.meander.wire.MergeIntent;
import dev.meander.wire.MergeSignal;
import dev.meander.wire.RangeDescriptor;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Merges a ground range with its right neighbour. The package's comment has the argument.
 *
 * <pre>
 * left:   NONE → ABSORBING → NONE, with both spans
 *                    ↓
 *                ABANDONED → NONE, once the right range has thawed
 * right:  NONE → FROZEN → absorbed, or thawed to NONE
 * </pre>
 */
public final class RangeMerge {
    public enum State {
        NONE,
        /** The left range waits for every server to have the right one frozen. */
        ABSORBING,
        /** The left range will never merge by this intent, and waits for the right one to thaw. */
        ABANDONED,
        /** The right range takes no writes. */
        FROZEN;

        public static State of(RangeDescriptor range) {
            if (range.hasMerge()) {
                return range.getMerge().getAbandoned() ? ABANDONED : ABSORBING;
            }
            return range.getFrozenInto() == 0 ? NONE : FROZEN;
        }
    }

    /**
     * What the left range's leader knows.
     *
     * @param right the newest descriptor known for the keys that follow the left range's
     * @param frozenNodes the servers that have reported the freeze on their disks, for the left's present generation
     * @param overdue whether it has waited for them long enough
     */
    public record Facts(@Nullable RangeDescriptor right, Set<Long> frozenNodes, boolean overdue) {}

    private RangeMerge() {}

    /** Logs the intent, if the two are steady neighbours on the same servers, and keep their notes equally long. */
    public static Action begin(RangeDescriptor left, RangeDescriptor right) {
        boolean fits = RangeKind.of(left) == RangeKind.GROUND
                && RangeKind.of(right) == RangeKind.GROUND
                && Wire.span(right).start().equals(Wire.span(left).end())
                && Reconfiguration.isSteady(left)
                && Reconfiguration.isSteady(right)
                && left.getHeldBy() == 0
                && right.getHeldBy() == 0
                && !Barriers.isInForce(right)
                && Wire.retentionMs(left) == Wire.retentionMs(right)
                && nodes(right).equals(nodes(left));
        MergeIntent.Builder intent =
                MergeIntent.newBuilder().setRight(right.getId()).setRightGeneration(right.getGeneration());
        return fits ? Action.redescribe(left.toBuilder().setMerge(intent)) : Action.WAIT;
    }

    /** For the left range's leader. */
    public static Action next(RangeDescriptor left, Facts facts) {
        RangeDescriptor right = facts.right;
        MergeIntent intent = left.getMerge();
        return switch (State.of(left)) {
            case NONE, FROZEN -> Action.WAIT;
            case ABSORBING -> {
                if (right != null && facts.frozenNodes.containsAll(nodes(left))) {
                    yield absorb(left, right);
                }
                yield facts.overdue
                        ? Action.redescribe(
                                left.toBuilder().setMerge(intent.toBuilder().setAbandoned(true)))
                        : signal(left, MergeSignal.Kind.FREEZE);
            }
            case ABANDONED ->
                right != null
                                && right.getGeneration() > intent.getRightGeneration()
                                && right.getFrozenInto() != left.getId()
                        ? Action.redescribe(left.toBuilder().clearMerge())
                        : signal(left, MergeSignal.Kind.THAW);
        };
    }

    /** For the right range's leader, on a request to freeze or to thaw. Either may come late, or twice. */
    public static Action answer(RangeDescriptor right, MergeSignal signal) {
        boolean untouched = right.getGeneration() == signal.getRightGeneration();
        if (signal.getKind() == MergeSignal.Kind.FREEZE) {
            return untouched
                    ? Action.redescribe(
                            right.toBuilder().setFrozenInto(signal.getLeft()).setFrozenAt(signal.getLeftGeneration()))
                    : Action.WAIT;
        }
        boolean frozen =
                right.getFrozenInto() == signal.getLeft() && right.getGeneration() == signal.getRightGeneration() + 1;
        return untouched || frozen
                ? Action.redescribe(right.toBuilder().clearFrozenInto().clearFrozenAt())
                : Action.WAIT;
    }

    /** Whether the replica of the left range that has this descriptor may yet absorb the frozen one beside it. */
    public static boolean mayYetAbsorb(RangeDescriptor left, RangeDescriptor frozen) {
        return left.getGeneration() <= frozen.getFrozenAt();
    }

    /** The servers of the range's members. */
    public static Set<Long> nodes(RangeDescriptor range) {
        Set<Long> nodes = new TreeSet<>();
        Wire.replicas(range.getMembers()).forEach(member -> nodes.add(Ids.nodeOf(member)));
        return nodes;
    }

    private static Action absorb(RangeDescriptor left, RangeDescriptor right) {
        checkState(
                right.getFrozenInto() == left.getId() && right.getFrozenAt() == left.getGeneration(),
                "range %s is not frozen for this merge",
                right.getId());
        // A late write for the keys of the later recovery may name the other range's founding.
        RangeDescriptor later = right.getGeneration() > left.getGeneration() ? right : left;
        RangeDescriptor highest = left.toBuilder()
                .setRetentionMs(Math.max(left.getRetentionMs(), right.getRetentionMs()))
                .build();
        return new Action.Propose(Command.newBuilder()
                .setMerge(Wire.withRetention(highest, Wire.retentionMs(left))
                        .clearMerge()
                        .setSpan(left.getSpan().toBuilder()
                                .setEndCell(right.getSpan().getEndCell())
                                .setEndHash(right.getSpan().getEndHash()))
                        .setGeneration(Ids.mergedGeneration(left.getGeneration(), right.getGeneration()))
                        .setFounding(later.getFounding())
                        .setSplits(left.getSplits() + right.getSplits())
                        .setMoves(left.getMoves() + right.getMoves())
                        .setMerges(left.getMerges() + right.getMerges() + 1))
                .build());
    }

    private static Action signal(RangeDescriptor left, MergeSignal.Kind kind) {
        return new Action.Signal(MergeSignal.newBuilder()
                .setKind(kind)
                .setLeft(left.getId())
                .setLeftGeneration(left.getGeneration())
                .setRight(left.getMerge().getRight())
                .setRightGeneration(left.getMerge().getRightGeneration())
                .build());
    }
}

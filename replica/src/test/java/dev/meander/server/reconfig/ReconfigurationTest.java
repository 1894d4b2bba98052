package dev.meander.server.reconfig;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Wire;
import dev.meander.server.reconfig.RangeMerge.Facts;
import dev.meander.server.reconfig.ReplicaMove.Learner;
import dev.meander.server.reconfig.ReplicaMove.State;
import dev.meander.wire.Members;
import dev.meander.wire.MergeSignal;
import dev.meander.wire.Order;
import dev.meander.wire.RangeDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

class ReconfigurationTest {
    private static final long A = Ids.replica(1, 1);
    private static final long B = Ids.replica(2, 1);
    private static final long C = Ids.replica(3, 1);
    private static final Key BORDER = new Key(1000, 0);
    private static final RangeDescriptor LEFT = range(7, new Span(Key.FIRST, BORDER), 4);
    private static final RangeDescriptor RIGHT = range(8, new Span(BORDER, Key.FIRST_HOME), 9);

    private static RangeDescriptor range(long id, Span span, long generation) {
        return RangeDescriptor.newBuilder()
                .setId(id)
                .setSpan(Wire.of(span))
                .setGeneration(generation)
                .setMembers(Members.newBuilder().addAllVoters(List.of(A, B, C)))
                .build();
    }

    /** The descriptor once the action's entry has been applied. */
    private static RangeDescriptor after(RangeDescriptor range, Action action) {
        return switch (action) {
            case Action.Propose(var command) -> command.hasMerge() ? command.getMerge() : command.getRedescribe();
            case Action.ChangeMembers(var members) ->
                range.toBuilder()
                        .setMembers(members)
                        .setGeneration(range.getGeneration() + 1)
                        .build();
            default -> throw new AssertionError("logs nothing: " + action);
        };
    }

    @Nested
    class Moves {
        private RangeDescriptor range = after(LEFT, ReplicaMove.begin(LEFT, order(4, 3), 3));

        private static Order.Move order(long add, long remove) {
            return Order.Move.newBuilder().setAdd(add).setRemove(remove).build();
        }

        private List<State> runToEnd(Learner learner) {
            List<State> states = new ArrayList<>();
            while (!Reconfiguration.isSteady(range)) {
                states.add(State.of(range));
                range = after(range, ReplicaMove.next(range, A, learner));
            }
            return states;
        }

        @Test
        void swapOneReplicaThroughAJointConfiguration() {
            assertThat(runToEnd(Learner.CAUGHT_UP))
                    .containsExactly(State.INTENDED, State.CATCHING_UP, State.JOINT, State.DONE);
            assertThat(range.getMembers().getVotersList()).containsExactly(A, B, Ids.replica(4, 5));
            assertThat(range.getMoves()).isEqualTo(1);
        }

        @Test
        void leaveTheMembersAsTheyWereIfTheLearnerIsLost() {
            assertThat(runToEnd(Learner.LOST)).containsExactly(State.INTENDED, State.CATCHING_UP, State.ABANDONED);
            assertThat(range.getMembers()).isEqualTo(LEFT.getMembers());
            assertThat(range.getMoves()).isZero();
        }

        @Test
        void removeNoReplicaThatMayHoldALeaseOrLeads() {
            range = after(range, ReplicaMove.next(range, A, Learner.BEHIND));
            RangeDescriptor reading = range.toBuilder().addReaders(C).build();
            RangeDescriptor abandoned = range.toBuilder()
                    .addReaders(range.getJoining())
                    .clearJoining()
                    .clearLeaving()
                    .build();

            assertThat(ReplicaMove.next(range, A, Learner.BEHIND)).isEqualTo(Action.WAIT);
            assertThat(ReplicaMove.next(reading, A, Learner.CAUGHT_UP)).isEqualTo(Action.WAIT);
            assertThat(ReplicaMove.next(abandoned, A, Learner.BEHIND)).isEqualTo(Action.WAIT);
            assertThat(ReplicaMove.next(range, C, Learner.CAUGHT_UP)).isEqualTo(new Action.HandOver());
        }

        @Test
        void keepTheOldReplicaServingUntilTheNewOneDoes() {
            assertThat(ReplicaMove.isRelieved(range, C, A)).isFalse();
            assertThat(ReplicaMove.isRelieved(
                            range.toBuilder().addReaders(range.getJoining()).build(), C, A))
                    .isTrue();
        }

        @Test
        void refuseOrdersThatDoNotFit() {
            assertThat(List.of(order(2, 3), order(4, 5), order(0, 3), order(0, 0)))
                    .allMatch(order -> ReplicaMove.begin(LEFT, order, 3).equals(Action.WAIT));
            assertThatIllegalStateException().isThrownBy(() -> ReplicaMove.begin(range, order(5, 2), 3));
        }
    }

    @Nested
    class Merges {
        private final RangeDescriptor left = after(LEFT, RangeMerge.begin(LEFT, RIGHT));
        private final MergeSignal freeze = signal(left, RIGHT);
        private final RangeDescriptor frozen = after(RIGHT, RangeMerge.answer(RIGHT, freeze));
        private final RangeDescriptor abandoned =
                after(left, RangeMerge.next(left, new Facts(frozen, Set.of(1L, 2L), true)));
        private final MergeSignal thaw = signal(abandoned, frozen);

        private static MergeSignal signal(RangeDescriptor left, RangeDescriptor right) {
            return ((Action.Signal) RangeMerge.next(left, new Facts(right, Set.of(), false))).signal();
        }

        @Test
        void needTheFreezeOnEveryServer() {
            assertThat(RangeMerge.next(left, new Facts(frozen, Set.of(1L, 2L), false)))
                    .isEqualTo(new Action.Signal(freeze));

            RangeDescriptor merged = after(left, RangeMerge.next(left, new Facts(frozen, Set.of(1L, 2L, 3L), false)));

            assertThat(Wire.span(merged)).isEqualTo(Span.GROUND);
            assertThat(merged.getGeneration()).isGreaterThan(frozen.getGeneration());
            assertThat(Reconfiguration.isSteady(merged)).isTrue();
            assertThat(RangeMerge.mayYetAbsorb(left, frozen)).isTrue();
            assertThat(RangeMerge.mayYetAbsorb(merged, frozen)).isFalse();
        }

        @Test
        void keepTheFoundingOfTheLaterRecovery() {
            for (long epoch : new long[] {1, 3}) {
                RangeDescriptor one = LEFT.toBuilder()
                        .setGeneration(Ids.firstGeneration(2))
                        .setFounding(2)
                        .build();
                RangeDescriptor other = RIGHT.toBuilder()
                        .setGeneration(Ids.firstGeneration(epoch))
                        .setFounding(epoch)
                        .build();
                RangeDescriptor merging = after(one, RangeMerge.begin(one, other));
                RangeDescriptor still = after(other, RangeMerge.answer(other, signal(merging, other)));

                Action action = RangeMerge.next(merging, new Facts(still, Set.of(1L, 2L, 3L), false));

                assertThat(after(merging, action).getFounding()).isEqualTo(Math.max(2, epoch));
            }
        }

        @Test
        void endOnlyOnceTheRightRangeHasThawed() {
            RangeDescriptor thawed = after(frozen, RangeMerge.answer(frozen, thaw));

            assertThat(RangeMerge.next(abandoned, new Facts(frozen, Set.of(1L, 2L, 3L), true)))
                    .isEqualTo(new Action.Signal(thaw));
            assertThat(List.of(
                            thawed, after(abandoned, RangeMerge.next(abandoned, new Facts(thawed, Set.of(), false)))))
                    .allMatch(Reconfiguration::isSteady);
        }

        @Test
        void ignoreAFreezeThatComesAfterItsThaw() {
            RangeDescriptor thawed = after(RIGHT, RangeMerge.answer(RIGHT, thaw));

            assertThat(RangeMerge.answer(thawed, freeze)).isEqualTo(Action.WAIT);
        }

        @Test
        void ignoreTheThawOfAnEarlierAttempt() {
            RangeDescriptor thawed = after(frozen, RangeMerge.answer(frozen, thaw));
            RangeDescriptor again = after(LEFT, RangeMerge.begin(LEFT, thawed));
            RangeDescriptor refrozen = after(thawed, RangeMerge.answer(thawed, signal(again, thawed)));

            assertThat(RangeMerge.answer(refrozen, thaw)).isEqualTo(Action.WAIT);
        }

        @Test
        void joinOnlySteadyNeighboursOnTheSameServers() {
            RangeDescriptor elsewhere = RIGHT.toBuilder()
                    .setMembers(RIGHT.getMembers().toBuilder().setVoters(2, Ids.replica(4, 1)))
                    .build();

            assertThat(List.of(elsewhere, frozen, LEFT, range(9, Span.HOMES, 1)))
                    .allMatch(right -> RangeMerge.begin(LEFT, right).equals(Action.WAIT));
        }
    }

    @Test
    void theCutsOfASplitTileTheRangeHoweverManyAreAskedFor() {
        List<Key> keys = LongStream.rangeClosed(0, 1500)
                .mapToObj(cell -> new Key(1500 - cell, 0))
                .toList();
        Action action = RangeSplit.begin(LEFT, keys, new AtomicLong(100)::incrementAndGet);
        List<RangeDescriptor> parts =
                ((Action.Propose) action).command().getSplit().getPartsList();

        assertThat(parts).hasSize(65).allMatch(part -> part.getGeneration() == LEFT.getGeneration() + 1);
        assertThat(parts)
                .extracting(RangeDescriptor::getId)
                .startsWith(LEFT.getId())
                .doesNotHaveDuplicates();
        Key next = Key.FIRST;
        for (RangeDescriptor part : parts) {
            assertThat(Wire.span(part).start()).isEqualTo(next);
            next = Wire.span(part).end();
        }
        assertThat(next).isEqualTo(BORDER);
        assertThat(RangeSplit.begin(LEFT, List.of(Key.FIRST, BORDER), () -> 1)).isEqualTo(Action.WAIT);
    }
}

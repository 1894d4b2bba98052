package dev.meander.raft;

import com.google.common.primitives.Longs;
import dev.meander.wire.Members;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/** Who must agree: a majority of the voters and, in a joint configuration, of the old voters too. */
final class Quorum {
    private final Members members;
    private final long[] voters;
    private final long[] oldVoters;

    Quorum(Members members) {
        this.members = members;
        voters = toArray(members.getVotersList());
        oldVoters = toArray(members.getOldVotersList());
    }

    Members members() {
        return members;
    }

    boolean isVoter(long replica) {
        return Longs.contains(voters, replica) || Longs.contains(oldVoters, replica);
    }

    /** Voters of both configurations and learners, each once. */
    List<Long> everyone() {
        return Stream.of(members.getVotersList(), members.getOldVotersList(), members.getLearnersList())
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    boolean agrees(LongPredicate yes) {
        return majorityAgrees(voters, yes) && (oldVoters.length == 0 || majorityAgrees(oldVoters, yes));
    }

    private static boolean majorityAgrees(long[] group, LongPredicate yes) {
        int count = 0;
        for (long replica : group) {
            count += yes.test(replica) ? 1 : 0;
        }
        return count > group.length / 2;
    }

    boolean isUnanimous(LongPredicate yes) {
        return Arrays.stream(voters).allMatch(yes) && Arrays.stream(oldVoters).allMatch(yes);
    }

    /** The first voter of either configuration that passes the test, or 0. */
    long find(LongPredicate test) {
        for (int i = 0; i < voters.length + oldVoters.length; i++) {
            long voter = i < voters.length ? voters[i] : oldVoters[i - voters.length];
            if (test.test(voter)) {
                return voter;
            }
        }
        return 0;
    }

    /** The only voter beside these two, or 0 if there are more or none. */
    long third(long one, long other) {
        return voters.length == 3 && oldVoters.length == 0 && isMadeBy(one, other)
                ? find(voter -> voter != one && voter != other)
                : 0;
    }

    /** Whether these two alone are a quorum. They may be the same. */
    boolean isMadeBy(long one, long other) {
        return agrees(voter -> voter == one || voter == other);
    }

    /** The highest value that a quorum has reached, or 0. */
    long reached(LongUnaryOperator value) {
        long reached = reachedByMajority(voters, value);
        return oldVoters.length == 0 ? reached : Math.min(reached, reachedByMajority(oldVoters, value));
    }

    /** Whether every quorum of this configuration meets every quorum of the next. */
    boolean mayChangeTo(Members next) {
        Set<Long> before = new HashSet<>(members.getVotersList());
        Set<Long> after = new HashSet<>(next.getVotersList());
        Set<Long> afterOld = new HashSet<>(next.getOldVotersList());
        if (after.isEmpty() || after.size() != next.getVotersCount()) {
            return false;
        }
        if (oldVoters.length > 0) {
            Set<Long> beforeOld = new HashSet<>(members.getOldVotersList());
            return afterOld.isEmpty()
                    ? after.equals(before) || after.equals(beforeOld)
                    : after.equals(before) && afterOld.equals(beforeOld);
        }
        if (!afterOld.isEmpty()) {
            return afterOld.equals(before);
        }
        return Math.abs(after.size() - before.size()) <= 1 && (after.containsAll(before) || before.containsAll(after));
    }

    // Quadratic, but without allocation, and groups have three to five voters.
    private static long reachedByMajority(long[] group, LongUnaryOperator value) {
        long best = 0;
        for (long replica : group) {
            long candidate = value.applyAsLong(replica);
            if (candidate > best) {
                int count = 0;
                for (long other : group) {
                    count += value.applyAsLong(other) >= candidate ? 1 : 0;
                }
                if (count > group.length / 2) {
                    best = candidate;
                }
            }
        }
        return best;
    }

    private static long[] toArray(List<Long> replicas) {
        return replicas.stream().mapToLong(Long::longValue).toArray();
    }
}

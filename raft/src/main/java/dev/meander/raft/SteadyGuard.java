package dev.meander.raft;

import dev.meander.wire.RaftState;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a member's ledger and role, which are out of date while it is {@link Steady}. It hands them out only after ending that, so
 * nobody can act on old numbers. What no steady member changes may be read without.
 */
final class SteadyGuard {
    private final Ledger ledger;
    private final Roles roles;
    private @Nullable Steady steady;

    SteadyGuard(long range, long self, Log log, RaftState state, int electionTicks, RandomGenerator random) {
        ledger = new Ledger(log, state);
        roles = new Roles(self, state.getTerm(), log, ledger, new Mailer(range, self, ledger), electionTicks, random);
    }

    Ledger ledger() {
        endSteady();
        return ledger;
    }

    Roles roles() {
        endSteady();
        return roles;
    }

    @Nullable
    SteadyLeader steadyLeader() {
        Leader leading = roles().leading();
        SteadyLeader leader = leading == null ? null : leading.steady();
        steady = leader;
        return leader;
    }

    @Nullable
    SteadyFollower steadyFollower() {
        Follower following = roles().following();
        SteadyFollower follower = following == null ? null : following.steady();
        steady = follower;
        return follower;
    }

    @Nullable
    Steady steady() {
        return steady;
    }

    void endSteady() {
        if (steady != null) {
            steady.end();
            steady = null;
        }
    }

    long term() {
        return ledger.term();
    }

    long vote() {
        return ledger.vote();
    }

    boolean hasSavedDoubt() {
        return ledger.hasSavedDoubt();
    }

    RaftState stateAfter(long index) {
        return ledger.stateAfter(index);
    }

    boolean hasDroppedEntries() {
        return roles.hasDroppedEntries();
    }

    long leader() {
        return roles.leader();
    }

    /** Null unless it leads. */
    @Nullable
    LeaderView leaderView() {
        return roles.leading();
    }

    /** What a {@link SteadyLeader} leaves as it is. */
    interface LeaderView {
        long termStart();

        long confirmed();

        boolean transferring();

        boolean isActive(long replica);
    }
}

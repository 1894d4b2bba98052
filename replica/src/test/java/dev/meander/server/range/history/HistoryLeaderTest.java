package dev.meander.server.range.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.protocol.Calls;
import dev.meander.protocol.CausalClock;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Link;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Network;
import dev.meander.protocol.Versions;
import dev.meander.raft.Message;
import dev.meander.raft.Output;
import dev.meander.raft.Raft;
import dev.meander.server.base.ClusterVersion;
import dev.meander.server.base.Counters;
import dev.meander.server.base.Member;
import dev.meander.server.base.Services;
import dev.meander.server.base.VersionClock;
import dev.meander.server.config.Settings;
import dev.meander.storage.Changes;
import dev.meander.testkit.StillLoop;
import dev.meander.wire.Command;
import dev.meander.wire.Members;
import dev.meander.wire.RaftState;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.StepRequest;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The rules of closed time, for a leader that has just been elected, and whose clock moves only when it is told to. */
class HistoryLeaderTest extends StillLoop implements Loop, Network, Member, Output, HistoryLeader.Range {
    private static final Command STEPS =
            Command.newBuilder().setSteps(StepRequest.getDefaultInstance()).build();

    private final Services services = new Services(
            1,
            this,
            new Calls(this, this),
            new ClusterMap(1),
            new Settings(Map.of()),
            new VersionClock(this),
            new Counters(),
            new ClusterVersion(new Versions(2, 3), true, 3));
    private final CausalClock clock = services.calls().causalClock();
    private final ClockCeilings ceilings = new ClockCeilings(services, Map.of());
    private final RangeDescriptor.Builder range = RangeDescriptor.newBuilder()
            .setLeaseMs(1000)
            .setMembers(Members.newBuilder().addVoters(self()));
    private final Raft raft = new Raft(
            1,
            self(),
            RaftState.newBuilder().setTerm(1).setBaseIndex(1).setBaseTerm(1).build(),
            range.getMembers(),
            10,
            random());
    private final HistoryLeader leader = new HistoryLeader(this, this, services);
    private final ArrayDeque<Long> unsynced = new ArrayDeque<>();
    private long nanos;
    private long complete;

    @BeforeEach
    void elect() {
        nanos = 1000;
        ceilings.raise(new Changes(), () -> {}).run();
        raft.campaign();
        for (raft.flush(this); !unsynced.isEmpty(); raft.flush(this)) {
            raft.persisted(unsynced.remove());
        }
        assertThat(raft.isLeader()).isTrue();
        completeUpTo(raft.termStart() - 1);
    }

    @Test
    void itLogsNoChangeUntilItsFirstEntryIsComplete() {
        AtomicInteger retries = new AtomicInteger();
        assertThat(leader.isTooEarlyFor(STEPS)).isTrue();
        assertThat(leader.hold(retries::incrementAndGet)).isTrue();
        assertThat(retries).hasValue(0);

        completeUpTo(raft.termStart());
        assertThat(retries).hasValue(1);
        assertThat(leader.isTooEarlyFor(STEPS)).isFalse();
    }

    @Test
    void norDoesItCloseATime() {
        assertThat(leader.closedTime(ceilings)).isZero();

        completeUpTo(raft.termStart());
        assertThat(leader.closedTime(ceilings)).isEqualTo(clock.now() - 1);
    }

    @Test
    void itClosesNothingOnceTheCausalClockIsPastItsLease() {
        completeUpTo(raft.termStart());
        long leaseEnd = clock.now() + leaseNanos();
        clock.observe(leaseEnd - 1);
        assertThat(leader.closedTime(ceilings)).isEqualTo(leaseEnd - 2);

        clock.observe(leaseEnd);
        assertThat(leader.closedTime(ceilings)).isZero();
    }

    @Test
    void norWhileItsRangeIsFrozen() {
        completeUpTo(raft.termStart());
        range.setFrozenInto(2);
        assertThat(leader.closedTime(ceilings)).isZero();
    }

    private void completeUpTo(long index) {
        complete = index;
        leader.completed(index);
    }

    @Override
    public long self() {
        return Ids.replica(1, 0);
    }

    @Override
    public Raft raft() {
        return raft;
    }

    @Override
    public RangeDescriptor descriptor() {
        return range.build();
    }

    @Override
    public long applied() {
        return raft.commit();
    }

    @Override
    public long complete() {
        return complete;
    }

    @Override
    public long layers() {
        return 1;
    }

    @Override
    public boolean hasReaders() {
        return false;
    }

    @Override
    public long absorbedLayers() {
        return 0;
    }

    @Override
    public long leaseAskedNanos() {
        return nanos;
    }

    @Override
    public void send(Message message) {}

    @Override
    public void persist(long after, long token) {
        unsynced.add(token);
    }

    @Override
    public Link connect(String address, Link.Handler handler) {
        throw new AssertionError("it calls nobody");
    }

    @Override
    public void listen(String address, Link.Handler handler) {}

    @Override
    public long nanos() {
        return nanos;
    }
}

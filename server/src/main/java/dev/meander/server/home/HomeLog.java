package dev.meander.server.home;

import static dev.meander.server.home.HomeLeader.failed;
import static java.util.Objects.requireNonNull;

import dev.meander.protocol.Wire;
import dev.meander.server.home.HomeState.Decision;
import dev.meander.server.range.Leadership;
import dev.meander.wire.Command;
import dev.meander.wire.Failure;
import dev.meander.wire.HomeBatch;
import dev.meander.wire.Place;
import dev.meander.wire.Write;
import java.util.ArrayList;
import java.util.List;

/** Gathers what the turns of one home have to log into an entry a pulse, and hands each its decision. */
final class HomeLog {
    private static final int MAX_BATCH_BYTES = 256 << 10;
    private static final long QUIET_NANOS = 1_000_000_000L;

    private final HomeLeader home;
    private final Leadership leadership;
    private final List<Place> done = new ArrayList<>();
    private List<Turn> toRenumber = new ArrayList<>();
    private List<Turn> toLog = new ArrayList<>();
    private int toLogBytes;
    /** About the highest version that the writes added so far will get. */
    private long highestVersion;

    private long proposedNanos;
    private boolean flushDue;

    HomeLog(HomeLeader home, Leadership leadership) {
        this.home = home;
        this.leadership = leadership;
    }

    void add(Turn turn) {
        Write write = turn.write();
        long version = Math.max(
                Math.max(highestVersion, home.state.highestVersion()) + write.getFolded() + 1,
                Math.max(write.getStamp() + 1, home.services.clock().now()));
        if (write.getFolded() > 0 && !home.services.clock().admitsVersion(version)) {
            turn.refuseSoon(Wire.failure(Failure.Code.OVERLOADED, "a home takes a million puts a second at most"));
            return;
        }
        highestVersion = version;
        toLog.add(turn);
        toLogBytes += turn.write().getSerializedSize();
        if (toLogBytes > MAX_BATCH_BYTES) {
            flush();
        } else {
            flushSoon();
        }
    }

    /** For a change that has met a floor. */
    void renumber(Turn turn) {
        toRenumber.add(turn);
        flushSoon();
    }

    void done(Place change) {
        done.add(change);
    }

    void tick(long nowNanos) {
        if (!toRenumber.isEmpty() || nowNanos - proposedNanos > QUIET_NANOS) {
            flush();
        }
    }

    private void flushSoon() {
        if (!flushDue) {
            flushDue = true;
            home.replicas.pulse.add(this::flush);
        }
    }

    /** Changes that are done ride along with the next writes, and get an entry of their own only if none come. */
    private void flush() {
        flushDue = false;
        if (!home.isCurrent() || (done.isEmpty() && toLog.isEmpty() && toRenumber.isEmpty())) {
            return;
        }
        List<Turn> writes = toLog;
        toLog = new ArrayList<>();
        toLogBytes = 0;
        Failure obstacle = leadership.obstacle();
        if (obstacle != null) {
            writes.forEach(turn -> turn.finish(failed(obstacle)));
            return;
        }
        List<Turn> again = toRenumber;
        toRenumber = new ArrayList<>();
        proposedNanos = home.services.loop().nanos();
        HomeBatch.Builder batch =
                HomeBatch.newBuilder().setClock(home.services.clock().now()).addAllDone(done);
        done.clear();
        again.forEach(turn -> batch.addAgain(turn.place()));
        batch.setFresh(writes.stream().allMatch(turn -> turn.fresh));
        for (Turn turn : writes) {
            batch.addWrites(turn.propose()).addCells(turn.cell);
            if (!turn.write().getBackground()) {
                leadership.recordWrite(turn.name.homeKey());
            }
            if (turn.write().getTtlMs() > 0 && batch.getLatestMs() == 0) {
                batch.setLatestMs(home.services.wallClock().latestMillis());
            }
            if (turn.write().getClient() == 0 && batch.getExpiredMs() == 0) {
                batch.setExpiredMs(home.services.wallClock().expiredMillis());
            }
        }
        Command command = Command.newBuilder().setHome(batch).build();
        if (!leadership.propose(
                command, result -> logged(again, writes, (Decision[]) requireNonNull(result)), home::end)) {
            home.end();
        }
    }

    private void logged(List<Turn> again, List<Turn> writes, Decision[] decisions) {
        if (!home.isCurrent()) {
            home.end();
            return;
        }
        int next = 0;
        for (Turn turn : again) {
            turn.drive(requireNonNull(decisions[next++].pending(), "a pending change has vanished"));
        }
        for (Turn turn : writes) {
            turn.logged(decisions[next++]);
        }
    }
}

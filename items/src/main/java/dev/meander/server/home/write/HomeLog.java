package dev.meander.server.home.write;

import static dev.meander.server.base.Counters.Event.WRITES_HOME_BEHIND;
import static dev.meander.server.base.Counters.Event.WRITES_ITEM_BUSY;
import static dev.meander.server.home.write.HomeLeader.failed;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.meander.protocol.Protocol;
import dev.meander.protocol.WriteRecord;
import dev.meander.protocol.WriteRecords;
import dev.meander.server.base.Overload;
import dev.meander.server.home.admission.Window;
import dev.meander.server.home.state.HomeRow;
import dev.meander.server.home.state.HomeState;
import dev.meander.server.home.state.HomeState.Decision;
import dev.meander.server.home.state.Insertion;
import dev.meander.server.range.core.Leadership;
import dev.meander.server.range.state.RestoreFence;
import dev.meander.wire.Change;
import dev.meander.wire.Command;
import dev.meander.wire.Failure;
import dev.meander.wire.HomeBatch;
import dev.meander.wire.InsertRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gathers what the {@link ItemWrite}s of one home have to log into entries, and hands each its decision. */
final class HomeLog {
    private static final int MAX_BATCH_BYTES = 256 << 10;
    private static final long QUIET_NANOS = 1_000_000_000L;

    /** The writes of one entry, which have waited since the first of them came. */
    private record Entry(int writes, long beganNanos) {}

    private final HomeLeader home;
    final Window window;
    private final ArrayDeque<Entry> proposed = new ArrayDeque<>();
    private final Leadership leadership;
    /** The versions of the changes that are done, and not yet logged as such. */
    private long[] done = new long[16];

    private int doneCount;
    private final List<Change> donePacked = new ArrayList<>();
    private List<ItemWrite> toRenumber = new ArrayList<>();
    private List<ItemWrite> toLog = new ArrayList<>();
    private int toLogBytes;
    private long toLogNanos;
    /** About the highest version that the writes added so far will get. */
    private long highestVersion;

    private long proposedNanos;
    private boolean flushDue;
    private boolean flushScheduled;

    HomeLog(HomeLeader home, Leadership leadership) {
        this.home = home;
        this.leadership = leadership;
        this.window = new Window(home.services.loop()::nanos, home.replicas::beforeFlush, this::behind);
    }

    /** Why this home takes no further write now, or null. */
    @Nullable
    Failure admit() {
        return home.ground.room.refuses(window) ? behind() : null;
    }

    private Failure behind() {
        Failure obstacle = leadership.obstacle();
        return obstacle != null && obstacle.getCode() == Failure.Code.UNAVAILABLE
                ? obstacle
                : Overload.refuse(
                        home.services.counters(), WRITES_HOME_BEHIND, "the item's home is behind with its log");
    }

    /** See {@link Window#invite}. */
    boolean invite() {
        return leadership.whyPaused() == null && window.invite();
    }

    void add(ItemWrite itemWrite) {
        WriteRecord write = itemWrite.record();
        Failure unfit = RestoreFence.whyNotLogged(itemWrite.name, write, home.state(), home.services);
        unfit = unfit != null ? unfit : itemWrite.reserveReceipt();
        if (unfit != null) {
            itemWrite.refuseSoon(unfit);
            return;
        }
        long version = Math.max(
                nextVersion() + write.folded(),
                HomeState.leastVersion(write, home.services.clock().now()));
        if (write.folded() > 0 && !home.services.clock().admitsVersion(version)) {
            itemWrite.refuseSoon(outOfVersions());
            return;
        }
        highestVersion = version;
        toLogNanos = toLog.isEmpty() ? home.services.loop().nanos() : toLogNanos;
        toLog.add(itemWrite);
        toLogBytes += write.size();
        if (toLogBytes > MAX_BATCH_BYTES) {
            flush();
        } else {
            flushWithin(
                    itemWrite.cell == HomeRow.NOWHERE ? 0 : home.ground.entryWaitNanos(itemWrite.name, itemWrite.cell));
        }
    }

    /** Proposes it at once, in an entry of its own, or says why not. */
    @Nullable
    Failure add(BulkInsert insert, BitSet busy) {
        Failure obstacle = leadership.obstacle();
        if (obstacle != null || leadership.whyPaused() != null) {
            return obstacle != null ? obstacle : leadership.whyPaused();
        }
        InsertRequest request = insert.items.request;
        long version = Longs.max(nextVersion(), home.services.clock().now(), request.getStamp()) + insert.items.size();
        if (!home.services.clock().admitsVersion(version)) {
            return outOfVersions();
        }
        highestVersion = version;
        HomeBatch.Builder batch =
                newBatch().setInsert(request.toBuilder().setBusy(ByteString.copyFrom(busy.toByteArray())));
        return propose(batch, result -> insert.logged((Insertion) result)) ? null : home.notLeader();
    }

    private long nextVersion() {
        return Math.max(highestVersion, home.state().highestVersion()) + 1;
    }

    private Failure outOfVersions() {
        return Overload.refuse(
                home.services.counters(), WRITES_ITEM_BUSY, "a home takes a million puts a second at most");
    }

    /** For a change that has met a floor. */
    void renumber(ItemWrite itemWrite) {
        toRenumber.add(itemWrite);
        flushSoon();
    }

    void done(long version) {
        done = doneCount < done.length ? done : Arrays.copyOf(done, 2 * doneCount);
        done[doneCount++] = version;
    }

    /** It is logged soon, since until then each checkpoint writes its items once more. */
    void donePacked(Change change) {
        donePacked.add(Change.newBuilder()
                .setVersion(change.getVersion())
                .setItemCount(change.getItemCount())
                .build());
        flushSoon();
    }

    void tick(long nowNanos) {
        window.tick(
                proposed.isEmpty() ? 0 : nowNanos - proposed.element().beganNanos,
                home.replicas.loadEstimator.commitNanos(),
                home.replicas.loadEstimator.explainedNanos(),
                home.replicas.loadEstimator.isCatchingUp());
        if (!toRenumber.isEmpty() || nowNanos - proposedNanos > QUIET_NANOS) {
            flush();
        }
    }

    void flushSoon() {
        if (!flushDue) {
            flushDue = true;
            home.replicas.batcher.add(this::flush);
        }
    }

    private void flushWithin(long nanos) {
        if (nanos == 0) {
            flushSoon();
        } else if (!flushScheduled) {
            flushScheduled = true;
            home.services.loop().schedule(nanos, () -> {
                flushScheduled = false;
                if (!toLog.isEmpty()) {
                    flushSoon();
                }
            });
        }
    }

    /** Changes that are done ride along with the next writes, and get an entry of their own only if none come. */
    private void flush() {
        flushDue = false;
        if (!home.isCurrent()
                || (doneCount == 0
                        && donePacked.isEmpty()
                        && toLog.isEmpty()
                        && toRenumber.isEmpty()
                        && !home.time.hasNews()
                        && !home.keyed.hasNews())) {
            return;
        }
        List<ItemWrite> writes = toLog;
        toLog = new ArrayList<>();
        toLogBytes = 0;
        Failure obstacle = leadership.obstacle();
        Failure refusal = obstacle != null || writes.isEmpty() ? obstacle : leadership.whyPaused();
        if (refusal != null) {
            writes.forEach(itemWrite -> itemWrite.finish(failed(refusal)));
            return;
        }
        List<ItemWrite> again = toRenumber;
        toRenumber = new ArrayList<>();
        proposedNanos = home.services.loop().nanos();
        HomeBatch.Builder batch = newBatch();
        again.forEach(itemWrite -> batch.addAgain(itemWrite.place()));
        batch.setFresh(Iterables.all(writes, itemWrite -> itemWrite.fresh));
        batch.setNamesBases(true);
        batch.setDatesWrites(home.services.version().current() >= Protocol.SINCE_0_8);
        batch.setRestatesDeadlines(home.state().hasExpiring());
        List<WriteRecord> records = new ArrayList<>(writes.size());
        for (ItemWrite itemWrite : writes) {
            records.add(itemWrite.propose());
            if (!records.getLast().change().isBackground()) {
                leadership.recordWrite(itemWrite.name.homeKey());
            }
        }
        batch.setRecords(WriteRecords.join(records));
        home.time.addTo(batch, records);
        home.keyed.addTo(batch);
        proposed.add(new Entry(writes.size(), writes.isEmpty() ? proposedNanos : toLogNanos));
        propose(batch, result -> logged(again, writes, (Decision[]) result));
    }

    private HomeBatch.Builder newBatch() {
        HomeBatch.Builder batch =
                HomeBatch.newBuilder().setClock(home.services.clock().now()).addAllDonePacked(donePacked);
        batch.setChecksRestores(home.services.version().current() >= Protocol.SINCE_0_8);
        for (int i = 0; i < doneCount; i++) {
            batch.addDoneVersions(done[i]);
        }
        doneCount = 0;
        donePacked.clear();
        return batch;
    }

    /** The leader ends if that fails. {@code logged} is given the result, unless the leader has ended by then. */
    private boolean propose(HomeBatch.Builder batch, Consumer<Object> logged) {
        Consumer<@Nullable Object> complete = result -> {
            if (home.isCurrent()) {
                logged.accept(requireNonNull(result));
            } else {
                home.end();
            }
        };
        boolean taken = leadership.propose(Command.newBuilder().setHome(batch).build(), complete, home::end);
        if (!taken) {
            home.end();
        }
        return taken;
    }

    private void logged(List<ItemWrite> again, List<ItemWrite> writes, Decision[] decisions) {
        Entry entry = proposed.remove();
        window.finished(entry.writes, home.services.loop().nanos());
        int next = 0;
        for (ItemWrite itemWrite : again) {
            itemWrite.drive(requireNonNull(decisions[next++].pending(), "a pending change has vanished"));
        }
        for (ItemWrite itemWrite : writes) {
            itemWrite.logged(decisions[next++]);
        }
    }
}

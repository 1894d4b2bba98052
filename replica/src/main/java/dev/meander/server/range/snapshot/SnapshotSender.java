package dev.meander.server.range.snapshot;

import static dev.meander.server.base.Counters.Event.SNAPSHOTS_SENT;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableSortedSet;
import dev.meander.geo.Span;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.server.config.Setting;
import dev.meander.server.range.core.Replica;
import dev.meander.server.range.state.RangeState;
import dev.meander.server.range.store.Persistence;
import dev.meander.storage.Disk;
import dev.meander.wire.Message;
import dev.meander.wire.RaftState;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.ReplicaRecord;
import dev.meander.wire.SnapshotChunk;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Streams copies of ranges to replicas that the log cannot bring up to date, a few at a time and at a bounded rate. */
public final class SnapshotSender {
    private static final int MAX_TRANSFERS = 8;
    /** One spends most of its time waiting for a reply, a disk or a checkpoint, so fewer would leave the rate unused. */
    private static final int MAX_LARGE_TRANSFERS = 4;

    /** They share that rate, so any more must be small, as those of a surge are. */
    private static final long SMALL_COPIES_BYTES = 16 << 20;

    private static final long CHUNK_TIMEOUT_NANOS = 3_000_000_000L;
    private static final long INSTALL_TIMEOUT_NANOS = 20_000_000_000L;
    private static final long MAX_SILENCE_NANOS = 1_000_000_000L;
    private static final long RETRY_NANOS = 200_000_000L;
    private static final long ROUND_TRIP_PER_CHUNK_NANOS = 2_000_000;
    private static final int MAX_CHUNKS_AT_ONCE = 4;

    /**
     * A copy takes all of a range's {@link RangeState#isKept kept rows}. If writes outrun it, the next takes only the most of
     * these amounts that is less.
     */
    private static final ImmutableSortedSet<Long> LEAN_KEPT_BYTES = ImmutableSortedSet.of(1L << 20, 32L << 20);

    /** A replica that needs another copy within this time has been outrun. */
    private static final long LEAN_NANOS = 60_000_000_000L;

    private record Lean(long keptBytes, long sinceNanos) {}

    private record Target(Replica replica, long member) {}

    private final Services services;
    private final Persistence persistence;

    /** Queued, in transfer, or resting after one. */
    private final Set<Target> busy = new HashSet<>();

    private final LinkedHashSet<Target> queued = new LinkedHashSet<>();

    private final Map<Target, Lean> lean = new HashMap<>();

    private int transfers;
    private long transferBytes;
    private long nextChunkNanos;

    public SnapshotSender(Services services, Persistence persistence) {
        this.services = services;
        this.persistence = persistence;
    }

    public void send(Replica replica, long member) {
        Target target = new Target(replica, member);
        if (Wire.isMember(replica.descriptor(), member) && !replica.isQuarantined() && busy.add(target)) {
            queued.add(target);
            services.loop().execute(this::startTransfers);
        }
    }

    private void startTransfers() {
        while (!queued.isEmpty() && hasRoomFor(queued.getFirst().replica)) {
            Transfer transfer = new Transfer(queued.removeFirst());
            transfers++;
            transferBytes += transfer.bytes;
            transfer.offer();
        }
    }

    /** One piece is under way at a time, so between servers that are busy or far apart, pieces must be larger. */
    private int chunkBytes(long roundTripNanos) {
        long chunks = Math.clamp(roundTripNanos / ROUND_TRIP_PER_CHUNK_NANOS, 1, MAX_CHUNKS_AT_ONCE);
        return (int) Math.min(
                Setting.SNAPSHOT_CHUNK_BYTES.max, chunks * services.settings().get(Setting.SNAPSHOT_CHUNK_BYTES));
    }

    private boolean hasRoomFor(Replica replica) {
        return transfers < MAX_LARGE_TRANSFERS
                || (transfers < MAX_TRANSFERS && transferBytes + bytesOf(replica) < SMALL_COPIES_BYTES);
    }

    /** Pieces take less on the disk than they count for, so a receiver errs on the safe side. */
    private static long bytesOf(Replica replica) {
        return replica.state().bytes() + replica.state().extraBytes();
    }

    private final class Transfer {
        final Target target;
        final Replica replica;
        final long id = services.loop().random().nextLong();
        final long offeredNanos = services.loop().nanos();
        final long bytes;
        int number;
        long maxKeptBytes;
        final Span span;

        Disk.@Nullable View view;

        Transfer(Target target) {
            this.target = target;
            this.replica = target.replica;
            this.span = replica.span();
            this.bytes = bytesOf(replica);
        }

        /** A copy that would be refused is never read. */
        void offer() {
            call(
                    SnapshotChunk.newBuilder()
                            .setRecord(header().setMeta(RangeMeta.newBuilder()
                                    .setItems(replica.state().items())
                                    .setBytes(bytes)))
                            .setIfAbsent(!replica.raft().needsSnapshot(target.member)),
                    CHUNK_TIMEOUT_NANOS,
                    this::read);
        }

        ReplicaRecord.Builder header() {
            return ReplicaRecord.newBuilder()
                    .setRange(replica.descriptor())
                    .setReplica(target.member)
                    .setRaft(RaftState.newBuilder()
                            .setTerm(replica.raft().term())
                            .setBaseIndex(replica.applied())
                            .setBaseTerm(replica.appliedTerm()));
        }

        void read() {
            if (replica.status != Replica.Status.ACTIVE || !replica.span().equals(span)) {
                end();
                return;
            }
            RangeMeta meta = replica.state().meta();
            ReplicaRecord record =
                    header().setMeta(meta.toBuilder().clearPending()).build();
            replica.logTruncation.pin(target.member, replica.applied());
            int chunkBytes = chunkBytes(services.loop().nanos() - offeredNanos);
            view = persistence.view(replica);
            Lean limit = lean.get(target);
            maxKeptBytes = limit == null || isHeld() ? Long.MAX_VALUE : limit.keptBytes;
            sendNext(
                    record,
                    new SnapshotRows(span, chunkBytes, meta.getPendingList(), replica.state()::isKept, maxKeptBytes));
        }

        /** A recovery is about to read its kept rows, from whichever replica leads. It takes no writes meanwhile. */
        boolean isHeld() {
            return replica.descriptor().getHeldBy() != 0;
        }

        /** Sets what the next copy takes, if that is needed soon. False if it had best take all again. */
        boolean makeNextLeaner(SnapshotRows rows) {
            if (isHeld() || rows.keptBytes() <= LEAN_KEPT_BYTES.first()) {
                return false;
            }
            long next = requireNonNullElse(
                    LEAN_KEPT_BYTES.lower(Math.min(rows.keptBytes(), maxKeptBytes)), LEAN_KEPT_BYTES.first());
            Lean limit = new Lean(next, services.loop().nanos());
            lean.put(target, limit);
            services.loop().schedule(LEAN_NANOS, () -> lean.remove(target, limit));
            return true;
        }

        void sendNext(ReplicaRecord record, SnapshotRows rows) {
            boolean outrun = replica.raft().baseIndex() > record.getRaft().getBaseIndex();
            if (outrun && maxKeptBytes > LEAN_KEPT_BYTES.first() && makeNextLeaner(rows)) {
                // The log behind it is gone, so the replica would need another copy at once.
                end();
                return;
            }
            Span unread = rows.unread();
            if (unread != null) {
                requireNonNull(view).read(unread, rows, _ -> sendNext(record, rows), this::end);
                return;
            }
            SnapshotChunk chunk = rows.nextChunk();
            if (chunk == null) {
                call(SnapshotChunk.newBuilder().setRecord(record), INSTALL_TIMEOUT_NANOS, () -> {
                    makeNextLeaner(rows);
                    installed(record);
                });
                return;
            }
            long now = services.loop().nanos();
            long wait = Math.max(0, nextChunkNanos - now);
            nextChunkNanos = now
                    + wait
                    + chunk.getSerializedSize() * 1000L / services.settings().get(Setting.SNAPSHOT_MB_PER_S);
            sendAt(now + wait, chunk, () -> sendNext(record, rows));
        }

        /** Empty pieces go meanwhile, since the receiver gives up on a sender that is silent. */
        void sendAt(long dueNanos, SnapshotChunk chunk, Runnable accepted) {
            long wait = Math.max(0, dueNanos - services.loop().nanos());
            if (wait <= MAX_SILENCE_NANOS) {
                services.loop().schedule(wait, () -> call(chunk.toBuilder(), CHUNK_TIMEOUT_NANOS, accepted));
            } else {
                Runnable again = () -> sendAt(dueNanos, chunk, accepted);
                services.loop()
                        .schedule(
                                MAX_SILENCE_NANOS, () -> call(SnapshotChunk.newBuilder(), CHUNK_TIMEOUT_NANOS, again));
            }
        }

        void installed(ReplicaRecord record) {
            services.counters().count(SNAPSHOTS_SENT);
            if (replica.raft().isLeader() && Wire.isMember(replica.descriptor(), target.member)) {
                replica.raft().snapshotSent(target.member, record.getRaft().getBaseIndex());
                replica.wake();
            }
            end();
        }

        void call(SnapshotChunk.Builder chunk, long timeoutNanos, Runnable accepted) {
            String address = services.addressOf(Ids.nodeOf(target.member));
            if (address == null
                    || replica.status == Replica.Status.REMOVED
                    || !Wire.isMember(replica.descriptor(), target.member)) {
                end();
                return;
            }
            Message.Builder request =
                    Message.newBuilder().setSnapshot(chunk.setTransfer(id).setNumber(number++));
            services.calls().call(address, request, timeoutNanos, reply -> {
                if (reply.hasFailure()) {
                    reply.getFailure().getHintsList().forEach(services.map()::learn);
                    if (reply.getFailure().getMessage().equals(SnapshotReceiver.NO_ROOM)) {
                        replica.leadership().ifPresent(leader -> leader.copyDoesNotFit(target.member));
                    }
                    end();
                } else {
                    accepted.run();
                }
            });
        }

        void end() {
            transfers--;
            if (view != null) {
                view.close();
            }
            transferBytes -= bytes;
            services.loop().schedule(RETRY_NANOS, () -> busy.remove(target));
            services.loop().execute(SnapshotSender.this::startTransfers);
        }
    }
}

package dev.meander.server.home.write;

import static dev.meander.server.base.Counters.Event.ITEMS_INSERTED_IN_BULK;
import static dev.meander.server.base.Counters.Event.WRITES;

import dev.meander.protocol.ChangeRecord;
import dev.meander.protocol.ChangeRecords;
import dev.meander.protocol.Wire;
import dev.meander.server.home.link.GroundCaller;
import dev.meander.server.home.state.Insertion;
import dev.meander.server.home.write.HomeLeader.Request;
import dev.meander.wire.Change;
import dev.meander.wire.Failure;
import dev.meander.wire.InsertReceipt;
import dev.meander.wire.InsertReply;
import dev.meander.wire.Message;
import dev.meander.wire.StepReply;
import dev.meander.wire.WriteResult;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes thousands of new items through the steps of an {@link ItemWrite} together: one check of each ground range, one
 * entry and one receipt at their home, and one packed step for each range. The home skips every item that it has a trace
 * of, and the client writes those one by one. So an insert has no departures, and a late copy of it overwrites nothing.
 *
 * <p>From its proposal to its end it holds its names, and their other writes wait. It handles only the usual course. If
 * it meets a floor, is stuck or loses its leader, its changes are pending like any others, and each is finished by itself.
 */
final class BulkInsert {
    /** Its client then writes the items one by one, and each needs only its own ranges. */
    private static final Failure ENTRIES_STUCK =
            Wire.failure(Failure.Code.UNAVAILABLE, "a range of an index does not answer");

    final NewItems items;

    /** It is logged only for its receipt, which tells what an earlier try has done, or stops one that is yet to come. */
    final boolean skipsAll;

    final List<Request> waiting = new ArrayList<>(0);
    private final HomeLeader home;
    private final Consumer<Message.Builder> reply;
    private List<Change> pending = List.of();
    private InsertReceipt receipt = InsertReceipt.getDefaultInstance();
    private long sentNanos;

    /** Checks, and later steps, that have yet to be answered. */
    private int open;

    private boolean proposed;
    private boolean ended;

    BulkInsert(HomeLeader home, NewItems items, boolean skipsAll, Consumer<Message.Builder> reply) {
        this.skipsAll = skipsAll;
        this.home = home;
        this.items = items;
        this.reply = reply;
    }

    void begin(long arrivedNanos) {
        open = 1;
        for (int at = 0; at < items.size() && !ended; at = items.endOfRange(at, items.size(), home.services.map())) {
            open++;
            home.ground.check(items.groundKey(at), null, this::checked);
        }
        checked(home.indexes.entries.areStuck() ? ENTRIES_STUCK : home.log.admit());
        if (!ended && !proposed && items.request.getPatienceMs() > 0) {
            long waitNanos = arrivedNanos
                    + items.request.getPatienceMs() * 1_000_000L
                    - home.services.loop().nanos();
            home.services.loop().schedule(Math.max(0, waitNanos), this::handBack);
        }
    }

    private void handBack() {
        if (!proposed) {
            checked(Wire.failure(
                    Failure.Code.UNAVAILABLE, "a ground range that the items need has not answered in time"));
        }
    }

    private void checked(@Nullable Failure verdict) {
        if (!ended) {
            proposed = verdict == null && --open == 0;
            Failure refusal = proposed ? home.propose(this) : verdict;
            if (refusal != null) {
                answer(Message.newBuilder().setFailure(refusal));
            }
        }
    }

    void logged(Insertion insertion) {
        if (insertion.failure() != null) {
            finish(Message.newBuilder().setFailure(insertion.failure()));
            return;
        }
        receipt = insertion.receipt();
        pending = insertion.pending();
        sentNanos = home.services.loop().nanos();
        if (home.state().indexes().keepsAny()) {
            List<ChangeRecord> changes = pending.stream().map(ChangeRecord::of).toList();
            home.indexes.entries.write(ChangeRecords.unpack(changes), this::sendAll);
        } else {
            sendAll();
        }
    }

    private void sendAll() {
        if (ended) {
            return;
        }
        BitSet skipped = BitSet.valueOf(receipt.getSkipped().toByteArray());
        open = 1;
        int end = 0;
        for (Change stretch : pending) {
            int start = skipped.nextClearBit(end);
            end = start + stretch.getItemCount();
            send(start, end, stretch.getVersion());
        }
        countDown();
    }

    private void send(int from, int to, long version) {
        for (int start = from, end; start < to; start = end) {
            end = items.endOfRange(start, to, home.services.map());
            Slice slice = new Slice(start, end, version + start - from);
            open++;
            home.ground.send(items.groundKey(start), items.step(start, end, slice.version), slice);
        }
    }

    private void countDown() {
        if (--open == 0) {
            for (Change stretch : pending) {
                home.log.donePacked(stretch);
                home.services.counters().add(WRITES, stretch.getItemCount());
                home.services.counters().add(ITEMS_INSERTED_IN_BULK, stretch.getItemCount());
            }
            finish(Message.newBuilder()
                    .setInsertReply(
                            InsertReply.newBuilder().setSpan(Wire.of(home.span)).setReceipt(receipt)));
        }
    }

    void giveUpIfStuck(long nowNanos) {
        if (!ended
                && !pending.isEmpty()
                && nowNanos - sentNanos > home.services.map().failover().stuckNanos()) {
            leaveToItemWrites("a ground range has yet to take its items");
        }
    }

    private void leaveToItemWrites(String cause) {
        home.resume(change -> change.version() >= receipt.getVersion()
                && change.version() < receipt.getVersion() + receipt.getCount());
        finish(Wire.failed(Failure.Code.IN_DOUBT, cause));
    }

    /** The home has another leader or span. */
    void abandon(WriteResult misrouted) {
        answer(Message.newBuilder()
                .setFailure(misrouted.getFailure().toBuilder().setCode(Failure.Code.IN_DOUBT)));
        waiting.forEach(request -> request.reply().accept(misrouted));
    }

    private void finish(Message.Builder outcome) {
        home.ended(this);
        waiting.forEach(home::submit);
        answer(outcome);
    }

    private void answer(Message.Builder outcome) {
        ended = true;
        reply.accept(outcome);
    }

    /** The items that the map puts in one ground range. */
    private final class Slice implements GroundCaller.Sender {
        final int from;
        final int to;
        final long version;

        Slice(int from, int to, long version) {
            this.from = from;
            this.to = to;
            this.version = version;
        }

        @Override
        public boolean isWaiting() {
            return !ended && home.isCurrent();
        }

        @Override
        public void stepped(StepReply.Result result, long floor) {
            switch (result) {
                case DONE -> countDown();
                case PARTLY_HERE -> {
                    send(from, to, version);
                    countDown();
                }
                default -> leaveToItemWrites("the ground wants newer versions of the items");
            }
        }
    }
}

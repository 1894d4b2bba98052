package dev.meander.client.internal;

import com.google.protobuf.UnsafeByteOperations;
import dev.meander.client.Outcome;
import dev.meander.client.internal.call.Errors;
import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.read.Locate;
import dev.meander.client.internal.write.WriteSpec;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ClusterMap.Route;
import dev.meander.protocol.Ids;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.KeptVersions;
import dev.meander.protocol.PackedItems;
import dev.meander.protocol.Wire;
import dev.meander.wire.Failure;
import dev.meander.wire.InsertReceipt;
import dev.meander.wire.InsertReply;
import dev.meander.wire.InsertRequest;
import dev.meander.wire.Message;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Packed new items for one home. If that has split, the very same request goes to each of its parts, since they have
 * inherited any receipt for it.
 */
final class Insert {
    /** A server applies a request without a break. */
    private static final int FULL_ITEMS = 4096;

    private static final int FULL_BYTES = 768 << 10;

    private record Item(WriteSpec write, int position) {}

    private final Scope scope;
    private final @Nullable Outcome[] outcomes;
    private final List<Item> items = new ArrayList<>();
    private final BitSet answered = new BitSet();
    private final List<Locate> calls = new ArrayList<>(1);
    private int bytes;

    /** Sets the outcome of each item that is inserted, at its position. */
    Insert(Scope scope, @Nullable Outcome[] outcomes) {
        this.scope = scope;
        this.outcomes = outcomes;
    }

    static boolean mayHold(WriteSpec write) {
        return !write.delete
                && (write.condition == WriteSpec.Condition.NONE || write.condition == WriteSpec.Condition.RESTORE)
                && write.extras.patch() == null
                && write.extras.where().isEmpty()
                && write.extras.key().isEmpty()
                && !write.involvesShapes()
                && write.extras.ttlMillis() == 0;
    }

    /** All must be of one restore, or of none. */
    void add(WriteSpec write, int position) {
        items.add(new Item(write, position));
        bytes += PackedItems.size(write.name, write.bytes());
    }

    boolean isFull() {
        return items.size() == FULL_ITEMS || bytes >= FULL_BYTES;
    }

    boolean mayHaveTakenEffect() {
        return calls.stream().anyMatch(Locate::mayHaveTakenEffect);
    }

    void send(long stamp, Runnable done) {
        ByteBuffer packed = ByteBuffer.allocate(bytes);
        for (Item item : items) {
            WriteSpec write = item.write;
            PackedItems.put(
                    packed,
                    write.name,
                    write.lat,
                    write.lon,
                    KeptVersions.add(write.extras.attributes(), write.extras.keptVersion()),
                    write.value);
        }
        List<ItemName> names = items.stream().map(item -> item.write.name).toList();
        WriteSpec first = items.get(0).write;
        Route home = scope.cluster.map.route(first.name.homeKey());
        ask(
                InsertRequest.newBuilder()
                        .setItems(UnsafeByteOperations.unsafeWrap(packed.array()))
                        .setId(scope.cluster.loop.random().nextLong())
                        .setStamp(stamp)
                        .setDoubt(scope.cluster.peers.stamps.highestWriteDoubt(names))
                        .setRestore(first.version)
                        .setHomeEpoch(home == null ? 0 : Ids.foundingOf(home.range())),
                done);
    }

    private void ask(InsertRequest.Builder request, Runnable done) {
        int next = answered.nextClearBit(0);
        if (next == items.size()) {
            done.run();
            return;
        }
        Key key = items.get(next).write.name.homeKey();
        request.setHome(Wire.of(key)).setRepeat(mayHaveTakenEffect());
        Message message = Message.newBuilder().setInsert(request).build();
        Locate call = new Locate(scope, key, message, reply -> {
            if (reply.hasInsertReply()) {
                take(reply.getInsertReply());
                ask(request, done);
            } else if (mayHaveTakenEffect()) {
                scope.fail(Errors.of(reply.getFailure()));
            } else if (reply.getFailure().getCode() == Failure.Code.OVERLOADED) {
                Outcome refused = new Outcome(0, false, Errors.of(reply.getFailure()));
                items.forEach(item -> outcomes[item.position] = refused);
                done.run();
            } else {
                // The home wants ordinary writes: the items exist, or a stamp or the epoch does not suit it.
                done.run();
            }
        });
        calls.add(call);
        call.resume();
    }

    private void take(InsertReply reply) {
        InsertReceipt receipt = reply.getReceipt();
        Span span = Wire.span(reply.getSpan());
        BitSet skipped = BitSet.valueOf(receipt.getSkipped().toByteArray());
        for (int i = 0, rank = 0; i < items.size(); i++) {
            Item item = items.get(i);
            if (!answered.get(i) && span.contains(item.write.name.homeKey())) {
                answered.set(i);
                if (!skipped.get(i)) {
                    long version =
                            receipt.getVersionsCount() == 0 ? receipt.getVersion() + rank : receipt.getVersions(rank);
                    outcomes[item.position] = new Outcome(version, false, null);
                }
            }
            rank += skipped.get(i) ? 0 : 1;
        }
        if (answered.cardinality() < items.size()) {
            scope.cluster.feed.refresh();
        }
    }
}

package dev.meander.client.internal.read;

import dev.meander.client.ErrorCode;
import dev.meander.client.FieldIndex;
import dev.meander.client.internal.call.Errors;
import dev.meander.client.internal.call.Scope;
import dev.meander.protocol.IndexEntries;
import dev.meander.wire.IndexChange;
import dev.meander.wire.IndexReply;
import dev.meander.wire.IndexRequest;
import dev.meander.wire.Message;
import dev.meander.wire.WireIndex;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** Asks for an index to be built or removed, and waits for as long as the servers get on with that. */
public final class IndexCall {
    private static final long FIRST_PAUSE_NANOS = 5_000_000;
    private static final long MAX_PAUSE_NANOS = 200_000_000;

    private final Scope scope;
    private final String layer;
    private final String field;
    private final boolean removes;
    private final long restore;
    private final Consumer<Boolean> done;
    private long pauseNanos = FIRST_PAUSE_NANOS;

    /** The table has been seen with such an index. */
    private boolean existed;

    /** It has been seen as this call wants it, though perhaps unfinished. */
    private boolean begun;

    /** @param done hears, of a removal, whether there was such an index */
    public IndexCall(Scope scope, String layer, String field, boolean removes, long restore, Consumer<Boolean> done) {
        this.scope = scope;
        this.layer = layer;
        this.field = field;
        this.removes = removes;
        this.restore = restore;
        this.done = done;
    }

    /** Those of a layer, or of all if that is empty. */
    public static void list(Scope scope, String layer, Consumer<List<FieldIndex>> done) {
        ask(
                scope,
                IndexRequest.newBuilder().setLayer(layer),
                new Trace(),
                reply -> done.accept(reply.getTable().getIndexesList().stream()
                        .filter(IndexEntries::isWanted)
                        .map(index -> new FieldIndex(
                                index.getLayer(), index.getField(), index.getPhase() == WireIndex.Phase.OPEN))
                        .sorted(Comparator.comparing(FieldIndex::layer).thenComparing(FieldIndex::field))
                        .toList()));
    }

    static void ask(Scope scope, IndexRequest.Builder request, Trace trace, Consumer<IndexReply> then) {

        Message message = Message.newBuilder().setIndex(request).build();
        new Locate(scope, IndexEntries.KEEPER, message, reply -> then.accept(reply.getIndexReply()))
                .tracedBy(trace)
                .resume();
    }

    public void start() {
        send(IndexRequest.newBuilder());
    }

    private void send(IndexRequest.Builder request) {
        ask(scope, request.setLayer(layer), new Trace(), reply -> replied(reply, request.hasChange()));
    }

    private void replied(IndexReply reply, boolean toChange) {
        List<WireIndex> own = reply.getTable().getIndexesList().stream()
                .filter(index -> index.getField().equals(field))
                .toList();
        boolean wanted = own.stream().anyMatch(IndexEntries::isWanted);
        List<WireIndex> unfinished = own.stream()
                .filter(index -> IndexEntries.isWanted(index) != removes && index.getPhase() != WireIndex.Phase.OPEN)
                .toList();
        existed |= wanted;
        begun |= toChange && wanted != removes;
        if (!begun && wanted == removes && !scope.requirePrompt()) {
            return;
        }
        if (!begun) {
            // Even if there is nothing to change: that tests the caller's right, and stops any earlier change on its
            // way.
            scope.doubt("the index may or may not change: ");
            send(IndexRequest.newBuilder()
                    .setChange(IndexChange.newBuilder()
                            .setField(field)
                            .setRemoves(removes)
                            .setRestore(restore)
                            .setRevision(reply.getTable().getRevision())));
        } else if (!removes && !wanted) {
            scope.fail(Errors.onLoop(ErrorCode.CONFLICT, "the index has been removed while it was being built"));
        } else if (unfinished.isEmpty()) {
            done.accept(existed);
        } else {
            await(reply, unfinished.get(0).getNumber());
        }
    }

    private void await(IndexReply reply, long number) {
        String goesOn = "the index is still being " + (removes ? "removed" : "built") + ": ";
        scope.doubt(goesOn);
        if (!reply.containsObstacles(number)) {
            scope.renew();
        } else if (scope.nanosLeft() <= pauseNanos) {
            scope.fail(Errors.onLoop(ErrorCode.UNAVAILABLE, reply.getObstaclesOrThrow(number)));
            return;
        }
        scope.cluster.loop.schedule(pauseNanos, this::start);
        pauseNanos = Math.min(MAX_PAUSE_NANOS, pauseNanos + pauseNanos / 2);
    }
}

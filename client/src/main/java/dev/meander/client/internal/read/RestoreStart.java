package dev.meander.client.internal.read;

import com.google.protobuf.ByteString;
import dev.meander.client.internal.call.Scope;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.wire.BeginRestore;
import dev.meander.wire.LocateReply;
import dev.meander.wire.Message;
import java.util.ArrayDeque;

/** Has every range of some keys log that a restore has begun or ended, however they split or merge meanwhile. */
public final class RestoreStart {
    private static final int MAX_ASKS = 64;

    private final Scope scope;
    private final BeginRestore step;
    private final Runnable onEnd;
    private final ArrayDeque<Span> unasked;
    private int asks;

    /** @param step lacks only the key */
    public RestoreStart(Scope scope, BeginRestore step, Span keys, Runnable onEnd) {
        this.scope = scope;
        this.step = step;
        this.onEnd = onEnd;
        this.unasked = new ArrayDeque<>(HomeTour.cut(keys, scope.cluster.map));
    }

    public void start() {
        while (asks < MAX_ASKS && !unasked.isEmpty() && !scope.hasEnded()) {
            Span span = unasked.remove();
            Message request = Message.newBuilder()
                    .setBeginRestore(step.toBuilder().setKey(Wire.of(span.start())))
                    .build();
            asks++;
            new Locate(scope, span.start(), request, reply -> answered(span, reply.getLocateReply())).resume();
        }
    }

    private void answered(Span span, LocateReply reply) {
        if (!Locate.leadsOn(scope, span.start(), ByteString.EMPTY, reply)) {
            return;
        }
        asks--;
        scope.renew();
        Key next = Wire.key(reply.getNext());
        if (next.isBefore(span.end())) {
            unasked.add(new Span(next, span.end()));
        }
        if (asks == 0 && unasked.isEmpty()) {
            onEnd.run();
        } else {
            start();
        }
    }
}

package dev.meander.client.internal.read;

import dev.meander.client.internal.call.Scope;
import dev.meander.wire.Message;
import dev.meander.wire.QueryRequest;

/**
 * The first N by a field or along a route. Any range may hold them, so it reads all of the area, but each reply has only the first N of
 * its spans. An item that a reply leaves out comes after N others, or has moved and left a note.
 */
final class RankedQuery extends Query {
    private final Runnable onTooBig;

    RankedQuery(Scope scope, Trace trace, SearchSpec search, FirstRows rows, Runnable onEnd, Runnable onTooBig) {
        super(scope, trace, search, rows, onEnd);
        this.onTooBig = onTooBig;
    }

    @Override
    QueryRequest.Builder request() {
        return search.limited(super.request());
    }

    @Override
    void received(Ask ask, Message message) {
        if (message.getQueryReply().hasGaveUpAtM()) {
            end();
            onTooBig.run();
        } else {
            super.received(ask, message);
        }
    }
}

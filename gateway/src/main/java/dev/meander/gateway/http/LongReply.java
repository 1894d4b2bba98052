package dev.meander.gateway.http;

import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.gateway.common.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.Iterator;
import java.util.function.Consumer;

/** Encodes a list as fast as the caller reads it, since its text may take six times its memory. A short one goes out whole. */
final class LongReply<T> {
    /** What is encoded in one turn of the loop; about 100 microseconds of work. */
    static final int PART_BYTES = 128 << 10;

    private final Exchange exchange;
    private final String type;
    private final Iterator<T> elements;
    private final Consumer<T> encode;
    private final Runnable end;
    private boolean streaming;
    /** How much more text is encoded without waiting for the caller. */
    private long aheadBytes;

    /**
     * The last two write to the worker's scratch.
     *
     * @param freedBytes what the caller has reserved for decoded elements. Text that takes less is better held in their place.
     */
    LongReply(Exchange exchange, String type, long freedBytes, Iterable<T> elements, Consumer<T> encode, Runnable end) {
        this.exchange = exchange;
        this.type = type;
        this.aheadBytes = freedBytes;
        this.elements = elements.iterator();
        this.encode = encode;
        this.end = end;
    }

    /** Goes on after what the worker's scratch holds. */
    void send(Bytes scratch) {
        try {
            sendPart(scratch);
        } catch (RuntimeException | OutOfMemoryError e) {
            exchange.fail(e);
        }
    }

    private void sendPart(Bytes scratch) {
        Channel channel = exchange.connection.channel;
        if (!channel.isActive()) {
            throw new MeanderException(ErrorCode.UNAVAILABLE, "the caller has gone");
        }
        while (scratch.size() < PART_BYTES && elements.hasNext()) {
            encode.accept(elements.next());
        }
        boolean whole = !elements.hasNext();
        if (whole) {
            end.run();
        }
        if (!streaming) {
            exchange.requireRoom(scratch.size());
        }
        aheadBytes -= scratch.size();
        ByteBuf part = scratch.take(channel.alloc());
        if (whole && !streaming) {
            exchange.reply(type, part);
            return;
        }
        streaming = true;
        boolean last = whole || !exchange.wantsBody();
        exchange.stream(type, part, last);
        Runnable goOn = () -> send(exchange.worker().scratch());
        if (!last && (aheadBytes > 0 || channel.isWritable() || !channel.isActive())) {
            exchange.encoder().execute(goOn);
        } else if (!last) {
            exchange.onWake(goOn);
        }
    }
}

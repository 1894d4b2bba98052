package dev.meander.net;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;

/** A listener's end of TLS, which says how much memory it holds. */
public final class TlsHandler extends SslHandler {
    /** About what an idle connection takes of the heap, with its engine. */
    private static final int CONNECTION_BYTES = 16 << 10;

    public TlsHandler(SslContext context, ByteBufAllocator allocator) {
        super(context.newEngine(allocator));
    }

    /** How many connections fit a quarter of the heap. */
    public static long fitting() {
        return Runtime.getRuntime().maxMemory() / 4 / CONNECTION_BYTES;
    }

    /** One byte of an unfinished record keeps the whole buffer that it came in. 0 without TLS. */
    public static int heldBytes(Channel channel) {
        TlsHandler tls = channel.pipeline().get(TlsHandler.class);
        return tls == null ? 0 : tls.internalBuffer().capacity();
    }
}

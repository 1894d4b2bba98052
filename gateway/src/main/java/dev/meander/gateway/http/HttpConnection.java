package dev.meander.gateway.http;

import dev.meander.gateway.common.Connection;
import dev.meander.gateway.common.Worker;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import org.jspecify.annotations.Nullable;

/** Serves one request at a time, which keeps pipelined requests' effects and replies in order. */
public final class HttpConnection extends Connection {
    private static final int MAX_LINE_BYTES = 32 << 10;
    private static final int MAX_HEADER_BYTES = 32 << 10;
    private static final int MAX_CHUNK_BYTES = 64 << 10;

    private @Nullable Exchange exchange;

    private HttpConnection(Worker worker, Channel channel) {
        super(worker, channel);
    }

    public static void serve(Worker worker, Channel channel) {
        HttpDecoderConfig limits = new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_LINE_BYTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES)
                .setMaxChunkSize(MAX_CHUNK_BYTES);
        channel.pipeline()
                .addLast(
                        new HttpRequestDecoder(limits), new HttpResponseEncoder(), new HttpConnection(worker, channel));
    }

    @Override
    protected boolean offer(Object message) {
        if (message instanceof HttpRequest request) {
            if (busy()) {
                return false;
            }
            exchange = new Exchange(this, request);
        }
        if (exchange != null && message instanceof HttpObject part) {
            exchange.read(part);
        }
        return true;
    }

    @Override
    protected boolean busy() {
        return exchange != null && exchange.running();
    }

    @Override
    protected boolean mayIdle() {
        return busy() && channel.isWritable();
    }

    @Override
    protected void wake() {
        if (exchange != null) {
            exchange.wake();
        }
    }
}

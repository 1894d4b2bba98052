package dev.meander.gateway.http;

import dev.meander.gateway.common.Connection;
import dev.meander.gateway.common.Worker;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import org.jspecify.annotations.Nullable;

/** Serves one request at a time, which keeps pipelined requests' effects and replies in order. */
public final class HttpConnection extends Connection {
    private static final int MAX_LINE_BYTES = 32 << 10;
    private static final int MAX_HEADER_BYTES = 32 << 10;
    private static final int MAX_CHUNK_BYTES = 64 << 10;

    private static final int MAX_FIELDS = 100;
    /** The decoder keeps a line as it came, in a buffer that never shrinks, and as text. */
    private static final int HEAD_COPIES = 3;

    final Cors cors;

    private @Nullable Exchange exchange;
    /** Header or trailer fields of the message that is being decoded. */
    private int fields;

    private long undecodedBytes;
    private long mostUndecodedBytes;

    /** The answer to HEAD where GET would be streamed: it names the chunks, but not even the last one follows. */
    static final class HeadOnly extends DefaultHttpResponse {
        HeadOnly(HttpResponse head) {
            super(head.protocolVersion(), head.status(), head.headers());
        }
    }

    private HttpConnection(Worker worker, Channel channel, Cors cors) {
        super(worker, channel);
        this.cors = cors;
    }

    public static void serve(Worker worker, Channel channel, Cors cors) {
        HttpConnection connection = new HttpConnection(worker, channel, cors);
        HttpDecoderConfig limits = new HttpDecoderConfig()
                .setHeadersFactory(connection.counting(DefaultHttpHeadersFactory.headersFactory()))
                .setTrailersFactory(connection.counting(DefaultHttpHeadersFactory.trailersFactory()))
                .setMaxInitialLineLength(MAX_LINE_BYTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES)
                .setMaxChunkSize(MAX_CHUNK_BYTES);
        HttpRequestDecoder decoder = new HttpRequestDecoder(limits) {
            @Override
            protected HttpMessage createMessage(String[] line) throws Exception {
                connection.fields = 0;
                return super.createMessage(line);
            }
        };
        connection.install(decoder, new HttpResponseEncoder() {
            @Override
            protected boolean isContentAlwaysEmpty(HttpResponse response) {
                return response instanceof HeadOnly || super.isContentAlwaysEmpty(response);
            }
        });
    }

    /** A field of four bytes takes a hundred in memory, so a limit on their size is not enough. */
    private HttpHeadersFactory counting(DefaultHttpHeadersFactory factory) {
        return factory.withNameValidator(name -> {
            if (++fields > MAX_FIELDS) {
                throw new TooLongHttpHeaderException("a request is limited to " + MAX_FIELDS + " header fields");
            }
            factory.getNameValidator().validateName(name);
        });
    }

    @Override
    protected void fed(int bytes, boolean anyMessage) {
        undecodedBytes = anyMessage ? 0 : undecodedBytes + bytes;
        if (undecodedBytes > mostUndecodedBytes) {
            holdInput(HEAD_COPIES * (undecodedBytes - mostUndecodedBytes));
            mostUndecodedBytes = undecodedBytes;
        }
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

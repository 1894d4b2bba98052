package dev.meander.gateway.http;

import static dev.meander.gateway.common.Errors.invalid;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.client.RequestSource;
import dev.meander.gateway.common.Bytes;
import dev.meander.gateway.common.GuardedClient;
import dev.meander.gateway.common.RequestIds;
import dev.meander.gateway.common.Worker;
import dev.meander.gateway.json.Json;
import dev.meander.net.RemoteAddress;
import dev.meander.net.SlowCallLog;
import dev.meander.protocol.BackgroundQueue;
import dev.meander.protocol.Link.Access;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One request and its response. */
final class Exchange {
    static final String JSON = "application/json";

    /** Room for the largest value with every byte escaped. */
    private static final int MAX_BODY_BYTES = 16 << 20;

    /** Room for two million circles. */
    private static final int MAX_FENCES_BYTES = 256 << 20;

    private static final int SHORT_TARGET_CHARS = 256;
    /** How many times its size a target of tiny parameters takes once it is split. */
    private static final int TARGET_GROWTH = 32;

    final HttpConnection connection;
    final String id;

    private final HttpRequest request;
    private long startNanos = System.nanoTime();
    private @Nullable Target target;
    private @Nullable Route route;
    private @Nullable GuardedClient client;
    private @Nullable RequestSource source;
    private @Nullable Bytes body;
    private @Nullable Runnable onWake;
    private @Nullable Gzip gzip;
    private @Nullable MeanderException partFailed;
    private List<String> layers = List.of();
    private long heldBytes;
    private boolean packedBody;
    private boolean keepAlive;
    private boolean requestRead;
    private boolean streaming;
    private boolean answered;

    Exchange(HttpConnection connection, HttpRequest request) {
        this.connection = connection;
        this.request = request;
        this.id = RequestIds.orNew(request.headers().get(RequestIds.HEADER));
        this.keepAlive = HttpUtil.isKeepAlive(request);
    }

    /** Takes the request's head, then each part of its body. */
    void read(HttpObject part) {
        boolean broken = part.decoderResult().isFailure();
        keepAlive &= !broken;
        requestRead |= broken || part instanceof LastHttpContent;
        if (answered) {
            // The rest of a refused request is read, since closing on it would reset the refusal away.
            closeIfDue();
            return;
        }
        try {
            if (broken) {
                Throwable cause = part.decoderResult().cause();
                throw new MeanderException(
                        cause instanceof TooLongFrameException ? ErrorCode.TOO_LARGE : ErrorCode.INVALID,
                        "malformed HTTP request: " + Ascii.truncate(String.valueOf(cause.getMessage()), 200, "..."));
            }
            if (part instanceof HttpRequest) {
                begin();
            }
            if (part instanceof HttpContent content && content.content().isReadable()) {
                append(content.content());
            }
            if (requestRead) {
                source = connection.request();
                if (packedBody && body != null) {
                    Gzip.unpack(takeBody(), this::append);
                }
                requireNonNull(route).handler().accept(this);
            }
        } catch (RuntimeException | OutOfMemoryError e) {
            if (part instanceof HttpRequest && HttpUtil.is100ContinueExpected(request)) {
                // The caller may or may not send its body now, so what follows cannot be read.
                keepAlive = false;
                requestRead = true;
            }
            fail(e);
        }
    }

    boolean running() {
        return requestRead && !answered;
    }

    Worker worker() {
        return connection.worker;
    }

    /** A public route has none. */
    GuardedClient client() {
        return requireNonNull(client);
    }

    /** Runs each part of a reply's encoding in the caller's turn. */
    Executor encoder() {
        return worker().encoding().forGrant(client().grant());
    }

    /** For every call that changes something. */
    GuardedClient writer() {
        return client().onBehalfOf(requireNonNull(source));
    }

    /** Whether long work for it may as well end. */
    boolean hasHungUp() {
        return !connection.channel.isActive() || requireNonNull(source).isAbandoned();
    }

    Target target() {
        return requireNonNull(target);
    }

    HttpHeaders headers() {
        return request.headers();
    }

    /** For the metrics of a call that has failed in part, though its reply will be a 200. */
    void setPartFailed(MeanderException error) {
        partFailed = error;
    }

    /** For the log of slow calls, where the target does not name them. */
    void setLayers(List<String> layers) {
        this.layers = layers;
    }

    /** For a call that was asked to wait, and so has not been slow. */
    void restartTiming() {
        startNanos = System.nanoTime();
    }

    boolean wantsBody() {
        return !request.method().equals(HttpMethod.HEAD);
    }

    byte[] takeBody() {
        byte[] bytes = body == null ? new byte[0] : body.take();
        body = null;
        return bytes;
    }

    /** Counts memory against the gateway's limit until the response is complete. Throws if there is none. */
    void reserve(long bytes) {
        requireRoom(bytes);
        connection.hold(bytes);
        heldBytes += bytes;
    }

    /** A refusal ends the connection, or else each request that was pipelined behind it would be run in vain. */
    void requireRoom(long bytes) {
        try {
            connection.requireRoom(bytes);
        } catch (MeanderException e) {
            keepAlive = false;
            throw e;
        }
    }

    /** Replies with the future's JSON, or with its failure. */
    void reply(CompletableFuture<byte[]> json) {
        reply(JSON, json);
    }

    void reply(String type, CompletableFuture<byte[]> content) {
        content.thenAccept(bytes -> reply(type, Unpooled.wrappedBuffer(bytes))).exceptionally(thrown -> {
            fail(thrown);
            return null;
        });
    }

    void reply(String type, ByteBuf content) {
        send(response(HttpResponseStatus.OK, type, content), null);
    }

    FullHttpResponse response(HttpResponseStatus status, String type, ByteBuf content) {
        HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, status);
        HttpHeaders fields = describe(head, type);
        ByteBuf coded = content.readableBytes() >= Gzip.MIN_BYTES && Gzip.isAccepted(headers())
                ? Gzip.start(fields).pack(content, true)
                : content;
        fields.setInt(HttpHeaderNames.CONTENT_LENGTH, coded.readableBytes());
        if (!wantsBody()) {
            coded.release();
        }
        FullHttpResponse response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                status,
                wantsBody() ? coded : Unpooled.EMPTY_BUFFER,
                fields,
                EmptyHttpHeaders.INSTANCE);
        return response;
    }

    void send(FullHttpResponse response, @Nullable MeanderException error) {
        try {
            // A write's reply must go, whatever it takes, since a refusal would say that nothing was written.
            if (error == null && requireNonNull(route).access() != Access.WRITE) {
                requireRoom(response.content().readableBytes());
            }
        } catch (MeanderException e) {
            response.release();
            throw e;
        }
        connection.send(response);
        complete(error);
    }

    /** Sends one part of a response whose length is not known. From the first on, a failure cuts the connection. */
    void stream(String type, ByteBuf part, boolean last) {
        boolean chunked = !request.protocolVersion().equals(HttpVersion.HTTP_1_0);
        if (!streaming) {
            streaming = true;
            if (!chunked) {
                // A plain close marks the end, so none may happen until the kernel has the last byte.
                keepAlive = false;
                connection.setResetOnClose(true);
            }
            HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
            describe(head, type);
            HttpUtil.setTransferEncodingChunked(head, chunked);
            if (type.equals(EventStream.TYPE)) {
                // Packing would hold events back, and so would nginx without this.
                head.headers().set("x-accel-buffering", "no");
            } else if (Gzip.isAccepted(headers())) {
                gzip = Gzip.start(head.headers());
                connection.hold(Gzip.STATE_BYTES);
                heldBytes += Gzip.STATE_BYTES;
            }
            connection.send(wantsBody() ? head : new HttpConnection.HeadOnly(head));
        }
        if (wantsBody()) {
            connection.send(new DefaultHttpContent(gzip == null ? part : gzip.pack(part, last)));
        } else {
            part.release();
        }
        if (last) {
            connection.send(LastHttpContent.EMPTY_LAST_CONTENT).addListener(sent -> {
                if (!chunked && sent.isSuccess()) {
                    connection.setResetOnClose(false);
                }
            });
            complete(null);
        }
    }

    /** Ends a stream that is not whole: what has been sent still arrives, but no last chunk. */
    void breakOff() {
        keepAlive = false;
        complete(null);
    }

    /** Ends a stream with a part that tells of its failure. Without a last chunk, some clients discard what they have yet to read. */
    void endStream(String type, ByteBuf part, MeanderException error) {
        keepAlive = false;
        partFailed = error;
        stream(type, part, true);
    }

    /** Builds shapes on another thread, since that would hold up every connection of this one. */
    <T> void compute(BackgroundQueue queue, Supplier<T> build, Consumer<T> then) {
        Consumer<Supplier<T>> goOn = built -> {
            try {
                then.accept(built.get());
            } catch (RuntimeException | OutOfMemoryError e) {
                fail(e);
            }
        };
        Runnable refuse = () ->
                fail(new MeanderException(ErrorCode.OVERLOADED, "the gateway has too many large polygons to check"));
        queue.submit(connection, build, goOn, refuse);
    }

    void fail(Throwable thrown) {
        Refusal refusal = Refusal.of(thrown, id);
        MeanderException error = refusal.error;
        if (error.code() == ErrorCode.UNAUTHORIZED
                && client != null
                && !client.caller().isRevoked()) {
            refusal = new Refusal(HttpResponseStatus.FORBIDDEN, error, Map.of());
        }
        if (answered) {
            return;
        }
        if (streaming) {
            // No last chunk, and a reset where HTTP/1.0 would take a plain close for the end.
            connection.reset();
            complete(error);
            return;
        }
        FullHttpResponse response = response(refusal.status, JSON, Unpooled.wrappedBuffer(Json.error(error)));
        refusal.fields.forEach(response.headers()::set);
        send(response, error);
    }

    /** Runs the task once, when the connection is next writable or has closed. */
    void onWake(Runnable task) {
        onWake = task;
    }

    void wake() {
        Runnable task = onWake;
        onWake = null;
        if (task != null) {
            task.run();
        }
    }

    private void begin() {
        connection.admit();
        if (request.uri().length() > SHORT_TARGET_CHARS) {
            reserve((long) TARGET_GROWTH * request.uri().length());
        }
        target = new Target(request.uri());
        layers = target.layers();
        String host = Guard.host(request, target);
        route = connection.cors.isPreflight(request)
                ? Route.PREFLIGHT
                : Route.find(request.method(), target.segments());
        Access needed = route.access();
        client = needed == null ? null : Guard.admit(request.headers(), host, needed, connection, id);
        packedBody = route.takesBody() && Gzip.isUsed(request.headers());
        checkBodySize(HttpUtil.getContentLength(request, 0L));
        if (HttpUtil.is100ContinueExpected(request)) {
            connection.send(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
    }

    private void append(ByteBuf content) {
        if (!requireNonNull(route).takesBody()) {
            throw invalid("this call takes no body");
        }
        if (body == null) {
            body = new Bytes();
        }
        int length = content.readableBytes();
        checkBodySize((long) body.size() + length);
        // A body is held about twice over: as it came, then as writes.
        reserve(2L * length);
        content.readBytes(body.room(length), body.size(), length);
        body.setSize(body.size() + length);
    }

    private void checkBodySize(long bytes) {
        int most = requireNonNull(route).name().equals("fences") ? MAX_FENCES_BYTES : MAX_BODY_BYTES;
        if (bytes > most) {
            throw new MeanderException(
                    ErrorCode.TOO_LARGE,
                    "a request's body is limited to " + (most >> 20) + " MiB, and a value to 1 MiB");
        }
    }

    private HttpHeaders describe(HttpResponse response, String type) {
        HttpUtil.setKeepAlive(response.headers(), request.protocolVersion(), keepAlive);
        if (!keepAlive) {
            response.headers().set(HttpHeaderNames.CONNECTION, "close");
        }
        connection.cors.share(headers(), response.headers());
        return response.headers()
                .set(HttpHeaderNames.DATE, HttpDate.now())
                .set(HttpHeaderNames.CONTENT_TYPE, type)
                .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
                .set(RequestIds.HEADER, id)
                .set("x-content-type-options", "nosniff");
    }

    private void complete(@Nullable MeanderException error) {
        answered = true;
        body = null;
        target = null;
        onWake = null;
        if (gzip != null) {
            gzip.discard();
            gzip = null;
        }
        connection.release(heldBytes);
        MeanderException outcome = error == null ? partFailed : error;
        worker().metrics()
                .record("http", route == null ? "unknown" : route.name(), outcome, startNanos, this::describeCall);
        long nanos = System.nanoTime() - startNanos;
        if (client != null) {
            worker().metrics().usage.record(client.caller().name(), layers, nanos);
        }
        if (route != null && route.isAboutItems()) {
            worker().metrics().recent.record(client, connection.channel, outcome, nanos);
        }
        layers = List.of();
        closeIfDue();
        connection.advance();
    }

    private void describeCall(SlowCallLog.Line line) {
        line.add("caller", RemoteAddress.of(connection.channel))
                .add("forwarded_for", headers().get("x-forwarded-for"))
                .add("agent", headers().get(HttpHeaderNames.USER_AGENT))
                .layers(layers.stream())
                .requestIds(List.of(id));
    }

    private void closeIfDue() {
        if (requestRead && !keepAlive) {
            connection.closeWhenSent();
        }
    }
}

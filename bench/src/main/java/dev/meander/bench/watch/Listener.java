package dev.meander.bench.watch;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;

/** One stream of server-sent events. It only notes them down, since it must keep up with the gateway. */
final class Listener {
    record Data(int id, long version, @Nullable Integer fence) {}

    private static final ObjectReader JSON = new JsonMapper().readerFor(Data.class);
    private static final String EVENT = "event: ";
    private static final String DATA = "data: ";

    private final String url;
    private final byte[] body;
    private final int zone;
    private final CompletableFuture<Void> ready = new CompletableFuture<>();
    private final Thread thread = Thread.ofVirtual().unstarted(this::listen);

    /** Four numbers for each event, as {@link Movers#told} takes them. */
    private final LongStream.Builder log = LongStream.builder();

    private volatile long lastEventNanos = System.nanoTime();

    /** @param zone that of its events, unless they name a fence */
    Listener(String url, byte[] body, int zone) {
        this.url = url;
        this.body = body;
        this.zone = zone;
    }

    /** Completes when it is ready. A later failure shows as missed events. */
    CompletableFuture<Void> start() {
        thread.start();
        return ready;
    }

    boolean hasHeardWithin(Duration time) {
        return System.nanoTime() - lastEventNanos < time.toNanos();
    }

    void stop() {
        thread.interrupt();
    }

    void finish(Movers movers) {
        stop();
        Uninterruptibles.joinUninterruptibly(thread);
        long[] events = log.build().toArray();
        for (int at = 0; at < events.length; at += 4) {
            movers.told((int) events[at], events[at + 1], events[at + 2], events[at + 3]);
        }
    }

    private void listen() {
        try (BufferedReader lines = new BufferedReader(new InputStreamReader(open(), UTF_8))) {
            String type = "";
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                if (line.startsWith(EVENT)) {
                    type = line.substring(EVENT.length());
                } else if (line.startsWith(DATA)) {
                    note(type, line.substring(DATA.length()));
                }
            }
            throw new EOFException();
        } catch (IOException | IllegalArgumentException e) {
            ready.completeExceptionally(new MeanderException(ErrorCode.UNAVAILABLE, "a watch did not begin: " + e));
        }
    }

    private InputStream open() throws IOException {
        HttpURLConnection call = (HttpURLConnection) URI.create(url).toURL().openConnection();
        if (body.length > 0) {
            call.setDoOutput(true);
            call.setFixedLengthStreamingMode(body.length);
            call.getOutputStream().write(body);
        }
        if (call.getResponseCode() >= HttpURLConnection.HTTP_BAD_REQUEST && call.getErrorStream() != null) {
            throw new IOException(new String(call.getErrorStream().readAllBytes(), UTF_8));
        }
        return call.getInputStream();
    }

    private void note(String type, String data) {
        switch (type) {
            case "ready" -> ready.complete(null);
            case "error" -> System.err.println("A watch has failed: " + data);
            default -> {
                Data event = JSON.readValue(data);
                lastEventNanos = System.nanoTime();
                log.add(event.id)
                        .add(event.version)
                        .add(Movers.hash(Objects.requireNonNullElse(event.fence, zone), type))
                        .add(lastEventNanos);
            }
        }
    }
}

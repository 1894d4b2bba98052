package dev.meander.gateway.http;

import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.client.Pages;
import dev.meander.client.Watch;
import dev.meander.client.WatchEvent;
import dev.meander.client.WatchPage;
import dev.meander.gateway.common.Bytes;
import dev.meander.gateway.json.EventsJson;
import dev.meander.gateway.json.Json;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Sends a watch as server-sent events, as fast as the caller reads them. The head waits for the first, so that an early failure gets its status. */
final class EventStream {
    static final String TYPE = "text/event-stream; charset=utf-8";

    private static final long ROOM_LOOK_NANOS = 20_000_000;
    private static final long ROOM_WAIT_NANOS = 30_000_000_000L;

    private final Exchange exchange;
    private final Pages<WatchPage> pages;
    private final boolean values;
    private final Set<String> numericIds;
    private long roomDeadlineNanos;

    /** Whether a page has been asked for, and is yet to be written. */
    private boolean asking;

    private boolean begun;
    private boolean ended;

    private EventStream(Exchange exchange, Pages<WatchPage> pages, boolean values, Set<String> numericIds) {
        this.exchange = exchange;
        this.pages = pages;
        this.values = values;
        this.numericIds = numericIds;
    }

    static void send(Exchange exchange, Watch watch, boolean values, Set<String> numericIds) {
        new EventStream(exchange, exchange.client().watch(watch), values, numericIds).proceed();
    }

    private void proceed() {
        Channel channel = exchange.connection.channel;
        if (ended) {
            return;
        }
        if (!channel.isActive() || (begun && exchange.connection.isFinishing())) {
            end(null);
            return;
        }
        exchange.onWake(this::proceed);
        if (!asking && channel.isWritable()) {
            asking = true;
            var _ = pages.next()
                    .whenCompleteAsync(this::received, exchange.worker().loop());
        }
    }

    private void received(Optional<WatchPage> page, @Nullable Throwable thrown) {
        asking = false;
        if (ended) {
            return;
        }
        if (thrown != null) {
            end(thrown);
            return;
        }
        roomDeadlineNanos = System.nanoTime() + ROOM_WAIT_NANOS;
        writeAndProceed(page.orElseThrow());
    }

    private void writeAndProceed(WatchPage page) {
        try {
            write(page);
        } catch (RuntimeException | OutOfMemoryError e) {
            end(e);
        }
        proceed();
    }

    private void write(WatchPage page) {
        Bytes text = exchange.worker().scratch();
        EventsJson json = new EventsJson(text, values, numericIds);
        for (WatchEvent event : page.events()) {
            text.add("event: ").add(event.type().label()).add("\ndata: ");
            json.addData(event);
            // Last, since some clients keep an id even if the rest of its event never comes.
            text.add("\nid: ").add(event.cursor()).add("\n\n");
        }
        if (page.events().isEmpty()) {
            // Some implementations of EventSource would discard an id without data.
            boolean mayBeEventSource = exchange.headers().get("accept", "").contains("text/event-stream");
            text.add(mayBeEventSource ? "data: {}\nid: " : "id: ")
                    .add(page.cursor())
                    .add("\n\n");
        }
        if (!exchange.connection.findsRoom(text.size())) {
            if (mayWait() && exchange.worker().limits().waitingPages.add(page)) {
                asking = true;
                awaitRoom(page, text.size());
                return;
            }
            exchange.requireRoom(text.size());
        }
        exchange.stream(TYPE, text.take(exchange.connection.channel.alloc()), false);
        begun = true;
        if (!exchange.wantsBody()) {
            end(null);
        }
    }

    /** One value may go to more watches than there is room for copies. */
    private void awaitRoom(WatchPage page, int bytes) {
        Runnable look = () -> {
            if (mayWait() && !exchange.connection.findsRoom(bytes)) {
                awaitRoom(page, bytes);
            } else {
                exchange.worker().limits().waitingPages.remove(page);
                asking = false;
                writeAndProceed(page);
            }
        };
        var _ = exchange.connection.channel.eventLoop().schedule(look, ROOM_LOOK_NANOS, TimeUnit.NANOSECONDS);
    }

    private boolean mayWait() {
        return begun
                && exchange.connection.channel.isActive()
                && !exchange.connection.isFinishing()
                && System.nanoTime() - roomDeadlineNanos < 0;
    }

    /** Without a failure, the caller has gone or the gateway is stopping. */
    private void end(@Nullable Throwable thrown) {
        ended = true;
        pages.close();
        exchange.restartTiming();
        if (thrown == null) {
            exchange.breakOff();
            return;
        }
        MeanderException error = Refusal.of(thrown, exchange.id).error;
        if (begun || isToBeRetriedByBrowser(error.code())) {
            Bytes text = exchange.worker()
                    .scratch()
                    .add("event: error\ndata: ")
                    .add(Json.error(error))
                    .add("\n\n");
            exchange.endStream(TYPE, Unpooled.wrappedBuffer(text.take()), error);
        } else {
            exchange.fail(thrown);
        }
    }

    /** An {@code EventSource} that resumes gives up for good at any status but 200. */
    private boolean isToBeRetriedByBrowser(ErrorCode code) {
        return (code == ErrorCode.UNAVAILABLE || code == ErrorCode.OVERLOADED)
                && exchange.headers().contains("last-event-id");
    }
}

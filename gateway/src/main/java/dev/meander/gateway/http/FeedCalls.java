package dev.meander.gateway.http;

import static dev.meander.gateway.common.Errors.invalid;

import dev.meander.client.ChangePage;
import dev.meander.client.ErrorCode;
import dev.meander.client.Feed;
import dev.meander.client.Item;
import dev.meander.client.ItemChange;
import dev.meander.client.MeanderException;
import dev.meander.gateway.common.Bytes;
import dev.meander.gateway.json.ChangesJson;
import dev.meander.gateway.json.ParametersJson;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** The change feed. */
final class FeedCalls {
    /** As much as a request's line could hold. */
    private static final int MAX_BODY_BYTES = 64 << 10;

    /** A longer wait is made of several, so that it ends soon after its caller has gone. */
    private static final Duration WAIT_STEP = Duration.ofSeconds(2);

    /** What a change without an item takes in memory, beyond its names. */
    private static final long REMOVAL_BYTES = 128;

    private FeedCalls() {}

    static void changesWithBody(Exchange exchange) {
        byte[] body = exchange.takeBody();
        if (body.length > MAX_BODY_BYTES) {
            throw new MeanderException(
                    ErrorCode.TOO_LARGE, "this call's body is limited to " + (MAX_BODY_BYTES >> 10) + " KiB");
        }
        ParametersJson.read(body).forEach(exchange.target()::add);
        exchange.setLayers(exchange.target().layers());
        changes(exchange);
    }

    static void changes(Exchange exchange) {
        Target target = exchange.target();
        List<String> layers = target.all("layer");
        Feed feed = inArea(target, layers.isEmpty() ? Feed.ofAllLayers() : Feed.of(layers));
        String slice = target.optional("slice");
        feed = slice == null ? feed : feed.slice(slice);
        String limit = target.optional("limit");
        feed = limit == null ? feed : feed.limit(SearchCalls.limit(limit));
        Duration wait = Duration.ofNanos(target.has("wait_s") ? Math.round(target.number("wait_s") * 1e9) : 0);
        feed = feed.waitUpTo(wait);
        String cursor = target.optional("cursor");
        boolean snapshot = target.choice("start", "snapshot") != null;
        target.refuseOthers();
        if (cursor != null && snapshot) {
            throw invalid("give cursor or start, not both: a snapshot's cursor goes on with that snapshot");
        }
        Feed first = cursor != null ? feed.after(cursor) : snapshot ? feed.fromSnapshot() : feed;
        poll(exchange, first, System.nanoTime() + (cursor != null || snapshot ? wait.toNanos() : 0));
    }

    private static void poll(Exchange exchange, Feed feed, long endNanos) {
        Duration wait = Duration.ofNanos(Math.clamp(endNanos - System.nanoTime(), 0, WAIT_STEP.toNanos()));
        exchange.client()
                .changes(feed.waitUpTo(wait))
                .thenAccept(page -> {
                    if (page.changes().isEmpty()
                            && endNanos - System.nanoTime() > 0
                            && exchange.connection.channel.isActive()
                            && !exchange.connection.isFinishing()) {
                        poll(exchange, feed.after(page.cursor()), endNanos);
                        return;
                    }
                    if (!wait.isZero()) {
                        exchange.restartTiming();
                    }
                    send(exchange, page);
                })
                .exceptionally(thrown -> {
                    exchange.fail(thrown);
                    return null;
                });
    }

    private static void send(Exchange exchange, ChangePage page) {
        long memory = page.changes().stream().mapToLong(FeedCalls::memoryOf).sum();
        exchange.reserve(memory);
        Bytes text = exchange.worker().scratch();
        ChangesJson json = new ChangesJson(text);
        json.begin();
        new LongReply<>(exchange, Exchange.JSON, memory, page.changes(), json::addListed, () -> json.end(page))
                .send(text);
    }

    private static long memoryOf(ItemChange change) {
        Item item = change.item();
        return item != null
                ? item.memory()
                : REMOVAL_BYTES + change.layer().length() + change.id().length();
    }

    private static Feed inArea(Target target, Feed feed) {
        if (Stream.of("south", "west", "north", "east").anyMatch(target::has)) {
            return feed.inBox(
                    target.number("south"), target.number("west"), target.number("north"), target.number("east"));
        }
        return Stream.of("lat", "lon", "radius_m").anyMatch(target::has)
                ? feed.inCircle(target.number("lat"), target.number("lon"), target.number("radius_m"))
                : feed;
    }
}

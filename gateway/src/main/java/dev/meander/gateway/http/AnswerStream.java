package dev.meander.gateway.http;

import static java.util.Objects.requireNonNull;

import dev.meander.client.Answer;
import dev.meander.client.Cursor;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.client.Pages;
import dev.meander.client.Search;
import dev.meander.gateway.common.Bytes;
import dev.meander.gateway.common.Worker;
import dev.meander.gateway.json.ItemsJson;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends a search's answer as fast as the caller reads it. The first part is held back, so that a small answer goes out
 * whole and an early failure gets its proper status.
 */
final class AnswerStream {
    /** The pages that the client reads ahead, and the parts that wait for the socket. */
    private static final int READ_AHEAD_BYTES = 4 << 20;
    /** How many pages the client reads ahead. Each has at least one item, however large. */
    private static final int READ_AHEAD_PAGES = 16;
    /** What an item of a sorted answer costs in memory beyond its id and value. */
    private static final int ROW_BYTES = 64;

    private final Exchange exchange;
    private final Pages<Answer> pages;
    private final Bytes scratch;
    private final ItemsJson json;
    private final String type;
    private final boolean explain;
    /** The size of the first part's page, once that part has been sent or refused. */
    private final CompletableFuture<Long> begun = new CompletableFuture<>();

    private @Nullable Answer page;
    private @Nullable Cursor cursor;
    private @Nullable CompletableFuture<Optional<Answer>> next;
    private byte[] unsent;
    private boolean streaming;
    private long readAheadBytes;
    private long firstPageBytes;
    private int largestValue;

    private AnswerStream(Exchange exchange, Pages<Answer> pages, ItemsJson.Style style, boolean explain) {
        this.exchange = exchange;
        this.pages = pages;
        this.scratch = exchange.worker().scratch();
        this.json = new ItemsJson(style, scratch);
        this.type = SearchCalls.contentType(style);
        this.explain = explain;
        json.begin();
        unsent = scratch.take();
    }

    static void send(Exchange exchange, Search search, ItemsJson.Style style, boolean explain) {
        Worker worker = exchange.worker();
        worker.reads()
                .run(
                        exchange.client().grant(),
                        () -> {
                            AnswerStream stream =
                                    new AnswerStream(exchange, exchange.client().stream(search), style, explain);
                            stream.run();
                            return stream.begun;
                        },
                        Long::longValue)
                .exceptionally(thrown -> {
                    exchange.fail(thrown);
                    return null;
                });
    }

    private void run() {
        try {
            if (!exchange.connection.channel.isActive()) {
                throw new MeanderException(ErrorCode.UNAVAILABLE, "the caller has gone");
            }
            step();
        } catch (RuntimeException | OutOfMemoryError e) {
            pages.close();
            exchange.fail(e);
            if (firstPageBytes > 0) {
                begun.complete(firstPageBytes);
            } else {
                begun.completeExceptionally(e);
            }
        }
    }

    /** Takes what it has put in the scratch before anything that may run another request's code. */
    private void step() {
        exchange.worker().scratch().add(unsent);
        while (scratch.size() < LongReply.PART_BYTES) {
            if (cursor != null && cursor.next()) {
                largestValue = Math.max(largestValue, cursor.valueLength());
                json.add(cursor);
                continue;
            }
            cursor = null;
            if (next == null) {
                next = pages.next();
            }
            if (!next.isDone()) {
                unsent = scratch.take();
                // Going on later lets the end, which usually comes with the page, be seen in the same step.
                var _ = next.whenCompleteAsync((_, _) -> run(), exchange.encoder());
                return;
            }
            Optional<Answer> arrived = next.join();
            next = null;
            if (arrived.isEmpty()) {
                end();
                return;
            }
            page = arrived.get();
            cursor = page.cursor();
        }
        sendPart();
    }

    private void sendPart() {
        if (!streaming) {
            firstPageBytes = bytesOf(requireNonNull(page));
            readAheadBytes = restHasCome() ? 0 : Math.max(READ_AHEAD_BYTES, (long) READ_AHEAD_PAGES * largestValue);
            exchange.reserve(firstPageBytes + readAheadBytes);
            streaming = true;
        } else if (readAheadBytes > 0 && (long) READ_AHEAD_PAGES * largestValue > readAheadBytes) {
            long more = (long) READ_AHEAD_PAGES * largestValue - readAheadBytes;
            exchange.reserve(more);
            readAheadBytes += more;
        }
        unsent = new byte[0];
        Channel channel = exchange.connection.channel;
        exchange.stream(type, scratch.take(channel.alloc()), !exchange.wantsBody());
        begun.complete(firstPageBytes);
        if (!exchange.wantsBody()) {
            pages.close();
        } else if (channel.isWritable() || !channel.isActive()) {
            exchange.encoder().execute(this::run);
        } else {
            exchange.onWake(() -> exchange.encoder().execute(this::run));
        }
    }

    /** Whether no items follow this page's. Looks ahead through pages that have none. */
    private boolean restHasCome() {
        for (next = pages.next(); next.isDone(); next = pages.next()) {
            Optional<Answer> following = next.join();
            if (following.isEmpty() || following.get().size() > 0) {
                return following.isEmpty();
            }
            page = following.get();
        }
        return false;
    }

    /** A sorted answer is a single page of any size. */
    private static long bytesOf(Answer page) {
        long bytes = 0;
        for (Cursor row = page.cursor(); row.next(); ) {
            bytes += ROW_BYTES + row.idLength() + row.valueLength() + row.fieldBytes();
        }
        return bytes;
    }

    private void end() {
        json.end(page == null ? null : page.next().orElse(null), explain && page != null ? page.explain() : null);
        ByteBuf rest = scratch.take(exchange.connection.channel.alloc());
        if (streaming) {
            exchange.stream(type, rest, true);
        } else {
            long bytes = rest.readableBytes();
            exchange.reply(type, rest);
            begun.complete(bytes);
        }
    }
}

package dev.meander.client.internal.feed;

import com.google.protobuf.ByteString;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.read.GroundWalk;
import dev.meander.client.internal.read.HomeTour;
import dev.meander.geo.Geo;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.HistoryRecord;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.RowPage;
import dev.meander.protocol.Rows;
import dev.meander.protocol.Wire;
import dev.meander.wire.FeedPosition;
import dev.meander.wire.HistoryRequest;
import dev.meander.wire.LocateReply;
import dev.meander.wire.LocateRequest;
import dev.meander.wire.ScanReply;
import dev.meander.wire.ScanRequest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Gives the rows that were there at the position's time and still are, in key order. An item that has changed since is
 * left to the history. Rows have no times, so the later ones are told in two ways. Nearly all have a higher version than
 * any home had given out just after that time. The rest, which were on their way just then, are looked up in the history.
 */
final class Snapshot {
    private static final long SETTLE_NANOS = 20_000_000;
    /** What a row takes in memory beyond its bytes, until it is decoded. */
    private static final long ROW_BYTES = 160;

    private static final LocateRequest COUNTS =
            LocateRequest.newBuilder().setCountItems(true).build();

    private record Version(ItemName name, long version) {}

    private final Scope scope;
    private final FeedSpec feed;
    private final FeedPosition.Builder position;
    private final PageBuilder page;
    private final Map<Version, byte[]> rows = new LinkedHashMap<>();

    Snapshot(Scope scope, FeedSpec feed, FeedPosition.Builder position, PageBuilder page) {
        this.scope = scope;
        this.feed = feed;
        this.position = position;
        this.page = page;
    }

    /** For a position whose time is closed. */
    static void begin(Scope scope, FeedPosition.Builder position, Runnable then) {
        FeedPosition.Snapshot.Builder snapshot = position.getSnapshotBuilder().setVersion(1);
        new HomeTour(
                        scope,
                        COUNTS,
                        (home, reply) -> snapshot.setVersion(Math.max(snapshot.getVersion(), reply.getHighest())),
                        () -> awaitSettled(scope, snapshot.getVersion(), scope.cluster.loop.nanos(), then))
                .start();
    }

    /** An item that was in the middle of a move had two rows, and the older must have gone before any are read. */
    private static void awaitSettled(Scope scope, long version, long sinceNanos, Runnable then) {
        List<Key> unsettled = new ArrayList<>();
        BiConsumer<Key, LocateReply> onReply = (home, reply) -> {
            if (reply.getSettled() < Math.min(version, reply.getHighest())) {
                unsettled.add(home);
            }
        };
        Runnable onEnd = () -> {
            if (unsettled.isEmpty()) {
                then.run();
            } else if (scope.cluster.loop.nanos() - sinceNanos
                    > scope.options.timeout().toNanos()) {
                scope.fail(new MeanderException(
                        ErrorCode.UNAVAILABLE,
                        "a snapshot cannot begin while earlier writes wait for their ranges",
                        false));
            } else {
                scope.cluster.loop.schedule(SETTLE_NANOS, () -> awaitSettled(scope, version, sinceNanos, then));
            }
        };
        new HomeTour(scope, COUNTS, onReply, onEnd).start();
    }

    /** Adds some rows to the page, which must have room, or else ends the snapshot. */
    void readPage(Runnable then) {
        FeedPosition.Snapshot at = position.getSnapshot();
        Span unread = new Span(Wire.key(at.getNext()), Span.GROUND.end());
        Span span = feed.covering().stream()
                .map(unread::intersect)
                .filter(part -> !part.isEmpty())
                .findFirst()
                .orElse(null);
        if (span == null) {
            position.clearSnapshot();
            then.run();
            return;
        }
        ScanRequest question = ScanRequest.newBuilder()
                .setHomes(Wire.of(feed.homes()))
                .addAllLayers(feed.layers())
                .setPageBytes(Interval.pageBytes(scope.options))
                .setLimit(page.room())
                .setForMirror(page.forMirror)
                .build();
        ScanReply before = ScanReply.newBuilder()
                .setAfter(span.start().equals(unread.start()) ? at.getAfter() : ByteString.EMPTY)
                .setRange(at.getRange())
                .setIndex(at.getIndex())
                .build();
        scope.bePatient();
        GroundWalk.readPage(scope, question, span, before, reply -> scanned(span, reply, then));
    }

    private void scanned(Span span, ScanReply reply, Runnable then) {
        RowPage.forEach(reply.getRows(), (name, row) -> {
            if (Rows.version(row, 0) <= position.getSnapshot().getVersion()) {
                rows.put(new Version(name, Rows.version(row, 0)), row);
                scope.hold(ROW_BYTES + row.length);
            }
        });
        if (scope.hasEnded()) {
            rows.clear();
            return;
        }
        Runnable give = () -> {
            FeedPosition.Snapshot.Builder at =
                    position.getSnapshotBuilder().setRange(reply.getRange()).setIndex(reply.getIndex());
            rows.forEach((version, row) -> give(version.name, row));
            rows.clear();
            at.setNext(reply.getNext()).setAfter(reply.getAfter());
            then.run();
        };
        if (reply.getHistoryTime() <= position.getTime()) {
            give.run();
        } else {
            removeLate(
                    span.intersect(
                            new Span(span.start(), Wire.key(reply.getNext()).next())),
                    position.getTime(),
                    reply.getHistoryTime(),
                    sound -> (sound ? give : then).run());
        }
    }

    private void give(ItemName name, byte[] row) {
        page.addRow(name, row);
        if (page.itemized) {
            position.getSnapshotBuilder()
                    .setNext(Wire.of(name.groundKey(Geo.cell(Rows.lat(row, 0), Rows.lon(row, 0)))))
                    .setAfter(name.toWire());
            page.mark();
        }
    }

    /** Reads the history of the rows' keys between these times. {@code then} is told false if the rows may be from before a restore. */
    private void removeLate(Span keys, long after, long goal, Consumer<Boolean> then) {
        long timeline = position.getTimeline();
        HistoryRequest request = feed.request(after)
                .setAtLeast(goal)
                .setMaxVersion(position.getSnapshot().getVersion())
                .build();
        Consumer<Interval> onResult = result -> {
            for (HistoryRecord record : result.records) {
                if (record.kind() == HistoryRecord.Kind.PUT) {
                    rows.remove(new Version(record.name(), record.version()));
                }
            }
            if (position.getTimeline() != timeline) {
                then.accept(false);
            } else if (result.through >= goal) {
                then.accept(result.newest >= goal);
            } else {
                removeLate(keys, result.through, goal, then);
            }
        };
        scope.renew();
        new HistoryRound(scope, List.of(keys), new Interval(scope, request, position), onResult).resume();
    }
}

package dev.meander.client.internal.feed;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.client.internal.call.Checks;
import dev.meander.geo.Span;
import dev.meander.protocol.Areas;
import dev.meander.protocol.Wire;
import dev.meander.wire.FeedPosition;
import dev.meander.wire.HistoryRequest;
import dev.meander.wire.QueryRequest;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** The text of a feed's cursor: Base64 of a format (1 byte), a checksum (4) and a {@link FeedPosition}. */
final class FeedCursor {
    private static final byte FORMAT = 1;
    private static final int HEAD_BYTES = 1 + Integer.BYTES;

    private FeedCursor() {}

    /** Says what the feed is of, and nothing else yet. */
    static FeedPosition.Builder of(FeedSpec feed) {
        QueryRequest.Builder area = QueryRequest.newBuilder();
        return FeedPosition.newBuilder()
                .setLayers(fingerprint(
                        HistoryRequest.newBuilder().addAllLayers(feed.layers()).build()))
                .setArea(
                        feed.area() == null
                                ? 0
                                : fingerprint(Areas.write(feed.area(), area).build()))
                .setSlice(feed.homes().equals(Span.HOMES) ? 0 : fingerprint(Wire.of(feed.homes())));
    }

    /** Likewise. A watch of a search has yet to list any item. */
    static FeedPosition.Builder of(WatchSpec watch) {
        FeedPosition.Watch.Builder state = FeedPosition.Watch.newBuilder();
        return of(watch.feed())
                .setArea(Long.hashCode(watch.fingerprint()) | 1)
                .setWatch(watch.search() == null ? state : state.setListed(ByteString.EMPTY));
    }

    static String text(FeedPosition position) {
        boolean ofAllGround = position.getLastRecord() != 0 && position.getArea() == 0;
        byte[] body = (ofAllGround ? position.toBuilder().setOfAllGround(true).build() : position).toByteArray();
        ByteBuffer bytes = ByteBuffer.allocate(HEAD_BYTES + body.length)
                .put(FORMAT)
                .putInt(checksum(body))
                .put(body);
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes.array());
    }

    /** A cursor of all ground or all names may go on as that of any area or slice, but never the reverse. */
    static FeedPosition.Builder parse(String text, FeedSpec feed) {
        return parse(text, of(feed));
    }

    static FeedPosition.Builder parse(String text, WatchSpec watch) {
        FeedPosition.Builder given = parse(text, of(watch));
        if (Long.compareUnsigned(given.getWatch().getReplayNanos(), given.getTime()) >= 0) {
            throw malformed();
        }
        return given;
    }

    private static MeanderException malformed() {
        return Checks.invalid("the cursor is malformed: it is not one that a feed or a watch gave, or not all of one");
    }

    private static FeedPosition.Builder parse(String text, FeedPosition.Builder wanted) {
        FeedPosition given = decode(text);
        if (given == null || given.getTime() <= 0) {
            throw malformed();
        }
        if (given.hasWatch() != wanted.hasWatch()) {
            throw Checks.invalid("the cursor is of " + (given.hasWatch() ? "a watch" : "a change feed"));
        }
        if (given.getLayers() != wanted.getLayers()) {
            throw Checks.invalid("the cursor is of another layer");
        }
        if (given.getArea() != 0 && given.getArea() != wanted.getArea()) {
            throw Checks.invalid(
                    "the cursor is of another area" + (given.hasWatch() ? ", or of other conditions or fences" : ""));
        }
        if (given.getSlice() != 0 && given.getSlice() != wanted.getSlice()) {
            throw Checks.invalid("the cursor is of another slice");
        }
        return given.toBuilder()
                .clearOfAllGround()
                .setLastRecord(given.getOfAllGround() && wanted.getArea() != 0 ? 0 : given.getLastRecord())
                .setArea(wanted.getArea())
                .setSlice(wanted.getSlice());
    }

    static MeanderException expired(String cause) {
        return new MeanderException(
                ErrorCode.CURSOR_EXPIRED, "the cursor has expired: " + cause + "; start again from a snapshot", false);
    }

    static MeanderException undone(String cause) {
        return MeanderException.undone(String.valueOf(expired(cause).getMessage()));
    }

    static long epochOf(String text) {
        FeedPosition given = decode(text);
        if (given == null) {
            throw malformed();
        }
        return given.getEpoch();
    }

    private static @Nullable FeedPosition decode(String text) {
        try {
            byte[] bytes = Base64.getUrlDecoder().decode(text);
            if (bytes.length < HEAD_BYTES || bytes[0] != FORMAT) {
                return null;
            }
            byte[] body = Arrays.copyOfRange(bytes, HEAD_BYTES, bytes.length);
            return ByteBuffer.wrap(bytes).getInt(1) == checksum(body) ? FeedPosition.parseFrom(body) : null;
        } catch (IllegalArgumentException | InvalidProtocolBufferException e) {
            return null;
        }
    }

    /** Never 0. */
    private static int fingerprint(MessageLite message) {
        return checksum(message.toByteArray()) | 1;
    }

    private static int checksum(byte[] bytes) {
        return Hashing.farmHashFingerprint64().hashBytes(bytes).asInt();
    }
}

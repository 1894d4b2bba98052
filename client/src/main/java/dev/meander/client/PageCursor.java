package dev.meander.client;

import com.google.protobuf.ByteString;
import dev.meander.client.internal.call.Checks;
import dev.meander.client.internal.read.SearchSpec;
import dev.meander.protocol.Bookmark;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.OptionalLong;

/**
 * What an answer gives as its {@link Answer#next next}: where its page ends, and of which search. Its text is Base64 of
 * a mark (1 byte), the search's fingerprint (8) and the bookmark.
 *
 * @param fingerprint absent in a cursor of release 0.4.0, which is the bookmark alone
 */
record PageCursor(Bookmark bookmark, OptionalLong fingerprint) {
    /** No bookmark begins with it, since it would be the start of a latitude far beyond 90. */
    private static final byte MARK = 0x7F;

    private static final int HEAD_BYTES = 1 + Long.BYTES;

    static String text(SearchSpec search, Bookmark bookmark) {
        ByteString wire = bookmark.toWire();
        ByteBuffer bytes =
                ByteBuffer.allocate(HEAD_BYTES + wire.size()).put(MARK).putLong(search.fingerprint());
        wire.copyTo(bytes);
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes.array());
    }

    static PageCursor parse(String text) {
        try {
            ByteString bytes = ByteString.copyFrom(Base64.getUrlDecoder().decode(text));
            if (bytes.size() < HEAD_BYTES || bytes.byteAt(0) != MARK) {
                return new PageCursor(Bookmark.of(bytes), OptionalLong.empty());
            }
            return new PageCursor(
                    Bookmark.of(bytes.substring(HEAD_BYTES)),
                    OptionalLong.of(bytes.substring(1).asReadOnlyByteBuffer().getLong()));
        } catch (IllegalArgumentException e) {
            throw Checks.invalid("the cursor is not one that an answer gave as its next");
        }
    }

    /** The search's next page. Throws if the cursor is of another search. */
    SearchSpec continuing(SearchSpec search) {
        if (fingerprint.isPresent() && fingerprint.getAsLong() != search.fingerprint()) {
            throw Checks.invalid("the cursor is of another search; every page must have the same centre, area, layers"
                    + " and conditions");
        }
        return search.after(bookmark);
    }
}

package dev.meander.client.internal.call;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.geo.Geo;
import dev.meander.protocol.Attributes;
import dev.meander.protocol.IndexEntries;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.RequestLimits;
import dev.meander.protocol.TooLargeException;
import java.util.function.Supplier;

/** Refuses bad input before anything is sent. */
public final class Checks {
    private Checks() {}

    public static ItemName name(String layer, String id) {
        return ItemName.of(layer(layer), text("id", id, ItemName.MAX_ID_BYTES));
    }

    public static byte[] layer(String layer) {
        if (IndexEntries.isEntryLayer(layer)) {
            throw invalid(IndexEntries.RESERVED);
        }
        return text("layer", layer, ItemName.MAX_LAYER_BYTES);
    }

    public static int pageLimit(int limit) {
        if (limit < 1 || limit > RequestLimits.MAX_READS) {
            throw new MeanderException(
                    limit < 1 ? ErrorCode.INVALID : ErrorCode.TOO_LARGE,
                    "a page's limit is from 1 to " + RequestLimits.MAX_READS + ", not " + limit);
        }
        return limit;
    }

    public static void field(String name) {
        try {
            Attributes.checkName(name);
        } catch (IllegalArgumentException e) {
            throw invalid(e);
        }
    }

    public static void position(double lat, double lon) {
        try {
            Geo.checkPosition(lat, lon);
        } catch (IllegalArgumentException e) {
            throw invalid(e);
        }
    }

    public static void size(String what, int bytes, int limit) {
        if (bytes > limit) {
            throw new MeanderException(
                    ErrorCode.TOO_LARGE, what + " is " + bytes + " bytes, over the limit of " + limit + " bytes");
        }
    }

    public static MeanderException invalid(String message) {
        return new MeanderException(ErrorCode.INVALID, message);
    }

    public static MeanderException invalid(IllegalArgumentException refusal) {
        return new MeanderException(
                refusal instanceof TooLargeException ? ErrorCode.TOO_LARGE : ErrorCode.INVALID,
                String.valueOf(refusal.getMessage()));
    }

    /** Turns the refusal of whatever makes this into the client's own. */
    public static <T> T valid(Supplier<T> make) {
        try {
            return make.get();
        } catch (IllegalArgumentException e) {
            throw invalid(e);
        }
    }

    private static byte[] text(String what, String text, int limit) {
        if (text.isEmpty()) {
            throw invalid(what + " must not be empty");
        }
        // Encoding would turn an unpaired surrogate into '?', and so two names into one.
        for (int i = 0; i < text.length(); ) {
            int point = text.codePointAt(i);
            if (point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE) {
                throw invalid(what + " is not valid Unicode: it has an unpaired surrogate at index " + i);
            }
            i += Character.charCount(point);
        }
        byte[] bytes = text.getBytes(UTF_8);
        size(what, bytes.length, limit);
        return bytes;
    }
}

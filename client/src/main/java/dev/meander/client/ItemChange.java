package dev.meander.client;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One change in a {@link Feed}.
 *
 * @param id empty in a drop
 * @param version rises from each change of an item to the next. A drop has deleted all versions up to its own.
 * @param item in a put: the whole item as it then was. Otherwise null.
 * @param time when it was saved, by a server's wall clock. In a snapshot it is estimated from the version.
 */
public record ItemChange(
        Op op,
        String layer,
        String id,
        long version,
        @Nullable Item item,
        Instant time) {
    /** With the time that its version stands for. */
    public ItemChange(Op op, String layer, String id, long version, @Nullable Item item) {
        this(op, layer, id, version, item, Instant.EPOCH.plus(version, ChronoUnit.MICROS));
    }

    public enum Op {
        /** An insert, a move, a patch or a replacement. */
        PUT,
        DELETE,
        /** The item's time to live has run out. */
        EXPIRE,
        /** Every item of the layer is gone. */
        DROP;

        /** The name in HTTP replies, such as {@code put}. */
        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }
}

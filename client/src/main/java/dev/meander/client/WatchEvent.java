package dev.meander.client;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One event of a {@link Watch}.
 *
 * @param layer empty in a ready, like the id
 * @param version of the change that caused it. A drop's may be that of the item's last put.
 * @param item in an enter or an update: the whole item as it then was
 * @param cause of a leave; otherwise a put
 * @param fence null unless the watch is of {@link Fences}
 * @param cursor for {@link Watch#after}
 */
public record WatchEvent(
        Type type,
        String layer,
        String id,
        long version,
        @Nullable Item item,
        ItemChange.Op cause,
        @Nullable String fence,
        String cursor) {
    public enum Type {
        ENTER,

        /** The item has changed, and matched before as it does now. */
        UPDATE,
        LEAVE,

        /** The events so far take in every write that was acknowledged before the call. */
        READY;

        /** The name over HTTP, such as {@code enter}. */
        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }
}

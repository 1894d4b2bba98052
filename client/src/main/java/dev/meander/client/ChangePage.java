package dev.meander.client;

import java.util.List;

/**
 * The next changes of a {@link Feed}.
 *
 * @param cursor stands for the moment after them. Save it together with their effects, and each has its effect once.
 * @param more false if the feed has now given every change that was acknowledged before the call began
 * @param cursors in an {@linkplain Feed#itemized itemized} feed, the cursor just after each change. Otherwise empty.
 */
public record ChangePage(List<ItemChange> changes, String cursor, boolean more, List<String> cursors) {
    public ChangePage(List<ItemChange> changes, String cursor, boolean more) {
        this(changes, cursor, more, List.of());
    }
}

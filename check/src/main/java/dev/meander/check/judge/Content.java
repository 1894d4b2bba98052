package dev.meander.check.judge;

import dev.meander.check.history.Change;
import dev.meander.check.history.Event.Write;
import dev.meander.check.history.Place;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * All that an item holds at one time.
 *
 * @param timer the write whose {@code ttl_s} is running, if any is
 */
record Content(
        Place place,
        String value,
        Map<String, Object> fields,
        @Nullable Write timer) {
    static Content ofPut(Write put) {
        Change change = put.change();
        return new Content(
                Objects.requireNonNull(change.place()),
                change.value(),
                change.extras().fields(),
                change.extras().ttl() > 0 ? put : null);
    }

    Content patched(Write patch) {
        Change change = patch.change();
        Map<String, Object> merged = new HashMap<>(fields);
        merged.putAll(change.extras().fields());
        change.extras().removed().forEach(merged::remove);
        return new Content(
                Objects.requireNonNullElse(change.place(), place),
                change.value().isEmpty() ? value : change.value(),
                merged,
                change.extras().ttl() > 0 ? patch : timer);
    }
}

package dev.meander.client;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What became of one write.
 *
 * @param version the version of the change, when saved
 * @param existed whether the item existed before, when saved
 * @param error null when saved
 * @param fields all of the item's, as a patch that {@linkplain Write#add adds} has left them; otherwise empty
 * @param replayed whether this is the outcome of an earlier write with the same {@linkplain Write#key key}, and nothing has changed
 */
public record Outcome(
        long version, boolean existed, @Nullable MeanderException error, Map<String, Object> fields, boolean replayed) {
    public Outcome(long version, boolean existed, @Nullable MeanderException error, Map<String, Object> fields) {
        this(version, existed, error, fields, error != null && error.isReplayed());
    }

    public Outcome(long version, boolean existed, @Nullable MeanderException error) {
        this(version, existed, error, Map.of());
    }

    public boolean saved() {
        return error == null;
    }
}

package dev.meander.client;

import org.jspecify.annotations.Nullable;

/**
 * What became of one write.
 *
 * @param version the version of the change, when saved
 * @param existed whether the item existed before, when saved
 * @param error null when saved
 */
public record Outcome(
        long version, boolean existed, @Nullable MeanderException error) {
    public boolean saved() {
        return error == null;
    }
}

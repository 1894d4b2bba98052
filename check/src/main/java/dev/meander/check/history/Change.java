package dev.meander.check.history;

import org.jspecify.annotations.Nullable;

/**
 * What a write asked for.
 *
 * @param item {@code layer/id}
 * @param place null for a delete
 * @param value empty, or unique to this write, so that a copy in an answer names the write that made it
 */
public record Change(String item, @Nullable Place place, String value, Condition condition, long ifVersion) {
    public enum Condition {
        NONE,
        ABSENT,
        PRESENT,
        VERSION
    }

    public Change emptied() {
        return new Change(item, place, "", condition, ifVersion);
    }

    public Change when(Condition wanted, long version) {
        return new Change(item, place, value, wanted, version);
    }
}

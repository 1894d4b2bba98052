package dev.meander.sim.check;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a write does beyond putting a place and a value.
 *
 * @param patch null unless it changes only part of its item
 * @param fields empty for one that a patch removes
 * @param ttlMillis 0 for none
 */
public record Details(@Nullable Patch patch, Map<String, Optional<Object>> fields, long ttlMillis, List<Clause> where) {
    public static final Details NONE = new Details(null, Map.of(), 0, List.of());

    /** A patch without a place keeps that too. */
    public record Patch(boolean keepsValue, boolean inserts) {}
}

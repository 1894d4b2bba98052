package dev.meander.sim.check;

import java.time.Duration;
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
public record Details(
        @Nullable Patch patch,
        Map<String, Optional<Object>> fields,
        long ttlMillis,
        List<Clause> where,
        Shaping shaping) {
    public Details(@Nullable Patch patch, Map<String, Optional<Object>> fields, long ttlMillis, List<Clause> where) {
        this(patch, fields, ttlMillis, where, Shaping.NONE);
    }

    public Details with(Shaping other) {
        return new Details(patch, fields, ttlMillis, where, other);
    }

    public static final Details NONE = new Details(null, Map.of(), 0, List.of());

    /** A time to live that no run uses up half of. */
    public static final long LASTING_MILLIS = Duration.ofDays(3650).toMillis();

    /** Whether an item with so much time left, where 0 is no deadline, may be gone before a run ends. */
    public static boolean isFleeting(long ttlMillis) {
        return ttlMillis > 0 && ttlMillis < LASTING_MILLIS / 2;
    }

    /** From the start of the call. */
    long leastLifeNanos() {
        return Duration.ofMillis(ttlMillis).toNanos();
    }

    /** A patch without a place keeps that too. */
    public record Patch(boolean keepsValue, boolean inserts) {}
}

package dev.meander.client.internal.read;

import dev.meander.protocol.Filter;
import org.jspecify.annotations.Nullable;

/** What a {@link dev.meander.client.Lookup} asks for, already checked but for its cursor. */
public record LookupSpec(
        String layer,
        Filter where,
        int limit,
        boolean values,
        @Nullable String after) {}

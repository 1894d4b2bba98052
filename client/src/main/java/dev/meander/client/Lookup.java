package dev.meander.client;

import dev.meander.client.internal.call.Checks;
import dev.meander.client.internal.read.LookupSpec;
import dev.meander.protocol.Filter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Which items of a layer to find by the value of a field, wherever they are. It uses the first of its {@code =} conditions whose field
 * has an {@linkplain AsyncClient#createIndex index}. Immutable. Every method throws {@link MeanderException} on bad input.
 */
public final class Lookup {
    private static final int DEFAULT_LIMIT = 1000;

    final LookupSpec spec;

    private Lookup(String layer, Filter where, int limit, boolean values, @Nullable String after) {
        this.spec = new LookupSpec(layer, where, limit, values, after);
    }

    public static Lookup in(String layer) {
        Checks.layer(layer);
        return new Lookup(layer, Filter.ALL, DEFAULT_LIMIT, true, null);
    }

    public String layer() {
        return spec.layer();
    }

    /** As {@link Search#where(String)}. */
    public Lookup where(String condition) {
        return where(Checks.valid(() -> spec.where().and(condition)));
    }

    /** As {@link Search#where(String, String, Object)}. */
    public Lookup where(String field, String operator, Object value) {
        return where(Checks.valid(() -> spec.where().and(field, operator, value)));
    }

    /** As {@link Search#filter}. */
    public Lookup filter(String expression, Object... values) {
        return where(Checks.valid(() -> spec.where().andCql(expression, Arrays.asList(values))));
    }

    private Lookup where(Filter where) {
        return new Lookup(spec.layer(), where, spec.limit(), spec.values(), spec.after());
    }

    /** The most items of a page: 1,000 without this call, and 10,000 at most. */
    public Lookup limit(int limit) {
        return new Lookup(spec.layer(), spec.where(), Checks.pageLimit(limit), spec.values(), spec.after());
    }

    /** Leaves values empty, and does not fetch them. */
    public Lookup withoutValues() {
        return new Lookup(spec.layer(), spec.where(), spec.limit(), false, spec.after());
    }

    /** Goes on from the {@code next} of the page before. Null is the start. */
    public Lookup after(@Nullable String cursor) {
        return new Lookup(spec.layer(), spec.where(), spec.limit(), spec.values(), cursor);
    }
}

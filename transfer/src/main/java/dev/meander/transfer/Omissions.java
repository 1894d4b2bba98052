package dev.meander.transfer;

import com.google.common.collect.Comparators;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;

/** What a part of a JSON file leaves out that could be items, gathered by path. */
final class Omissions {
    private static final int MAX_PATHS = 20;

    /** How much something looks like an item, from least to most. */
    enum Kind {
        /** One of a list of records, with nothing like an id or a position. */
        LISTED,
        /** One position under a name such as {@code center}. That is no item, unless it turns out to be one of many. */
        CENTER,
        NAMELESS,
        /** It has an id. */
        NAMED
    }

    /**
     * @param line of the first of them
     * @param path the narrowest that holds them all
     * @param why the first is no item
     */
    record Omission(long line, String path, long count, Kind kind, String why) {
        Omission plus(Omission other) {
            return new Omission(line, path, count + other.count, Comparators.max(kind, other.kind), why);
        }
    }

    private final Map<String, Omission> byPath = new LinkedHashMap<>();
    private String lastPath = "";

    /** Past the limit they are only counted, under the last path. */
    void add(Omission omission) {
        if (byPath.size() < MAX_PATHS || byPath.containsKey(omission.path)) {
            lastPath = omission.path;
        }
        byPath.merge(lastPath, omission, Omission::plus);
    }

    void addAll(Omissions others) {
        others.all().forEach(this::add);
    }

    /** Puts all under one path, which holds nothing else of use, and of this kind unless one has an id. */
    void gather(String path, Kind kind) {
        all().stream().reduce(Omission::plus).ifPresent(sum -> {
            clear();
            add(new Omission(sum.line, path, sum.count, sum.kind == Kind.NAMED ? sum.kind : kind, sum.why));
        });
    }

    long count(Kind kind) {
        return all().stream()
                .filter(some -> some.kind == kind)
                .mapToLong(Omission::count)
                .sum();
    }

    Collection<Omission> all() {
        return byPath.values();
    }

    long count() {
        return all().stream().mapToLong(Omission::count).sum();
    }

    void clear() {
        byPath.clear();
    }
}

package dev.meander.transfer;

import static dev.meander.transfer.Overrides.join;
import static dev.meander.transfer.Overrides.option;

import com.google.common.base.Splitter;
import dev.meander.transfer.Omissions.Kind;
import dev.meander.transfer.Omissions.Omission;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Finds the items in JSON values. A list with an element that has a position is a list of items, at any depth, and each
 * of its elements is a row. All else is left out, and is reported as bad if it could be an item: if it may have a
 * position, or is one of a list of records that is not known to be about the reply. Paths are as {@link Overrides} defines them.
 */
final class ItemFinder implements JsonReader.Items {
    /** The paths of lists of items, even if none has a position. */
    private static final Set<String> LISTS = Set.of("features", "items");

    /** The names under which a reply says where it was asked about. One position there, without an id, is no item. */
    private static final Set<String> ABOUT = Set.of(
            "center",
            "centre",
            "centroid",
            "location",
            "position",
            "point",
            "origin",
            "near",
            "query",
            "request",
            "search",
            "params",
            "parameters",
            "geocoding",
            "meta",
            "metadata");

    /** The plain names of what describes a reply. A list within one is reported only for its ids or positions. */
    private static final Set<String> DESCRIPTIONS = Set.of(
            "meta",
            "metadata",
            "links",
            "paging",
            "pagination",
            "facets",
            "facetgroups",
            "aggregations",
            "sort",
            "filters",
            "params",
            "parameters",
            "warnings",
            "licenses",
            "attributions");

    private static final int MAX_CORNERS = 5;
    private static final int MAX_REMEMBERED = 10_000;

    /** Of a member that is kept while its object is streamed. */
    private static final int MAX_KEPT_SIZE = 2000;

    private final Rows rows;
    private final Overrides overrides;
    private final Likeness likeness;
    private final JsonRows items;

    /** The paths of the lists of items so far. */
    private final NavigableSet<String> taken = new TreeSet<>();

    /** By path, the line of the first object without a position that is an element, or has an id. */
    private final Map<String, Long> passedOver = new LinkedHashMap<>();

    /** How many lists of items have been met. */
    private long lists;

    /** How many values {@code --skip} has passed over. */
    private long skips;

    ItemFinder(Rows rows) {
        this.rows = rows;
        overrides = rows.options.overrides();
        likeness = new Likeness(rows.chosen);
        items = new JsonRows(rows, likeness);
    }

    @Override
    public void read(JsonValue value) {
        if (value.isArray() && value.children().stream().allMatch(element -> !element.isScalar() && !isItem(element))) {
            value.forEach(this::readItemOrWrapper);
        } else if (value.isArray()) {
            value.forEach(element -> readElement(element, "", value, new Omissions()));
        } else {
            readItemOrWrapper(value);
        }
    }

    @Override
    public void finish() {
        Set<String> names = taken.stream().map(ItemFinder::lastName).collect(Collectors.toSet());
        passedOver.forEach((path, line) -> {
            if (names.contains(lastName(path))) {
                rows.reject(line, Columns.quote(path) + " has no position here, though lists of that name have items");
            }
        });
    }

    private static String lastName(String path) {
        return path.substring(path.lastIndexOf('.') + 1);
    }

    private void readItemOrWrapper(JsonValue value) {
        JsonRecord record = new JsonRecord(value);
        boolean row = rows.geometry != null
                || (value.isWhole()
                        && (items.isKnownShape(record) || record.values.stream().allMatch(JsonValue::isScalar)));
        // A position alone is not enough, since a reply may repeat the one that it was asked about.
        if (!row && !record.isFeature && !(likeness.hasId(record) && likeness.hasPosition(record))) {
            long before = lists;
            Omissions omitted = new Omissions();
            items.checkCrs(value, "");
            search(value, "", false, omitted);
            if (lists != before
                    || (omitted.count() > omitted.count(Kind.CENTER) + omitted.count(Kind.LISTED)
                            && !likeness.mayHavePosition(record))) {
                report(omitted);
                return;
            }
        }
        items.accept(value, record, "", value);
    }

    /** Reads the lists of items in the value, and adds what else could be an item to the omissions. */
    private void search(JsonValue value, String path, boolean listed, Omissions into) {
        if (overrides.skips(path)) {
            skips++;
            return;
        }
        if (path.equals("data." + GbfsZones.GLOBAL_RULES)) {
            rows.note("rules", path, () -> "the " + GbfsZones.GLOBAL_RULES + " belong to no zone, and are left out");
            return;
        }
        long before = lists;
        long skipsBefore = skips;
        long records = listed && value.isObject() ? 0 : records(value);
        Omissions omitted = new Omissions();
        if (value.isScalar()) {
            if (Position.isSpelled(value.text())) {
                omitted.add(new Omission(value.line, path, 1, Kind.NAMELESS, "it has no id"));
            } else if (new InnerItems(likeness, overrides, Double.NaN, Double.NaN)
                    .find(value.parsed(), path, false)
                    .isPresent()) {
                omitted.add(new Omission(value.line, path, 1, Kind.NAMED, "it is JSON inside a text"));
            }
        } else if (value.isObject() && !listed && taken.contains(path) && isItem(value)) {
            // Converters from XML write a list of one as its element.
            lists++;
            items.accept(value, new JsonRecord(value), path, value);
        } else if (value.isObject()) {
            searchObject(value, path, listed, omitted);
        } else {
            searchArray(value, path, omitted);
        }
        if (lists != before) {
            report(omitted);
        } else if (records > 0
                && omitted.count() == omitted.count(Kind.LISTED)
                && skips == skipsBefore
                && !holdsItems(path)
                && !isDescription(path)) {
            into.add(new Omission(value.line, path, records, Kind.LISTED, "no id or position is found there"));
        } else if (omitted.count() > 0) {
            String name = omitted.count(Kind.NAMED) > 0 ? "" : Columns.plain(value.name);
            if (Likeness.BOUNDS.contains(name) && omitted.count() <= MAX_CORNERS) {
                return;
            } else if (ABOUT.contains(name) && omitted.count() == 1) {
                omitted.gather(path, Kind.CENTER);
            } else if (omitted.count(Kind.CENTER) > (listed ? 0 : 1)) {
                omitted.gather(path, Kind.NAMELESS);
            }
            into.addAll(omitted);
        }
    }

    /** How many records it lists, as far as it is in memory. An object lists them under keys, if all have the same members. */
    private static long records(JsonValue value) {
        List<JsonValue> records = value.children().stream()
                .filter(child -> !child.unwrapped().children().isEmpty())
                .toList();
        boolean keyed = value.isObject()
                && records.size() > 1
                && records.size() == value.children().size()
                && records.stream().allMatch(JsonValue::isObject)
                && records.stream()
                                .map(record -> new JsonRecord(record).names)
                                .distinct()
                                .count()
                        == 1;
        return value.isArray() || keyed ? records.size() : 0;
    }

    private static boolean isDescription(String path) {
        return Splitter.on('.')
                .splitToStream(path)
                .anyMatch(name -> Likeness.SCHEMAS.contains(name)
                        || Likeness.BOUNDS.contains(Columns.plain(name))
                        || DESCRIPTIONS.contains(Columns.plain(name)));
    }

    private void searchObject(JsonValue object, String path, boolean listed, Omissions omitted) {
        long before = lists;
        List<JsonValue> kept = new ArrayList<>();
        object.forEach(member -> {
            if (!object.isWhole() || listed) {
                items.checkCrs(member, join(path, member.name));
            }
            search(member, join(path, member.name), false, omitted);
            if (object.isWhole() || (kept.size() < JsonRecord.MAX_MEMBERS && member.size() < MAX_KEPT_SIZE)) {
                kept.add(member);
            }
        });
        JsonRecord record = new JsonRecord(kept, false);
        boolean named = likeness.mayHaveId(record);
        if (lists != before) {
            if (likeness.hasId(record) && likeness.hasCoordinates(record)) {
                rows.reject(
                        object.line,
                        Columns.quote(path) + " has an id and a position, and also holds items. "
                                + option("--items", String.valueOf(taken.ceiling(path.isEmpty() ? "" : path + ".")))
                                + " reads only those");
            }
        } else if (likeness.mayHavePosition(record)
                || ((named || (listed && Likeness.mayBeProjected(object)))
                        && isOneOfMany(object, record, listed, path))) {
            omitted.clear();
            omitted.add(new Omission(object.line, path, 1, named ? Kind.NAMED : Kind.NAMELESS, items.whyNot(record)));
        } else if (omitted.all().stream()
                        .filter(inner -> inner.count() == 1
                                && inner.kind() != Kind.LISTED
                                && inner.path().indexOf('.', path.length() + 1) < 0)
                        .count()
                > 1) {
            // Its members are things under their ids.
            omitted.gather(path, Kind.NAMELESS);
        } else if ((named || listed) && omitted.count() == 0 && passedOver.size() < MAX_REMEMBERED) {
            passedOver.putIfAbsent(path, object.line);
        }
    }

    /** Whether an object with an id is a member that has its id for a name, or an element. */
    private boolean isOneOfMany(JsonValue object, JsonRecord record, boolean listed, String path) {
        if (!listed) {
            return record.values.stream()
                    .anyMatch(member -> member.isScalar()
                            && !object.name.isEmpty()
                            && member.text().equals(object.name));
        }
        // Unless it is a group, whose list is empty where an earlier one's was not.
        return !Likeness.SCHEMAS.contains(lastName(path))
                && record.values.stream().noneMatch(member -> holdsItems(join(path, member.name)));
    }

    private void searchArray(JsonValue array, String path, Omissions omitted) {
        long before = lists;
        JsonRecord start = new JsonRecord(array);
        boolean[] ofItems = {
            LISTS.contains(path)
                    || (array.isWhole() && array.children().isEmpty() && GbfsZones.isFeed(path))
                    || taken.contains(path)
                    || (!Likeness.BOUNDS.contains(Columns.plain(array.name))
                            && array.children().stream().anyMatch(this::isItem))
        };
        if (ofItems[0]) {
            take(path);
        }
        // A group is known for one only once a sibling's list has had items.
        Omissions emptyGroups = new Omissions();
        array.forEach(element -> {
            if (!ofItems[0] && !array.isWhole() && isItem(element)) {
                ofItems[0] = true;
                take(path);
                if (lists != before + 1) {
                    rows.reject(
                            element.line,
                            "the earlier elements of " + Columns.quote(path) + " hold items, and this"
                                    + " one is an item; choose which to read with --items");
                }
                omitted.addAll(emptyGroups);
            }
            if (ofItems[0]) {
                readElement(element, path, array, omitted);
            } else {
                search(element, path, true, mayBeEmptyGroup(element) ? emptyGroups : omitted);
            }
        });
        if (lists == before) {
            omitted.addAll(emptyGroups);
            if (omitted.count() == 0
                    && (likeness.mayHavePosition(start)
                            || (array.isList()
                                    && array.children().stream()
                                            .anyMatch(row -> row.isArray() && Likeness.mayBeProjected(row))
                                    && !Likeness.BOUNDS.contains(Columns.plain(array.name))))) {
                omitted.add(new Omission(array.line, path, 1, Kind.NAMELESS, items.whyNot(start)));
            }
        }
    }

    private boolean mayBeEmptyGroup(JsonValue element) {
        return element.isObject()
                && element.children().stream()
                        .allMatch(member -> member.children().isEmpty())
                && element.children().stream().anyMatch(member -> member.isArray() || member.isNull())
                && !likeness.mayHavePosition(new JsonRecord(element));
    }

    private void take(String path) {
        lists++;
        if (!path.isEmpty() && taken.size() < MAX_REMEMBERED && taken.add(path) && !LISTS.contains(path)) {
            rows.note("lists", path, () -> "items are taken from the list " + Columns.quote(path));
        }
    }

    /** Of a list of items. */
    private void readElement(JsonValue element, String path, JsonValue list, Omissions omitted) {
        JsonValue type = element.get("type");
        if ((type != null && type.text().equals("FeatureCollection")) || element.isList()) {
            search(element, path, true, omitted);
        } else {
            items.accept(element, new JsonRecord(element), path, list);
        }
    }

    private boolean isItem(JsonValue value) {
        return value.isObject() && likeness.hasPosition(new JsonRecord(value));
    }

    private boolean holdsItems(String path) {
        return taken.contains(path) || String.valueOf(taken.ceiling(path + ".")).startsWith(path + ".");
    }

    private void report(Omissions omitted) {
        for (Omission omission : omitted.all()) {
            String path = omission.path();
            if (omission.kind() == Kind.CENTER) {
                rows.note("center", path, () -> "the position at " + Columns.quote(path) + " is taken for no item");
                continue;
            }
            rows.reject(
                    omission.line(),
                    omission.count(),
                    (path.isEmpty() ? "this" : Columns.quote(path))
                            + (omission.count() == 1 ? " may be an item" : " may hold " + omission.count() + " items")
                            + ", but " + omission.why()
                            + (path.isEmpty() && omission.count() == 1
                                    ? ""
                                    : ". " + option("--items", path) + " reads only that")
                            + (path.isEmpty() || holdsItems(path)
                                    ? ""
                                    : ", and " + option("--skip", path) + " leaves it out"));
        }
    }
}

package dev.meander.transfer;

import com.google.common.base.Splitter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Makes rows of the JSON values that are meant as items, each of which may have other columns than the last. */
final class JsonRows {
    private static final int MAX_SHAPES = 1000;

    private final Rows rows;
    private final Likeness likeness;
    private final Overrides overrides;
    private final ListedIds ids;
    private final GbfsZones zones;

    private final Map<List<String>, Columns> plainShapes = new HashMap<>();
    private final Map<List<String>, Columns> featureShapes = new HashMap<>();

    JsonRows(Rows rows, Likeness likeness) {
        this.rows = rows;
        this.likeness = likeness;
        overrides = rows.options.overrides();
        zones = new GbfsZones(rows);
        ids = new ListedIds(!overrides.items().isEmpty());
    }

    /** Whether an earlier row had the same columns, with an id and a position among them. */
    boolean isKnownShape(JsonRecord record) {
        return shapes(record).containsKey(record.names);
    }

    /** Of what is around the items, as far as it is in memory, so that a short list is not saved before its crs is seen. */
    void checkCrs(JsonValue value, String path) {
        if (!overrides.skips(path) && Splitter.on('.').splitToStream(path).noneMatch(Likeness.SCHEMAS::contains)) {
            rows.checkCrs(value.line, path, value);
            if (value.isObject()) {
                value.children().forEach(member -> checkCrs(member, Overrides.join(path, member.name)));
            }
        }
    }

    /** Why what is outside the lists of items is not read. */
    String whyNot(JsonRecord record) {
        if (!Columns.find(Field.ID, record.names, rows.chosen).isEmpty()
                && Columns.score(record.names, rows.chosen) == 3) {
            return likeness.hasPosition(record) ? "it is in no list" : "its position is empty";
        }
        return likeness.hasPosition(record) && !likeness.hasId(record)
                ? "it has no id, unless its key is one"
                : "its id or its position is under none of the usual names, which --id-column, --lat-column and"
                        + " --lon-column replace";
    }

    /** A member without an id has its name for one. */
    void acceptKeyed(JsonValue value, String path, Object list) {
        JsonRecord record = new JsonRecord(value);
        if (!value.name.isEmpty()
                && Columns.find(Field.ID, record.names, Map.of()).isEmpty()) {
            record.put("id", JsonValue.ofText(value.name));
        }
        accept(value, record, path, list);
    }

    /** @param list the same object for all the rows of one list */
    void accept(JsonValue value, JsonRecord given, String path, Object list) {
        JsonRecord record;
        Columns columns;
        try {
            record = GbfsZones.isList(path) ? zones.complete(value, given) : given;
            columns = columnsOf(value, record, path);
        } catch (BadFileException stop) {
            throw stop;
        } catch (IllegalArgumentException e) {
            value.skipRest();
            rows.reject(value.line, String.valueOf(e.getMessage()));
            return;
        }
        Row row = rows.toRow(value.line, columns, record, false);
        if (row != null) {
            if ((!path.isEmpty() || !value.equals(list)) && overrides.items().size() != 1) {
                ids.add(list, path, row);
            }
            rows.save(row);
        }
    }

    private Columns columnsOf(JsonValue value, JsonRecord record, String path) {
        if (value.isScalar()) {
            throw new IllegalArgumentException("an item must be a JSON object");
        } else if (!value.isWhole() || record.overfull) {
            throw new IllegalArgumentException("this is too large for an item"
                    + (record.values.isEmpty() || value.isWhole()
                            ? ", with over " + JsonRecord.MAX_MEMBERS + " members"
                            : "; if it holds the items, give "
                                    + Overrides.option(
                                            "--items", Overrides.join(path, record.path(record.size() - 1)))));
        }
        Columns columns = shapes(record).get(record.names);
        if (columns == null) {
            try {
                columns = rows.columns(record.names, record.hasGeometry);
            } catch (BadFileException e) {
                for (int column = 0; column < record.size(); column++) {
                    refuseInnerItems(record, column, path, false, Double.NaN, Double.NaN);
                }
                throw new IllegalArgumentException(
                        e.getMessage()
                                + (path.isEmpty() || !overrides.items().isEmpty()
                                        ? ""
                                        : ", or leave out its list with " + Overrides.option("--skip", path)),
                        e);
            }
            if (shapes(record).size() < MAX_SHAPES) {
                shapes(record).put(columns.names, columns);
            }
        }
        JsonValue id = columns.value(Field.ID, record);
        if (id != null && !id.unwrapped().isScalar()) {
            throw new IllegalArgumentException(
                    "the id is an object or an array; choose a part of it, as in --id-column "
                            + Columns.quote(columns.name(Field.ID) + ".name"));
        }
        for (int column : columns.rest) {
            if (!record.values.get(column).isScalar()) {
                Position position = columns.position(record);
                refuseInnerItems(
                        record,
                        column,
                        path,
                        columns.isPartlyRead(column),
                        Coordinate.parse(Field.LAT, position.lat()),
                        Coordinate.parse(Field.LON, position.lon()));
            }
        }
        return columns;
    }

    private void refuseInnerItems(
            JsonRecord record, int column, String path, boolean partlyRead, double lat, double lon) {
        if (overrides.items().isEmpty()) {
            Optional<String> inner = new InnerItems(likeness, overrides, lat, lon)
                    .find(record.values.get(column), Overrides.join(path, record.path(column)), partlyRead);
            if (inner.isPresent()) {
                throw new IllegalArgumentException("inside this item, " + Columns.quote(inner.get())
                        + " may hold other items. " + Overrides.option("--items", inner.get())
                        + " reads only those, and " + Overrides.option("--skip", inner.get()) + " passes over them");
            }
        }
    }

    private Map<List<String>, Columns> shapes(JsonRecord record) {
        return record.hasGeometry ? featureShapes : plainShapes;
    }
}

package dev.meander.transfer;

import static dev.meander.transfer.Overrides.join;

import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;

/** Reads the JSON at the paths of {@code --items}, and nothing else. */
final class ChosenItems implements JsonReader.Items {
    private final Overrides overrides;
    private final Likeness likeness;
    private final JsonRows items;
    private final Set<String> unmet;

    ChosenItems(Rows rows) {
        overrides = rows.options.overrides();
        likeness = new Likeness(rows.chosen);
        items = new JsonRows(rows, likeness);
        unmet = new LinkedHashSet<>(overrides.items());
    }

    @Override
    public void read(JsonValue value) {
        read(value, "");
    }

    @Override
    public void finish() {
        for (String path : unmet) {
            throw new BadFileException("there is nothing at " + Overrides.option("--items", path));
        }
    }

    private void read(JsonValue value, String path) {
        if (overrides.skips(path)) {
            return;
        }
        Optional<String> chosen = overrides.items().stream()
                .filter(pattern -> Overrides.matches(pattern, path))
                .findFirst();
        if (chosen.isPresent()) {
            unmet.remove(chosen.get());
            readAllOf(value, path, chosen.get());
        } else {
            items.checkCrs(value, path);
            value.forEach(child -> read(child, join(path, child.name)));
        }
    }

    /** An object is one item, or else holds items under their ids. */
    private void readAllOf(JsonValue value, String path, String list) {
        JsonRecord record = new JsonRecord(value);
        if (value.isArray()
                ? !value.isList() && !value.children().getFirst().isNull()
                : likeness.hasPosition(record) || likeness.hasId(record)) {
            items.acceptKeyed(value, path, list);
        } else if (value.isScalar() && !value.isNull()) {
            items.accept(value, record, path, list);
        } else {
            value.forEach(child -> {
                if (child.isList()) {
                    readAllOf(child, join(path, child.name), list);
                } else if (!overrides.skips(join(path, child.name))) {
                    items.acceptKeyed(child, join(path, child.name), list);
                }
            });
        }
    }
}

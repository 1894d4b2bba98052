package dev.meander.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** All that reading a file gave. */
final class Reading implements Report {
    final List<Row> rows = new ArrayList<>();
    final List<String> bad = new ArrayList<>();
    final List<String> notes = new ArrayList<>();

    static Reading of(String name, String text) {
        return of(name, text.getBytes(UTF_8), ReadOptions.DEFAULTS);
    }

    /** In the text, {@code `} is a double quote. The options are the command's, each with its value after {@code =}. */
    static Reading with(String name, String text, String... options) {
        return with(name, text.replace('`', '"').getBytes(UTF_8), options);
    }

    static Reading with(String name, byte[] bytes, String... options) {
        ListMultimap<String, String> given = ArrayListMultimap.create();
        for (String option : options) {
            String[] parts = option.split("=", 2);
            given.put(parts[0], parts[parts.length - 1]);
        }
        Map<Field, String> columns = new EnumMap<>(Field.class);
        for (Field field : Field.values()) {
            given.removeAll(field.flag()).forEach(column -> columns.put(field, column));
        }
        ReadOptions parsed = new ReadOptions(
                null,
                UTF_8,
                null,
                columns,
                !given.removeAll("--rest-as-value").isEmpty(),
                false,
                given.removeAll("--field-column"),
                new Overrides(
                        given.removeAll("--items"),
                        given.removeAll("--skip"),
                        !given.removeAll("--assume-wgs84").isEmpty(),
                        given.removeAll("--side-column"),
                        !given.removeAll("--south-positive").isEmpty(),
                        !given.removeAll("--west-positive").isEmpty(),
                        !given.removeAll("--short-rows").isEmpty(),
                        String.join("", given.removeAll("--decimal-mark")),
                        given.removeAll("--text-column"),
                        String.join("", given.removeAll("--counterclockwise"))));
        assertThat(given.keySet()).as("unknown options").isEmpty();
        return of(name, bytes, parsed);
    }

    /** Each use of the option that a message advises, as {@link #with} takes it. */
    static String[] advised(String option, String message) {
        String[] found = Pattern.compile(option + " \"([^\"]*)\"")
                .matcher(message)
                .results()
                .map(result -> option + "=" + result.group(1))
                .toArray(String[]::new);
        assertThat(found).as("%s in: %s", option, message).isNotEmpty();
        return found;
    }

    /** The ids, of a reading without a bad row. */
    List<String> cleanIds() {
        assertThat(bad).isEmpty();
        return rows.stream().map(Row::id).toList();
    }

    static Reading of(String name, byte[] bytes, ReadOptions options) {
        Reading reading = new Reading();
        try {
            ItemReader.read(name, new ByteArrayInputStream(bytes), options, reading, reading.rows::add);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return reading;
    }

    List<String> items() {
        return rows.stream()
                .map(row -> row.layer() + "/" + row.id() + " " + row.lat() + " " + row.lon() + " "
                        + new String(row.value(), UTF_8))
                .toList();
    }

    @Override
    public void badRows(long line, long count, String why) {
        bad.addAll(Collections.nCopies((int) count, line + ": " + why));
    }

    @Override
    public void note(String text) {
        notes.add(text);
    }
}

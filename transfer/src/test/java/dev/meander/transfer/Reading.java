package dev.meander.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** All that reading a file gave. */
final class Reading implements Report {
    final List<Row> rows = new ArrayList<>();
    final List<String> bad = new ArrayList<>();
    final List<String> notes = new ArrayList<>();

    static Reading of(String name, String text) {
        return of(name, text.getBytes(UTF_8), ReadOptions.DEFAULTS);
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
    public void badRow(long line, String why) {
        bad.add(line + ": " + why);
    }

    @Override
    public void note(String text) {
        notes.add(text);
    }
}

package dev.meander.check.history;

import dev.meander.check.history.Event.Copy;
import dev.meander.check.history.Event.Expectation;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** Writes the record as JSON Lines, from any thread, and reads it back. */
public final class Recorder implements AutoCloseable {
    /** Records of earlier versions lack some fields. */
    private static final JsonMapper JSON = JsonMapper.builder()
            .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .build();

    private final long origin = System.nanoTime();
    private final BufferedWriter out;
    private final Map<Copy, Integer> numbers = new ConcurrentHashMap<>();
    private final AtomicInteger nextNumber = new AtomicInteger();

    public Recorder(Path file) throws IOException {
        out = Files.newBufferedWriter(file);
    }

    public static List<Event> read(Path file) throws IOException {
        try (Stream<String> lines = Files.lines(file)) {
            return lines.map(line -> JSON.readValue(line, Event.class)).toList();
        } catch (JacksonException e) {
            throw new IllegalArgumentException(
                    file + " is not a whole record of a check: " + e.getOriginalMessage(), e);
        }
    }

    public long now() {
        return System.nanoTime() - origin;
    }

    public void add(Event event) {
        String line = JSON.writeValueAsString(event) + "\n";
        try {
            out.write(line);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public boolean expect(Promise promise, String what, boolean met, String detail) {
        add(new Expectation(promise, what, met, detail, now()));
        return met;
    }

    /** Takes a copy numbered 0, records it if it is new, and gives its number. */
    public int number(Copy copy) {
        return numbers.computeIfAbsent(copy, _ -> {
            int number = nextNumber.getAndIncrement();
            add(copy.numbered(number));
            return number;
        });
    }

    @Override
    public void close() throws IOException {
        out.close();
    }
}

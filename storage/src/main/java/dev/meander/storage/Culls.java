package dev.meander.storage;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Deletions of many rows at once. A <em>cull</em> deletes the rows of a span whose names start with a prefix. No prefix
 * may start another, which holds for layers, since each begins with its length.
 *
 * <p>Stored, big-endian, per cull: {@link #MARK}, the span's start (16 bytes) and end (16), the prefix's length (2), the prefix.
 */
final class Culls {
    /** No key starts with this byte. */
    static final byte MARK = -1;

    private final NavigableMap<byte[], SpanSet> byPrefix = new TreeMap<>(Arrays::compareUnsigned);

    static Culls decode(ByteBuffer bytes) {
        Culls culls = new Culls();
        while (bytes.hasRemaining() && bytes.get() == MARK) {
            Span span = new Span(new Key(bytes.getLong(), bytes.getLong()), new Key(bytes.getLong(), bytes.getLong()));
            byte[] prefix = new byte[bytes.getChar()];
            bytes.get(prefix);
            culls.add(span, prefix);
        }
        return culls;
    }

    byte[] encode() {
        ByteArrayDataOutput out = ByteStreams.newDataOutput();
        byPrefix.forEach((prefix, spans) -> spans.spans().forEach(span -> {
            out.write(MARK);
            for (Key key : List.of(span.start(), span.end())) {
                out.writeLong(key.cell());
                out.writeLong(key.hash());
            }
            out.writeChar(prefix.length);
            out.write(prefix);
        }));
        return out.toByteArray();
    }

    void add(Span span, byte[] prefix) {
        byPrefix.computeIfAbsent(prefix, _ -> new SpanSet()).add(span);
    }

    /** These and the other's, with neither changed. */
    Culls with(Culls other) {
        if (other.isEmpty()) {
            return this;
        }
        Culls both = new Culls();
        for (Culls each : List.of(this, other)) {
            each.byPrefix.forEach((prefix, spans) -> spans.spans().forEach(span -> both.add(span, prefix)));
        }
        return both;
    }

    boolean isEmpty() {
        return byPrefix.isEmpty();
    }

    boolean covers(PackedRow row) {
        if (isEmpty()) {
            return false;
        }
        byte[] name = row.name();
        Map.Entry<byte[], SpanSet> cull = byPrefix.floorEntry(name);
        return cull != null
                && Changes.startsWith(name, cull.getKey())
                && cull.getValue().contains(row.key());
    }

    boolean lieWithin(SpanSet keys) {
        return byPrefix.values().stream()
                .flatMap(spans -> spans.spans().stream())
                .allMatch(keys::covers);
    }
}

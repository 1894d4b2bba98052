package dev.meander.transfer.backup;

import com.google.common.collect.Comparators;
import com.google.common.hash.Hashing;
import dev.meander.client.Item;
import dev.meander.client.Write;
import dev.meander.protocol.RequestLimits;
import dev.meander.transfer.Definitions;
import dev.meander.transfer.Row;
import dev.meander.transfer.Sample;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** What a restore loads: items in parts, each of which has the names that hash into one slice. */
public interface Source {
    /** The same wherever and whenever it has the same items in the same parts, and for no other. */
    String id();

    /** The time whose state it is, if it is of one. */
    default Optional<Instant> time() {
        return Optional.empty();
    }

    int parts();

    /** A restore builds these indexes, and protects these layers. */
    default Definitions definitions() {
        return Definitions.NONE;
    }

    /** How many of its items never expire, if it knows that without reading them. Otherwise 0. */
    default long lasting() {
        return 0;
    }

    /**
     * Before any part is read. Only the wanted ones will be, until it is prepared again.
     *
     * @throws IllegalArgumentException if it is damaged
     */
    default void prepare(IntPredicate wanted) throws IOException {}

    /** From any thread. */
    void read(int part, Consumer<Row> sink) throws IOException;

    /** Names are hashed into parts, so the first is a uniform sample. Every machine draws the same. */
    default Sample sample() throws IOException {
        LongAdder rows = new LongAdder();
        read(0, _ -> rows.increment());
        long items = rows.sum() * parts();
        // A part may have any size. Its rows are picked by name, since their order depends on the heap.
        long stride = Math.max(1, rows.sum() / Sample.sizeFor(items));
        List<Sample.Entry> entries = new ArrayList<>();
        read(0, row -> {
            if (Hashing.murmur3_32_fixed()
                                    .hashUnencodedChars(row.layer() + row.id())
                                    .padToLong()
                            % stride
                    == 0) {
                entries.add(Sample.Entry.of(row));
            }
        });
        return new Sample(entries, items);
    }

    /** The row that puts the item into this layer. */
    static Row row(long line, String layer, Item item) {
        // The server that read an item may have had an earlier time than the one that wrote it.
        Duration ttl = item.timeLeft() == null ? null : Comparators.min(item.timeLeft(), RequestLimits.MAX_TTL);
        Write write = Write.put(layer, item.id(), item.lat(), item.lon(), item.value());
        write = item.fields().isEmpty() ? write : write.fields(item.fields());
        write = item.geometry() == null ? write : write.geometry(item.geometry());
        return new Row(
                line,
                layer,
                item.id(),
                item.lat(),
                item.lon(),
                item.value(),
                item.fields(),
                ttl,
                item.geometry(),
                ttl == null ? write : write.ttl(ttl));
    }
}

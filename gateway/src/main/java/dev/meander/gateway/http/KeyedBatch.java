package dev.meander.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import dev.meander.client.ItemKey;
import dev.meander.client.Outcome;
import dev.meander.client.Write;
import dev.meander.gateway.json.WriteFields;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The writes to send for a batch, with the keys that they get from its {@code Idempotency-Key} and their positions.
 *
 * <p>The problem: another batch under the same header, such as the first one's failed writes, has an add at another position, and so
 * under a new key. So a <em>guard</em> goes before each add: a write of its item whose condition never holds. Its key goes by how many
 * adds of the item came before, and its request by the position. For an add that has moved, the guard is another request under its key,
 * and the client sends no keyed write of an item after one that has failed so.
 */
final class KeyedBatch {
    final List<Write> writes = new ArrayList<>();

    /** For each entry, its place among the writes, or -1 if it is no write. */
    private final int[] places;

    private final List<WriteFields.Entry> entries;

    KeyedBatch(List<WriteFields.Entry> entries, @Nullable String key) {
        this.entries = entries;
        this.places = new int[entries.size()];
        String prefix = key == null ? null : Hashing.sha256().hashString(key, UTF_8) + "/";
        Multiset<ItemKey> adds = HashMultiset.create();
        for (int position = 0; position < places.length; position++) {
            Write write = entries.get(position).write();
            if (write != null && prefix != null && !write.hasKey()) {
                if (write.adds()) {
                    writes.add(Write.delete(write.layer(), write.id())
                            .ifVersion(Long.MAX_VALUE - position)
                            .key(prefix + "add/" + adds.add(ItemKey.of(write.layer(), write.id()), 1)));
                }
                write = write.key(prefix + position);
            }
            places[position] = write == null ? -1 : writes.size();
            if (write != null) {
                writes.add(write);
            }
        }
    }

    /** One for each entry, from one for each write. */
    List<Outcome> outcomes(List<Outcome> ofWrites) {
        return IntStream.range(0, places.length)
                .mapToObj(i ->
                        places[i] < 0 ? new Outcome(0, false, entries.get(i).error()) : ofWrites.get(places[i]))
                .toList();
    }
}

package dev.meander.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.internal.rows.Chunk;
import dev.meander.client.internal.rows.HashPage;
import dev.meander.client.internal.rows.SeenNames;
import dev.meander.protocol.ItemName;
import dev.meander.wire.WireItem;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class SeenNamesTest {
    @Test
    void namesOfEveryLengthAndKindAreToldApartAsASetWouldTellThem() {
        SplittableRandom random = new SplittableRandom(1);
        SeenNames seen = new SeenNames(random.nextLong(), random.nextLong(), 1, new HashPage.Pool());
        Set<ItemName> expected = new HashSet<>();

        for (int i = 0; i < 100_000; i++) {
            ItemName name = FakeStore.name(random.nextBoolean() ? "a" : "b", similarId(random));
            boolean known = !expected.add(name);

            assertThat(seen.contains(name)).as("%s", name).isEqualTo(known);
            assertThat(FakeStore.addAll(seen, Chunk.of(name, WireItem.getDefaultInstance(), false, false)))
                    .hasSize(known ? 1 : 0);
        }
    }

    /** Many differ only in one byte, in their length, or in the case of a UUID. */
    private static String similarId(SplittableRandom random) {
        if (random.nextBoolean()) {
            char[] id = new char[random.nextInt(1, 20)];
            id[random.nextInt(id.length)] = (char) random.nextInt(128);
            return new String(id);
        }
        String uuid = new UUID(1L << random.nextInt(64), 1L << random.nextInt(64) | 0xA).toString();
        return "x".repeat(random.nextInt(2)) + (random.nextBoolean() ? uuid : uuid.toUpperCase(Locale.ROOT));
    }
}

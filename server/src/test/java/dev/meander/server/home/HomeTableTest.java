package dev.meander.server.home;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.protocol.ItemName;
import dev.meander.server.home.HomeRow.Receipt;
import dev.meander.storage.Changes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HomeTableTest {
    private static final long START = Key.FIRST_HOME.cell();
    private static final long END = Key.CONTROL.cell();

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void agreesWithAMapThroughGrowthSplitsAndSweeps(int seed) {
        Random random = new Random(seed);
        long start = START;
        long end = END;
        HomeTable table = new HomeTable(start, end);
        if (seed % 2 == 0) {
            table.presize(5000);
        }
        Map<ItemName, HomeRow> model = new HashMap<>();
        long version = 0;
        for (int round = 0; round < 4; round++) {
            for (int i = 0; i < 30_000; i++) {
                ItemName name = ItemName.of("l".getBytes(UTF_8), ("id" + random.nextInt(40_000)).getBytes(UTF_8));
                long key = name.homeKey().cell();
                if (key >= start && key < end) {
                    long cell = random.nextInt(5) == 0 ? HomeRow.NOWHERE : random.nextInt(1000);
                    HomeRow row =
                            new HomeRow(cell, ++version, List.of(new Receipt(7, version - 1, version, true, false)));
                    table.put(key, name.bytes(), row.encode());
                    model.put(name, row);
                }
            }
            long forgotten = version - 1000;
            for (long key = start; key < end; ) {
                key = table.sweep(key, forgotten, new Changes());
            }
            model.values().removeIf(row -> !row.exists() && row.version() <= forgotten);
            model.replaceAll((name, row) -> new HomeRow(row.cell(), row.version(), row.liveReceipts(forgotten, null)));

            long cut = start + (end - start) / 4 + random.nextLong((end - start) / 2);
            HomeTable right = table.splitOff(cut);
            boolean keepRight = random.nextBoolean();
            table = keepRight ? right : table;
            start = keepRight ? cut : start;
            end = keepRight ? end : cut;
            model.keySet().removeIf(name -> name.homeKey().cell() >= cut != keepRight);

            Map<ItemName, HomeRow> listed = new HashMap<>();
            for (long key = start; key < end; ) {
                key = table.list(
                        key,
                        (name, row) ->
                                assertThat(listed.put(new ItemName(name), row)).isNull());
            }
            assertThat(listed).isNotEmpty().isEqualTo(model);
            for (Map.Entry<ItemName, HomeRow> entry : model.entrySet()) {
                assertThat(table.get(entry.getKey())).isEqualTo(entry.getValue());
            }
            assertThat(table.count()[0])
                    .isEqualTo(model.values().stream().filter(HomeRow::exists).count());
        }
    }
}

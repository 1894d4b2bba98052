package dev.meander.server.home.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.protocol.ItemName;
import dev.meander.server.home.state.HomeRow.Receipt;
import dev.meander.storage.Changes;
import dev.meander.wire.Cut;
import dev.meander.wire.Drop;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HomeTableTest {
    private static final long START = Key.FIRST_HOME.cell();
    private static final long END = Key.CONTROL.cell();

    /** Homes apply their entries on several threads at once, and the parts of a split keep the same layer codes. */
    @Test
    void thePartsOfASplitTakeNewLayersAtTheSameTime() {
        long cut = START + (END - START) / 2;
        List<ItemName> names = IntStream.range(0, 60)
                .mapToObj(i -> ItemName.of(("layer" + i).getBytes(UTF_8), "id".getBytes(UTF_8)))
                .toList();
        List<ItemName> low =
                names.stream().filter(name -> name.homeKey().cell() < cut).toList();
        List<ItemName> high =
                names.stream().filter(name -> name.homeKey().cell() >= cut).toList();
        for (int round = 0; round < 3000; round++) {
            HomeTable left = new HomeTable(START, END);
            HomeTable right = left.splitOff(cut);
            Phaser start = new Phaser(2);
            CompletableFuture<Void> other = CompletableFuture.runAsync(() -> putAll(right, high, start));
            putAll(left, low, start);
            other.join();
            assertThat(low).allMatch(left::has);
            assertThat(high).allMatch(right::has);
        }
    }

    private static void putAll(HomeTable table, List<ItemName> names, Phaser start) {
        start.arriveAndAwaitAdvance();
        names.forEach(name -> table.put(name.homeKey().cell(), name.bytes(), new HomeRow(1, 1, List.of())));
    }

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
                ItemName name = name(random.nextInt(40_000));
                long key = name.homeKey().cell();
                if (key >= start && key < end) {
                    long cell = random.nextInt(5) == 0 ? HomeRow.NOWHERE : random.nextInt(1000);
                    assertThat(table.get(name)).isEqualTo(model.getOrDefault(name, HomeRow.ABSENT));
                    List<Receipt> receipts = new ArrayList<>();
                    for (int left = random.nextInt(4); left > 0; left--) {
                        receipts.add(new Receipt(
                                random.nextLong(),
                                version,
                                ++version,
                                random.nextBoolean(),
                                random.nextBoolean(),
                                ByteString.copyFromUtf8(version % 5 == 0 ? "sums " + version : "")));
                    }
                    long deadline = cell % 3 == 0 && seed > 1 ? 1 + random.nextInt(1000) : 0;
                    HomeRow row = new HomeRow(cell, ++version, deadline, receipts);
                    assertThat(HomeRow.decode(ByteBuffer.wrap(row.encode()))).isEqualTo(row);
                    table.put(key, name.bytes(), row);
                    model.put(name, row);
                }
            }
            long forgotten = version - 1000;
            for (long key = start; key < end; ) {
                key = table.sweep(key, forgotten, new Changes());
            }
            model.replaceAll((name, row) -> row.with(row.liveReceipts(forgotten, null)));
            model.values().removeIf(row -> !row.exists() && row.newestVersion() <= forgotten);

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
                        0,
                        (name, row) ->
                                assertThat(listed.put(new ItemName(name), row)).isNull());
            }
            Map<ItemName, HomeRow> places = Maps.transformValues(
                    Maps.filterValues(model, HomeRow::exists),
                    row -> new HomeRow(row.cell(), row.version(), List.of()));
            assertThat(listed).isNotEmpty().isEqualTo(places);
            for (Map.Entry<ItemName, HomeRow> entry : model.entrySet()) {
                assertThat(table.get(entry.getKey())).isEqualTo(entry.getValue());
                assertThat(table.cell(entry.getKey()))
                        .isEqualTo(entry.getValue().cell());
            }
            assertThat(table.count())
                    .containsExactly(
                            places.size(),
                            places.keySet().stream()
                                    .mapToLong(name -> name.bytes().length)
                                    .sum(),
                            model.values().stream()
                                    .filter(row -> row.deadline() != 0)
                                    .count());

            Map<String, Long> layers = new HashMap<>();
            new LayerCounts(table).forEach(layers::put);
            assertThat(layers).isEqualTo(places.keySet().stream().collect(groupingBy(ItemName::layer, counting())));

            long now = random.nextInt(1000);
            Set<ItemName> due = new HashSet<>();
            table.due(start + random.nextLong(end - start), now, name -> {
                due.add(new ItemName(name));
                return true;
            });
            assertThat(due)
                    .isEqualTo(Maps.filterValues(model, row -> row.deadline() != 0 && row.deadline() <= now)
                            .keySet());
            assertThat(table.earliestDeadline())
                    .isLessThanOrEqualTo(model.values().stream()
                            .mapToLong(HomeRow::deadline)
                            .filter(deadline -> deadline != 0)
                            .min()
                            .orElse(Long.MAX_VALUE));
        }
    }

    @Test
    void givesBackTheRoomOfReceiptsAndOfDeletedItems() {
        HomeTable table = new HomeTable(START, END);
        int items = 200_000;
        for (long cell : new long[] {5, HomeRow.NOWHERE}) {
            for (int i = 0; i < items; i++) {
                ItemName name = ItemName.of("checkins".getBytes(UTF_8), ("item-" + (10_000_000 + i)).getBytes(UTF_8));
                table.put(
                        name.homeKey().cell(),
                        name.bytes(),
                        new HomeRow(cell, 2, List.of(new Receipt(7, 1, 2, true, false))));
            }
            for (long key = START; key < END; ) {
                key = table.sweep(key, 2, new Changes());
            }
            assertThat(table.memoryBytes()).isLessThan(items * (cell == HomeRow.NOWHERE ? 1L : 41L));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void siftsInSmallStepsBetweenWritesAndGivesBackItsPages(int seed) {
        Random random = new Random(seed);
        long start = START + random.nextLong((END - START) / 4);
        long end = END - random.nextLong((END - START) / 4);
        HomeTable table = new HomeTable(start, end);
        List<ItemName> names = IntStream.range(0, 200_000)
                .mapToObj(HomeTableTest::name)
                .filter(name -> name.homeKey().cell() >= start && name.homeKey().cell() < end)
                .toList();
        names.forEach(name -> table.put(name.homeKey().cell(), name.bytes(), new HomeRow(1, 1, List.of())));
        long full = table.memoryBytes();

        Set<ItemName> written = new HashSet<>();
        HomeRow newer = new HomeRow(2, 2, List.of());
        for (long key = start; key < end; ) {
            long before = table.memoryBytes();
            key = table.sift(key, (version, _, _) -> version > 1);
            assertThat(before - table.memoryBytes()).isLessThan(300_000);
            for (int i = 0; i < 20; i++) {
                ItemName name = names.get(random.nextInt(names.size()));
                table.put(name.homeKey().cell(), name.bytes(), newer);
                written.add(name);
            }
        }

        assertThat(names).allMatch(name -> table.get(name).equals(written.contains(name) ? newer : HomeRow.ABSENT));
        assertThat(table.count()[0]).isEqualTo(written.size());
        assertThat(table.memoryBytes()).isBetween(1L, full / 40);
    }

    @Test
    void aSplitBetweenAClearingAndItsSweepLeavesNoReceiptsOfTheRemovedRows() {
        HomeTable table = new HomeTable(START, END);
        long version = 1_000_000;
        HomeRow row = new HomeRow(1, version, List.of(new Receipt(7, 1, version, false, false)));
        ItemName dropped = ItemName.of("a".getBytes(UTF_8), "x".getBytes(UTF_8));
        table.put(dropped.homeKey().cell(), dropped.bytes(), row);
        Cut cut = Cut.newBuilder()
                .setDrop(Drop.newBuilder().setLayer("a"))
                .setVersion(version)
                .build();
        table.clear(new LayerClearing(cut, false, 1, version, new Changes()), new Changes());

        table.splitOff(END - 1);

        assertThat(table.sweep(START, version, new Changes())).isEqualTo(END - 1);
        assertThat(table.has(dropped)).isFalse();
    }

    @Test
    void aPageThatCannotSplitOutgrowsItsShortAddresses() {
        HomePage page = new HomePage(0, new LayerCodes(), 0);
        for (int i = 0; i < 20_000; i++) {
            page.put(name(i).homeKey().cell(), name(i).bytes(), new HomeRow(i, 1, List.of()));
        }
        for (int i = 0; i < 21_000; i++) {
            assertThat(page.cell(name(i).homeKey().cell(), name(i).bytes()))
                    .isEqualTo(i < 20_000 ? i : HomeRow.NOWHERE);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "x, b, x",
        "0000000a-0000-0000-0000-000000000000, a, 0000000A-0000-0000-0000-000000000000",
        "0000000a-0000-0000-0000-000000000000, a, 0000000a-0000-0000-0000-000000000001",
        "0000000a-0000-0000-0000-000000000000, a, 0000000a_0000-0000-0000-000000000000"
    })
    void tellsApartNamesOfOneKey(String id, String otherLayer, String otherId) {
        HomePage page = new HomePage(0, new LayerCodes(), 0);
        ItemName first = ItemName.of("a".getBytes(UTF_8), id.getBytes(UTF_8));
        ItemName second = ItemName.of(otherLayer.getBytes(UTF_8), otherId.getBytes(UTF_8));
        page.put(START, first.bytes(), new HomeRow(1, 1, List.of()));
        assertThat(page.get(START, second.bytes())).isEqualTo(HomeRow.ABSENT);
        page.put(START, second.bytes(), new HomeRow(2, 2, List.of()));
        assertThat(page.cell(START, first.bytes())).isEqualTo(1);
        assertThat(page.cell(START, second.bytes())).isEqualTo(2);
    }

    /** In more layers than have codes, often with a UUID, and now and then of the greatest length. */
    private static ItemName name(int number) {
        boolean longest = number % 97 == 0;
        String layer = Strings.padEnd("l" + number % 100, longest ? ItemName.MAX_LAYER_BYTES : 0, '-');
        String uuid = number % 3 == 0 ? new UUID(-number, number).toString() : "";
        String start = number % 6 == 0 ? "" : Integer.toString(number / 100);
        String id = Strings.padEnd(start, longest ? ItemName.MAX_ID_BYTES - uuid.length() : 0, '-') + uuid;
        return ItemName.of(layer.getBytes(UTF_8), id.getBytes(UTF_8));
    }
}

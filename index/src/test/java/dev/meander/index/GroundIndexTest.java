package dev.meander.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import dev.meander.geo.Key;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Rows;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GroundIndexTest {
    @Test
    void holdsWhatASortedMapHoldsWhileItGrowsSplitsAndEmpties() {
        for (int seed = 0; seed < 81; seed++) {
            World world = new World(seed);
            for (double removeShare : new double[] {0.05, 0.4, 0.9}) {
                world.churn(seed % 10 == 0 ? 50_000 : 4000, removeShare);
                assertSound(world);
                if (seed >= 60) {
                    world.reload();
                    assertSound(world);
                }
                world.ranges.split(world.someKey());
                world.ranges.split(world.someKey());
                assertSound(world);
                world.ranges.merge(world.someKey());
                assertSound(world);
            }
            List<Item> rest = new ArrayList<>(world.items.values());
            Collections.shuffle(rest, new Random(seed));
            rest.subList(0, rest.size() * 9 / 10).forEach(world::remove);
            assertSound(world);
            rest.forEach(world::remove);
            world.ranges.byStart.values().forEach(index -> assertEquals(0, index.memoryBytes()));
        }
    }

    @Test
    void aMergeMayRepeatOnlyIfOneNameIsOnBothSides() {
        for (String id : List.of("id7", "another")) {
            Ranges ranges = new Ranges();
            IntStream.range(0, 500).forEach(i -> ranges.put(Item.of("l", "id" + i, 0.5, 8, 1, 10)));
            Item far = Item.of("l", id, 0.5, 100, 2, 10);
            ranges.split(far.key());
            ranges.put(far);
            ranges.merge(far.key());
            assertEquals(501, ranges.at(far.key()).count());
            assertEquals(id.equals("id7"), ranges.at(far.key()).mayRepeat());
        }
    }

    @Test
    void aLoadInKeyOrderWastesNoMemoryAndQuantilesCutItEvenly() {
        Random random = new Random(1);
        List<Item> items = IntStream.range(0, 100_000)
                .mapToObj(i -> Item.of("l" + i % 7 % 4, "id" + i, i % 3 == 0 ? 0.5 : random.nextDouble(), 8, 1, 100))
                .sorted(Comparator.comparing(Item::key))
                .toList();
        Ranges ranges = new Ranges();
        items.forEach(ranges::put);
        GroundIndex index = ranges.at(Key.FIRST);
        assertThat((index.memoryBytes() - index.bytes()) / index.count()).isLessThanOrEqualTo(45);
        index.quantiles(10).forEach(ranges::split);
        assertThat(ranges.byStart.values())
                .hasSize(10)
                .allSatisfy(part -> assertThat(part.count()).isBetween(9300L, 10_700L));
    }

    @Test
    void writesInAnyOrderKeepLittleSpareRoomAndAllocateFewArrays() {
        Random random = new Random(1);
        List<Item> items = IntStream.range(0, 50_000)
                .mapToObj(i -> Item.of("l" + i % 3, "id" + i, random.nextDouble(), 8, 1, 100))
                .toList();
        Ranges ranges = new Ranges();
        GroundIndex index = ranges.at(Key.FIRST);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        items.forEach(ranges::put);
        // A new array at every other write would be 3,000 bytes a write.
        assertThat((threads.getCurrentThreadAllocatedBytes() - before) / items.size())
                .isLessThan(1200);
        assertThat((index.memoryBytes() - index.bytes()) / index.count()).isLessThanOrEqualTo(50);
    }

    @Test
    void uuidsTakeSixteenBytes() {
        Random random = new Random(1);
        Ranges ranges = new Ranges();
        for (int i = 0; i < 50_000; i++) {
            UUID id = new UUID(random.nextLong(), random.nextLong());
            ranges.put(Item.of("l", "bike:" + id, random.nextDouble(), 8, 1, 100));
        }
        GroundIndex index = ranges.at(Key.FIRST);
        assertThat(index.memoryBytes() / index.count()).isLessThanOrEqualTo(100 + "bike:".length() + 16 + 50);
    }

    @Test
    void aUuidMayBeginWithinThePrefixOfItsNeighbours() {
        String uuid = "0b9e4a1c-52f7-4d3e-9a60-7c1d2e3f4a5b";
        Ranges ranges = new Ranges();
        List<Item> items = Stream.of("fleet10", "fleet100", "fleet1")
                .map(fleet -> Item.of("l", fleet + uuid, 0.5, 8, 1, 10))
                .toList();
        items.forEach(ranges::put);
        items.forEach(
                item -> assertArrayEquals(item.row(), ranges.at(item.key()).get(item.cell(), item.name())));
    }

    @Test
    void idsThatAreNearlyOneUuidStayApart() {
        Random random = new Random(1);
        for (int round = 0; round < 300; round++) {
            Ranges ranges = new Ranges();
            Map<ItemName, Item> items = new HashMap<>();
            for (int version = 1; version <= 80; version++) {
                StringBuilder id =
                        new StringBuilder("a".repeat(random.nextInt(12)) + "aaaaaaaa-aaaa-aaaa-aaaa-aaaaaaaaaaaa");
                String characters = random.nextInt(20) == 0 ? "AF/:`g-\u00e1" : "09af";
                id.setCharAt(random.nextInt(id.length()), characters.charAt(random.nextInt(characters.length())));
                Item item = Item.of("l", id.toString(), random.nextInt(3), 8, version, 10);
                ranges.put(item);
                items.put(item.name(), item);
                switch (random.nextInt(20)) {
                    case 0 -> ranges.split(item.key());
                    case 1 -> ranges.merge(item.key());
                    default -> {}
                }
            }
            items.values()
                    .forEach(item ->
                            assertArrayEquals(item.row(), ranges.at(item.key()).get(item.cell(), item.name())));
        }
    }

    @Test
    void quantilesOfAFewItemsLeaveNoPartEmpty() {
        Ranges ranges = new Ranges();
        for (int count = 0; count < 5; count++) {
            assertEquals(
                    Math.max(0, count - 1), ranges.at(Key.FIRST).quantiles(8).size());
            ranges.put(Item.of("l", "id" + count, 1, 2, 1, 0));
        }
    }

    @Test
    void theLargestValuesSitBetweenSmallOnes() {
        Ranges ranges = new Ranges();
        List<Item> items = IntStream.range(0, 300)
                .mapToObj(i -> Item.of("l", "id" + i, 1, 2, i + 1, i % 30 == 0 ? ItemName.MAX_VALUE_BYTES : 10))
                .toList();
        items.forEach(ranges::put);
        GroundIndex index = ranges.at(Key.FIRST);
        items.forEach(item -> assertArrayEquals(item.row(), index.get(item.cell(), item.name())));
        assertThat(index.memoryBytes() - index.bytes()).isLessThan(100_000);
    }

    @Test
    void namesThatShareAHashStayApart() {
        byte[] id = new byte[ItemName.MAX_ID_BYTES];
        Layer layer = new Layer("l", (block, row) -> collidingHash(id, 0, block.copyId(row, id, 0)));
        List<Item> items = IntStream.range(0, 3000)
                .mapToObj(i -> Item.of("l", "id" + i, 1, 2, i, 5))
                .toList();
        items.forEach(item -> layer.put(colliding(item), item.newRow()));
        assertSound(layer.root);
        for (Item item : items) {
            assertArrayEquals(item.row(), layer.remove(colliding(item)));
            assertNull(layer.isEmpty() ? null : layer.remove(colliding(item)));
        }
        assertTrue(layer.isEmpty());
    }

    private static long collidingHash(byte[] ids, int from, int to) {
        return (ids[to - 1] + to - from) % 3L;
    }

    private static Probe colliding(Item item) {
        return new Probe(
                item.cell(),
                collidingHash(
                        item.name().bytes(), item.name().idOffset(), item.name().bytes().length),
                item.name().bytes(),
                item.name().idOffset());
    }

    private static void assertSound(World world) {
        long bytes = 0;
        for (Item item : world.items.values()) {
            assertArrayEquals(item.row(), world.ranges.at(item.key()).get(item.cell(), item.name()));
            bytes += item.row().length - Rows.HEADER_BYTES;
        }
        long count = 0;
        for (GroundIndex index : world.ranges.byStart.values()) {
            count += index.count();
            bytes -= index.bytes();
            index.layers(List.of()).forEach(layer -> assertSound(layer.root));
        }
        assertEquals(world.items.size(), count);
        assertEquals(0, bytes);
    }

    private static void assertSound(Node node) {
        assertThat(node.size).isPositive();
        if (node instanceof Branch branch) {
            assertThat((int) branch.size).isLessThanOrEqualTo(Branch.MAX_CHILDREN);
            double[] boxes = branch.boxes.clone();
            long count = 0;
            for (int slot = 0; slot < branch.size; slot++) {
                Node child = branch.children[slot];
                assertSound(child);
                assertEquals(child.key(0), branch.key(slot));
                child.measure(boxes, slot);
                count += child.count();
            }
            // A tolerance only so that 0.0 equals -0.0.
            assertArrayEquals(boxes, branch.boxes, Double.MIN_VALUE);
            assertEquals(count, branch.count());
        } else if (node instanceof Block block) {
            assertTrue(block.size == 1 || block.data.length <= Block.MAX_BYTES);
            long repeats = 0;
            for (int row = 1; row < block.size; row++) {
                repeats |= block.lat(row) == block.lat(row - 1) && block.lon(row) == block.lon(row - 1) ? 1L << row : 0;
            }
            assertEquals(repeats, block.repeats);
        }
    }
}

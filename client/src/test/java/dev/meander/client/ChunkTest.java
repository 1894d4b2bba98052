package dev.meander.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.meander.client.internal.rows.Chunk;
import dev.meander.geo.Circle;
import dev.meander.wire.QueryReply;
import dev.meander.wire.WireItem;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ChunkTest {
    private static final double[] DEGREES = {0, -0.0, Double.MIN_VALUE, 90, -90, 48.8566, -1e-9};
    private static final long[] VERSIONS = {1, 255, 1L << 50, Long.MAX_VALUE, Long.MIN_VALUE, -1};

    @Test
    void everyBitOfEveryItemComesBackFromAnyPartOfAGroup() {
        for (int seed = 0; seed < 3000; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            List<WireItem> items = items(random);
            QueryReply.Builder reply = QueryReply.newBuilder();
            FakeStore.addRows(reply, items, true);
            List<Chunk> chunks = Chunk.of(reply.build());
            BitSet leftOut = BitSet.valueOf(new long[] {random.nextLong() >>> random.nextInt(Long.SIZE)})
                    .get(0, items.size());
            List<Chunk> rest = new ArrayList<>();
            chunks.get(0).addWithout(leftOut, rest);

            assertThat(read(chunks)).as("seed %d", seed).isEqualTo(items);
            assertThat(read(rest))
                    .isEqualTo(IntStream.range(0, items.size())
                            .filter(i -> !leftOut.get(i))
                            .mapToObj(items::get)
                            .toList());
        }
    }

    private static List<WireItem> items(SplittableRandom random) {
        int count = 1 + random.nextInt(1 + random.nextInt(100));
        long[] lats = spread(random, count, Double.doubleToRawLongBits(DEGREES[random.nextInt(DEGREES.length)]));
        long[] versions = spread(random, count, VERSIONS[random.nextInt(VERSIONS.length)]);
        String prefix = "p".repeat(new int[] {0, 3, 8, 9, 200}[random.nextInt(5)]);
        int longestTail = new int[] {1, 9, 300}[random.nextInt(3)];
        int longestValue = new int[] {1, 3, 300}[random.nextInt(3)];
        int lons = 1 + random.nextInt(DEGREES.length);
        List<WireItem> items = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            String id = prefix + random.nextInt(3) + "t".repeat(random.nextInt(longestTail));
            id = random.nextInt(3) == 0 ? prefix + new UUID(random.nextLong(), i) : id;
            items.add(WireItem.newBuilder()
                    .setName(FakeStore.name("layer", id).toWire())
                    .setLat(Double.longBitsToDouble(lats[i]))
                    .setLon(DEGREES[random.nextInt(lons)])
                    .setVersion(versions[i])
                    .setValue(ByteString.copyFromUtf8(String.valueOf(i).repeat(random.nextInt(longestValue))))
                    .build());
        }
        return items;
    }

    /** Numbers that need any count of bytes from 0 to 8. */
    private static long[] spread(SplittableRandom random, int count, long least) {
        long mask = (1L << random.nextInt(59)) - 1;
        return LongStream.generate(() -> least + (random.nextBoolean() ? mask : random.nextLong() & mask))
                .limit(count)
                .toArray();
    }

    private static List<WireItem> read(List<Chunk> chunks) {
        List<WireItem> items = new ArrayList<>();
        for (Cursor row = new Cursor(chunks, null, new Circle(0, 0, 1), 0); row.next(); ) {
            ByteString value = ByteString.copyFrom(row.bytes(), row.valueOffset(), row.valueLength());
            assertThat(new String(row.bytes(), row.idOffset(), row.idLength(), UTF_8))
                    .isEqualTo(row.id());
            assertThat(value.toByteArray()).isEqualTo(row.value());
            items.add(WireItem.newBuilder()
                    .setName(FakeStore.name(row.layer(), row.id()).toWire())
                    .setLat(row.lat())
                    .setLon(row.lon())
                    .setVersion(row.version())
                    .setValue(value)
                    .build());
        }
        return items;
    }
}

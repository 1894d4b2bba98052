package dev.meander.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RowGroupTest {

    private final Random random = new Random(1);

    @Test
    void everyRowComesBackFromItsGroup() {
        for (int trial = 0; trial < 500; trial++) {
            List<byte[]> rows = someRows();
            assertThat(rowsOf(ByteString.copyFrom(RowGroup.of("l", rows)))).containsExactlyElementsOf(rows);
        }
    }

    @Test
    void aUuidTakesSixteenBytesAndTheLongestPlainIdIsNotTakenForOne() {
        for (String id : List.of("x".repeat(476) + new UUID(1, 2), "x".repeat(512), new UUID(3, 4).toString())) {
            byte[] row = row(id, 1, 2, 3, ItemName.MAX_VALUE_BYTES, Map.of());
            byte[] head = new byte[1000];
            assertThat(Rows.packHead(row, 0, head, 0))
                    .isEqualTo(Rows.HEADER_BYTES + id.length() - (id.contains("-") ? 20 : 0))
                    .isEqualTo(Rows.headBytes(head, 0))
                    .isEqualTo(Rows.packedHeadBytes(row, 0));
            assertThat(Rows.valueBytes(head, 0)).isEqualTo(ItemName.MAX_VALUE_BYTES);
            byte[] back = new byte[Rows.HEADER_BYTES + id.length()];
            assertThat(Rows.unpackHead(head, 0, back, 0)).isEqualTo(back.length);
            assertThat(row).startsWith(back);
        }
    }

    private List<byte[]> someRows() {
        int mostValue = new int[] {1, 2, 300}[random.nextInt(3)];
        int fields = random.nextInt(3);
        int kind = random.nextInt(4);
        return Stream.generate(() -> row(
                        id(kind == 3 ? random.nextInt(3) : kind),
                        random.nextDouble(-90, 90),
                        random.nextDouble(-180, 180),
                        random.nextLong(),
                        random.nextInt(mostValue),
                        fields == 2 ? largestFields() : random.nextInt(50) < fields ? Map.of("a", 1) : Map.of()))
                .limit(random.nextInt(1, 200))
                .toList();
    }

    private String id(int kind) {
        return kind == 0
                ? "x".repeat(random.nextInt(1, 513))
                : "p".repeat(kind - 1) + new UUID(random.nextLong(), random.nextLong());
    }

    private static Map<String, Object> largestFields() {
        Map<String, Object> fields = new HashMap<>();
        IntStream.range(10, 10 + Attributes.MAX_FIELDS)
                .forEach(i -> fields.put(
                        "n".repeat(Attributes.MAX_NAME_BYTES - 2) + i, "t".repeat(Attributes.MAX_TEXT_BYTES)));
        return fields;
    }

    private static byte[] row(String id, double lat, double lon, long version, int valueBytes, Map<String, ?> fields) {
        byte[] value = new byte[valueBytes];
        new Random(version).nextBytes(value);
        ItemName name = ItemName.of(new byte[] {'l'}, id.getBytes(UTF_8));
        return Rows.of(
                name, lat, lon, version, ByteString.copyFrom(value), ByteString.copyFrom(Attributes.of(fields, false)));
    }

    private static List<byte[]> rowsOf(ByteString groups) {
        List<byte[]> rows = new ArrayList<>();
        RowGroup group = new RowGroup();
        for (int at = 0; at < groups.size(); at = group.end()) {
            for (group.open(groups.toByteArray(), at); group.next(); ) {
                rows.add(group.row());
            }
        }
        return rows;
    }
}

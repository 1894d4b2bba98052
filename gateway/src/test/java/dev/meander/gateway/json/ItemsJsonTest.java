package dev.meander.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Utf8;
import dev.meander.client.Item;
import dev.meander.gateway.common.Bytes;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;

class ItemsJsonTest {
    private static final ItemsJson.Style PLAIN = new ItemsJson.Style(false, true, true);
    private static final String[] PIECES = {
        "a", "plain text ", "\"", "\\", "\n", "\0", "\u001f", " ", "!", "#", "]", "\u007f", "é", "ࠀ", "😀"
    };

    @Test
    void anyBytesAndAnyDoubleReadBackExactly() {
        SplittableRandom random = new SplittableRandom(1);
        int binary = 0;
        for (int i = 0; i < 50_000; i++) {
            byte[] value = text(random).getBytes(UTF_8);
            if (value.length > 0 && random.nextInt(4) == 0) {
                value[random.nextInt(value.length)] = (byte) random.nextInt(256);
            }
            double lat = Math.scalb(random.nextDouble(-1, 1), random.nextInt(-60, 7));
            Item item = new Item("l" + text(random), text(random), lat, random.nextInt(180), value, Long.MAX_VALUE - i);

            Map<String, String> fields = parse(ItemsJson.item(item, PLAIN));

            assertThat(fields.containsKey("value")).isEqualTo(Utf8.isWellFormed(value));
            binary += fields.containsKey("value") ? 0 : 1;
            assertThat(new Item(
                            fields.get("layer"),
                            fields.get("id"),
                            Double.parseDouble(fields.get("lat")),
                            Double.parseDouble(fields.get("lon")),
                            fields.containsKey("value")
                                    ? fields.get("value").getBytes(UTF_8)
                                    : Base64.getDecoder().decode(fields.get("value_base64")),
                            Long.parseLong(fields.get("version"))))
                    .isEqualTo(item);
        }
        assertThat(binary).isGreaterThan(1000);
    }

    @Test
    void aStringEndsAtItsLengthWhateverFollowsIt() {
        byte[] row = "..abcdefghijklmnopq\"é..........".getBytes(UTF_8);
        for (int length = 0; length <= 17; length++) {
            Bytes out = new Bytes();
            assertThat(Strings.add(out, row, 2, length)).isTrue();
            assertThat(new String(out.take(), UTF_8)).isEqualTo('"' + new String(row, 2, length, UTF_8) + '"');
        }
        assertThat(Strings.add(new Bytes(), row, 2, 19)).as("half a character").isFalse();
    }

    @Test
    void aCharacterIsEscapedWhereverItIsInALongText() {
        for (int at = 0; at < 100; at++) {
            for (String special : List.of("\"", "\\", "\u001f", "é")) {
                String text = "x".repeat(at) + special + "y".repeat(100 - at);
                Item item = new Item("l", "a", 0, 0, text.getBytes(UTF_8), 1);
                assertThat(parse(ItemsJson.item(item, PLAIN))).containsEntry("value", text);
            }
        }
    }

    private static String text(SplittableRandom random) {
        return random.ints(random.nextInt(12), 0, PIECES.length)
                .mapToObj(piece -> PIECES[piece])
                .collect(Collectors.joining());
    }

    private static Map<String, String> parse(byte[] json) {
        Map<String, String> fields = new HashMap<>();
        try (JsonParser parser = Json.FACTORY.createParser(ObjectReadContext.empty(), json)) {
            parser.nextToken();
            for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                parser.nextToken();
                fields.put(name, parser.getString());
            }
        }
        return fields;
    }
}

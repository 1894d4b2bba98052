package dev.meander.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.meander.client.Write;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WriteFieldsTest {
    @Test
    void aPutKeepsItsFieldsBehindAnyNumberOfNulls() {
        assertThat(write("put", "\"first\":1," + members("unset", 500, "null") + ",\"last\":true"))
                .usingRecursiveComparison()
                .isEqualTo(Write.put("l", "a", 1, 2, new byte[0]).fields(Map.of("first", 1.0, "last", true)));
    }

    @Test
    void tooManyFieldsAreRefusedWhereverTheyStand() {
        assertThatThrownBy(() -> write("put", members("unset", 40, "null") + "," + members("set", 17, "1")))
                .hasMessageContaining("at most 16 fields");
        assertThatThrownBy(() -> write("patch", members("set", 16, "1") + "," + members("unset", 40, "null")))
                .hasMessageContaining("at most 16 fields");
    }

    private static String members(String prefix, int count, String value) {
        return IntStream.range(0, count)
                .mapToObj(i -> "\"" + prefix + i + "\":" + value)
                .collect(Collectors.joining(","));
    }

    private static Write write(String op, String members) {
        return WriteFields.of(("{\"lat\":1,\"lon\":2,\"fields\":{" + members + "}}").getBytes(UTF_8))
                .toWrite(op, "l", "a");
    }
}

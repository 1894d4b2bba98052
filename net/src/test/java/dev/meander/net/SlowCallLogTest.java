package dev.meander.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SlowCallLogTest {
    private static final long SECOND = 1_000_000_000;

    private final List<String> lines = new ArrayList<>();
    private final SlowCallLog log = new SlowCallLog(Duration.ofSeconds(1), lines::add);

    @Test
    void aQuickCallIsNotEvenDescribed() {
        log.record("query", SECOND - 1, line -> fail("asked for details"));
        assertThat(log.count()).isZero();
    }

    @Test
    void aCallersTextCannotEndItsStringOrItsLine() {
        String bidiOverride = Character.toString(0x202e);
        String lineSeparator = Character.toString(0x2028);
        log.record(
                "query",
                SECOND,
                line -> line.add("agent", "a\"\\\r\n\033[2J$1" + bidiOverride + lineSeparator + "é🚲")
                        .add("absent", (String) null)
                        .layers(Stream.of("x".repeat(500), "a", "a", "b", "c", "d")));
        assertThat(lines)
                .containsExactly(("slow call {'ms':1000,'call':'query',"
                                + "'agent':'a~0022~005c~000d~000a~001b[2J$1~202e~2028é🚲',"
                                + "'layers':['" + "x".repeat(125) + "...','a','b','c'],'left_out':0}")
                        .replace('\'', '"')
                        .replace("~", "\\u"));
    }

    @Test
    void aFloodIsCountedRatherThanWritten() {
        for (int i = 0; i < 100_000; i++) {
            log.record("query", SECOND, line -> {});
        }
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(250));
        log.record("last", SECOND, line -> {});

        assertThat(log.count()).isEqualTo(100_001);
        assertThat(lines).hasSizeLessThan(1000).last().asString().contains("last");
        long leftOut = lines.stream()
                .mapToLong(line -> Long.parseLong(line.replaceAll(".*:|}", "")))
                .sum();
        assertThat(lines.size() + leftOut).isEqualTo(100_001);
    }
}

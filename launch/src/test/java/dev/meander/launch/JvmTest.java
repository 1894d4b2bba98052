package dev.meander.launch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JvmTest {
    @ParameterizedTest
    @CsvSource({
        "-Xmx4096m, MEANDER_SERVER_OPTS, -Xms8g -Xmx8g, true",
        "-Xmx1000m, MEANDER_OPTS, -Xmx256m, true",
        "-Xmx512m, MEANDER_SERVER_OPTS, -Xss1m, false",
        "-Xmx4096m, MEANDER_SERVER_OPTS, -Xmx256m, false",
        "-Xmx4096m, MEANDER_SERVER_OPTS, -XX:+UseG1GC, false",
        "-Xmx4096m, JAVA_TOOL_OPTIONS, -XX:+UseParallelGC, false"
    })
    void aServerGetsZgcUnlessItsHeapIsSmallOrACollectorIsNamed(
            String heap, String variable, String flags, boolean zgc) {
        assertThat(Jvm.collectorFlags(List.of(heap), Map.of(variable, flags)).contains("-XX:+UseZGC"))
                .isEqualTo(zgc);
    }
}

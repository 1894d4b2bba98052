package dev.meander.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class FootprintTest {
    @Test
    void theStatusHasTheFoldersSizeAndEachLayersShare() throws IOException {
        try (Rig rig = new Rig(1, Map.of())) {
            Rig.fill(rig.client, "small", 10_000, 1, 1, "");
            Rig.fill(rig.client, "large", 10_000, 1, 1, "v".repeat(1000));
            Path folder = rig.cluster.folder("n1");
            Rig.await("all is counted", () -> {
                JsonNode status = rig.http.get("/v1/status").ok();
                return status.at("/layers/0/disk_bytes").asLong(0) > 10_000_000
                        && Math.abs(status.at("/nodes/0/disk_bytes").asLong(0) - sizeOf(folder)) < 100_000;
            });

            JsonNode status = rig.http.get("/v1/status").ok();

            assertThat(status.get("layers").findValuesAsString("layer")).containsExactly("large", "small");
            long large = status.at("/layers/0/memory_bytes").asLong();
            long small = status.at("/layers/1/memory_bytes").asLong();
            assertThat(large - small).isCloseTo(10_000_000, withinPercentage(50));
            assertThat(small).as("some 100 bytes an item, with its home's row").isBetween(500_000L, 3_000_000L);
            JsonNode node = status.at("/nodes/0");
            assertThat(node.get("memory_bytes").asLong())
                    .isBetween(large + small, node.get("process_bytes").asLong());
        }
    }

    private static long sizeOf(Path folder) {
        try (Stream<Path> files = Files.walk(folder)) {
            return files.filter(Files::isRegularFile)
                    .mapToLong(file -> file.toFile().length())
                    .sum();
        } catch (IOException | UncheckedIOException aFileHasGone) {
            return 0;
        }
    }
}

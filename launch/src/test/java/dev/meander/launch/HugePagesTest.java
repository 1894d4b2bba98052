package dev.meander.launch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.testkit.FreshJvm;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class HugePagesTest {
    /** Prints whether the kernel agreed, and then how many MiB are in huge pages, before and after its heap grows. */
    static final class Growing {
        private Growing() {}

        public static void main(String[] args) throws Throwable {
            HugePages pages = new HugePages();
            List<byte[]> kept = new ArrayList<>();
            for (int mebibytes : new int[] {8, 100}) {
                while (kept.size() < 16 * mebibytes) {
                    kept.add(new byte[64 << 10]);
                }
                System.out.println(pages.collapseNew() + " " + hugeMebibytes());
            }
        }

        private static long hugeMebibytes() throws Exception {
            String memory = Files.readString(Path.of("/proc/self/smaps_rollup"));
            return Long.parseLong(memory.replaceAll("(?s).*ShmemPmdMapped: *(\\d+).*", "$1")) >> 10;
        }
    }

    @Test
    void aHeapGetsHugePagesAsItGrowsUnlessTheKernelRefuses() throws Exception {
        Process process = FreshJvm.start(
                List.of("-XX:+UseZGC", "-Xms32m", "-Xmx300m", "--enable-native-access=ALL-UNNAMED"), Growing.class);
        List<String> lines = new String(process.getInputStream().readAllBytes(), UTF_8)
                .lines()
                .toList();

        assertThat(process.waitFor()).isZero();
        assertThat(lines).hasSize(2);
        assertThat(lines.getLast()).matches("true (9\\d|[123]\\d\\d)|false \\d+");
    }
}

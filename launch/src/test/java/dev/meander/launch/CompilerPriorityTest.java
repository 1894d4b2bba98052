package dev.meander.launch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.testkit.FreshJvm;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class CompilerPriorityTest {
    public static final class Program {
        public static void main(String[] args) throws IOException {
            CompilerPriority.lower();
            System.out.print(CompilerPriority.niceOf(Path.of("/proc/thread-self")));
            for (Path thread : CompilerPriority.optimizingThreads()) {
                System.out.print(" " + CompilerPriority.niceOf(thread));
            }
        }
    }

    @Test
    void everyOptimizingThreadGivesWayAndTheCallerDoesNot() throws IOException {
        int usual = CompilerPriority.niceOf(Path.of("/proc/thread-self"));
        int lower = Math.min(19, usual + 5);
        Process process = FreshJvm.start(
                List.of("-Xmx64m", "-XX:CICompilerCount=3", "-XX:-UseDynamicNumberOfCompilerThreads"), Program.class);
        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
                .isEqualTo(usual + " " + lower + " " + lower);
    }
}

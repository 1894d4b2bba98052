package dev.meander.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.testkit.FreshJvm;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VectorWarmUpTest {
    public static final class Program {
        public static void main(String[] args) {
            int[] scores = Arrays.copyOf(new int[] {30, 10, 20}, 3 + Kernels.PADDING);
            System.out.print(VectorWarmUp.loadModule() ? new VectorKernels().select(scores, 3, 1) : -1);
        }
    }

    @ParameterizedTest
    @CsvSource({"--add-exports=java.base/jdk.internal.module=ALL-UNNAMED, 20", "-Xmx64m, -1"})
    void aRunningProcessLoadsTheVectorModuleIfJavaLetsIt(String flag, String printed) throws IOException {
        Process process = FreshJvm.start(List.of("-Xmx64m", flag), Program.class);
        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).isEqualTo(printed);
    }
}

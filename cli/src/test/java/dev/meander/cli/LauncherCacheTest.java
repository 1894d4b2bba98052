package dev.meander.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The ahead-of-time cache must not change what a command does or says. */
class LauncherCacheTest {
    @TempDir
    Path dir;

    @Test
    void theFirstReadSaysWhyJavaCannotStart() throws IOException, InterruptedException {
        Launcher.run(dir, "MEANDER_OPTS=-Xmx1k ./meander get a").exits(Exit.FAILED, "Too small maximum heap");
    }

    @Test
    void aLargeMachineMakesACacheThatSuitsSmallHeaps() throws IOException, InterruptedException {
        Launcher.run(dir, "MEANDER_OPTS='-XX:MaxRAM=200g -XX:+PrintCommandLineFlags' ./meander get")
                .exits(Exit.INVALID, "-XX:+UseCompressedOops");
    }

    /** As in containers that share the folder. */
    @Test
    void theUnfinishedCacheOfAnotherCommandWithTheSamePidIsLeftAlone() throws IOException, InterruptedException {
        Run run = Launcher.run(dir, "echo $$; echo other >classes.aot.$$; exec ./meander get");
        run.exits(Exit.INVALID, "For more: meander");
        assertThat(dir.resolve("classes.aot." + run.out().lines().findFirst().orElseThrow()))
                .hasContent("other");
    }

    @ParameterizedTest
    @ValueSource(strings = {"MEANDER_OPTS=-Xshare:auto", "touch classes.aot; JAVA_TOOL_OPTIONS=-Xshare:off"})
    void flagsThatJavaRefusesBesideACacheLeaveItOut(String setting) throws IOException, InterruptedException {
        Launcher.run(dir, setting + " ./meander get").exits(Exit.INVALID, "For more: meander");
    }
}

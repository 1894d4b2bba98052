package dev.meander.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The files of flags that the launcher gives to commands. */
class JvmFlagsTest {
    private static final String FLAGS = "@../launch/src/main/resources/dev/meander/launch/";

    @Test
    void aMisspeltFlagIsRefused() throws IOException, InterruptedException {
        java("-XX:+UseZCG", Main.class.getName(), "--version").exits(Exit.FAILED, "UseZCG");
    }

    @Test
    void runningOutOfMemoryHasAnExitCodeOfItsOwn() throws IOException, InterruptedException {
        java("-Xmx16m", Glutton.class.getName()).exits(137, "OutOfMemoryError");
    }

    private static Run java(String... args) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                FLAGS + "common.flags",
                FLAGS + "command.flags",
                "-cp",
                System.getProperty("java.class.path")));
        command.addAll(List.of(args));
        Process process = new ProcessBuilder(command).start();
        String err = new String(process.getErrorStream().readAllBytes(), UTF_8);
        return new Run(process.waitFor(), "", err);
    }

    static final class Glutton {
        private Glutton() {}

        public static void main(String[] args) {
            System.out.println(new byte[64 << 20].length);
        }
    }
}

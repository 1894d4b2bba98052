package dev.meander.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

    @Test
    void aNameThatMovesIsFollowedWithinSeconds(@TempDir Path dir) throws IOException, InterruptedException {
        java("-Djdk.net.hosts.file=" + dir.resolve("hosts"), MovingName.class.getName())
                .ok();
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

    static final class MovingName {
        private MovingName() {}

        public static void main(String[] args) throws IOException, InterruptedException {
            Main.forgetAddressesSoon();
            Path hosts = Path.of(System.getProperty("jdk.net.hosts.file"));
            Files.writeString(hosts, "");
            assertThatThrownBy(() -> InetAddress.getAllByName("pod.test")).isInstanceOf(UnknownHostException.class);
            for (String address : List.of("127.0.0.10", "127.0.0.20")) {
                Files.writeString(hosts, address + " pod.test");
                Thread.sleep(1500);
                assertThat(InetAddress.getAllByName("pod.test")).containsExactly(InetAddress.ofLiteral(address));
            }
        }
    }

    static final class Glutton {
        private Glutton() {}

        public static void main(String[] args) {
            System.out.println(new byte[64 << 20].length);
        }
    }
}

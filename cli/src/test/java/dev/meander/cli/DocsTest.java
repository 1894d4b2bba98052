package dev.meander.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.protocol.Protocol;
import dev.meander.server.config.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import picocli.CommandLine.Command;

class DocsTest {
    @Test
    void everySettingIsDocumentedOnceAndAsItIs() throws IOException {
        List<String> rows = Arrays.stream(Setting.values())
                .map(setting -> "| `%s` | %s | %s to %s | %s |"
                        .formatted(setting.key, setting.byDefault, setting.min, setting.max, setting.meaning))
                .toList();
        assertThat(Files.readAllLines(Path.of("../docs/settings.md")).stream().filter(line -> line.startsWith("| `")))
                .containsExactlyInAnyOrderElementsOf(rows);
    }

    @Test
    void theReleaseIsNamedAsTheBuildIs() throws IOException {
        assertThat(Files.readAllLines(Path.of("../pom.xml"))).contains("  <version>" + Protocol.RELEASE + "</version>");
    }

    @Test
    void everyCommandIsDocumentedAndHasHelp() throws IOException {
        String manual = Files.readString(Path.of("../docs/cli.md"));
        for (Class<?> command : Main.class.getAnnotation(Command.class).subcommands()) {
            String name = command.getAnnotation(Command.class).name();
            assertThat(manual).contains("| `" + name);
            assertThat(Run.meander(name, "--help").ok().out()).contains("meander " + name);
        }
    }
}

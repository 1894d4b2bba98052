package dev.meander.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.protocol.Protocol;
import dev.meander.server.config.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine.Command;

class DocsTest {
    private static final Pattern LINK = Pattern.compile("]\\(([^)\\s:#]*)(?:#([^)\\s]+))?\\)");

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
    void everyLinkWithinTheProjectLeadsToAFileAndItsHeading() throws IOException {
        List<Path> pages = new ArrayList<>(List.of(Path.of("../README.md"), Path.of("../CHANGELOG.md")));
        for (String folder : List.of("../docs", "../journal")) {
            try (Stream<Path> files = Files.walk(Path.of(folder))) {
                files.filter(file -> file.toString().endsWith(".md")).forEach(pages::add);
            }
        }
        List<String> broken = new ArrayList<>();
        for (Path page : pages) {
            for (MatchResult link :
                    LINK.matcher(Files.readString(page)).results().toList()) {
                Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
                String anchor = link.group(2);
                if (!Files.exists(target) || (anchor != null && !anchors(target).contains(anchor))) {
                    broken.add(page + " " + link.group());
                }
            }
        }
        assertThat(broken).isEmpty();
    }

    /** As GitHub makes them. */
    private static Set<String> anchors(Path page) throws IOException {
        Set<String> anchors = new HashSet<>();
        for (String line : Files.readAllLines(page)) {
            if (line.startsWith("#")) {
                String name = line.toLowerCase(Locale.ROOT)
                        .replaceAll("(?U)^#+ |]\\(.*?\\)|[^\\w -]", "")
                        .replace(' ', '-');
                String anchor = name;
                for (int repeats = 1; !anchors.add(anchor); repeats++) {
                    anchor = name + "-" + repeats;
                }
            }
        }
        return anchors;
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

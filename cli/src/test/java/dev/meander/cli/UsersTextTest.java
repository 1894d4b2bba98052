package dev.meander.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Text reaches a command as it was typed, and the terminal only as text. */
class UsersTextTest {
    private static final String ESCAPES = "\\u001b]0;title\\u0007\\u001b[2J\\nImported";

    @TempDir
    Path dir;

    @ParameterizedTest
    @ValueSource(strings = {"LANG=C", "LANG=xx_XX.UTF-8", "LC_CTYPE=UTF-8", "LANG=C.UTF-8 LC_TIME=xx_XX.UTF-8"})
    void argumentsAreUtf8UnderALocaleThatIsMissing(String locale) throws IOException, InterruptedException {
        assertThat(importInto("Z\\xc3\\xbcrich", locale).ok().out()).contains("\"layer\":\"Zürich\"");
    }

    @Test
    void anArgumentThatIsNotTextIsRefused() throws IOException, InterruptedException {
        Run run = importInto("caf\\xe9", "LANG=C.UTF-8").exits(Exit.INVALID, "is not valid UTF-8");
        assertThat(run.out()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"put a 1 2 --ttl 30d", "patch a --ttl 1f", "put a 0x1p2 2", "near 1d 2 500"})
    void aNumberWithALetterIsRefused(String command) {
        Run.meander((Object[]) (command + " --cluster " + dir).split(" "))
                .exits(Exit.INVALID, "is not a decimal number");
    }

    @ParameterizedTest
    @ValueSource(strings = {"patch a --add n=-3 --add n=1", "put a 1 2 -f n=1 --field n=2"})
    void aFieldThatIsGivenTwiceIsRefused(String command) {
        Run.meander((Object[]) (command + " --cluster " + dir).split(" ")).exits(Exit.INVALID, "the field n twice");
    }

    @ParameterizedTest
    @ValueSource(strings = {"delete -hQ3k9", "put a 1 2 -hello", "put a 1 2 -lovely"})
    void aWordThatStartsLikeAShortOptionIsNotTakenForIt(String command) {
        Run.meander((Object[]) (command + " --cluster " + dir).split(" ")).exits(Exit.INVALID, "For more: meander");
    }

    @ParameterizedTest
    @ValueSource(strings = {"near 1 2 3 --order --json", "patch a --value -l", "patch a --key --layer=l"})
    void anOptionIsNoValueOfTheOneBefore(String command) {
        Run.meander((Object[]) (command + " --cluster " + dir).split(" ")).exits(Exit.INVALID, "Expected parameter");
    }

    @ParameterizedTest
    @ValueSource(strings = {"--layer=-height", "--layer -height", "--layer=-l", "--layer=--print"})
    void aValueMayStartLikeAnOption(String option) {
        Run run = Run.withInput(
                "id,lat,lon\na,1,2\n".getBytes(UTF_8), (Object[]) ("import - --print " + option).split(" "));
        assertThat(run.ok().out()).contains('"' + option.substring("--layer=".length()) + '"');
    }

    @Test
    void aBadRowCannotCommandTheTerminal() throws IOException {
        Path rows = Files.writeString(
                dir.resolve("a.jsonl"), "{\"id\":\"a\",\"lat\":1,\"lon\":1,\"fields\":{\"" + ESCAPES + "\":1}}\n");
        assertIsText(Run.meander("import", rows, "--dry-run").exits(Exit.BAD_ROWS, "line 1"));
    }

    @Test
    void aFailureCannotCommandTheTerminal() {
        assertIsText(Run.meander("import", dir.resolve("\033[2J\nImported"), "--dry-run")
                .exits(Exit.FAILED, "no such file"));
    }

    private static void assertIsText(Run run) {
        assertThat(run.err()).contains("\\x1b[2J").doesNotContain("\033", "\007", "\nImported");
    }

    /** It shows something only where the system has its German texts, as in Debian's {@code libc-l10n}. */
    @Test
    void theSystemsErrorsComeUntranslated() throws IOException, InterruptedException {
        Files.writeString(dir.resolve("a.csv"), "id,lat,lon\na,1,2\n");
        assertThat(Launcher.run(dir, "LANGUAGE=de LC_ALL=C.UTF-8 ./meander import a.csv/b.csv --print")
                        .err())
                .contains("Not a directory");
    }

    /** The layer is in the notation of the shell's printf. */
    private Run importInto(String layer, String locale) throws IOException, InterruptedException {
        Files.writeString(dir.resolve("a.csv"), "id,lat,lon\na,1,2\n");
        return Launcher.run(dir, locale + " ./meander import a.csv --print --layer \"$(printf '" + layer + "')\"");
    }
}

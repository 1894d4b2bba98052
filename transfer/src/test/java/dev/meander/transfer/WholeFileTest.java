package dev.meander.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two writers of one file that have one pid, as commands in containers do. The second runs amid the first. */
class WholeFileTest {
    @TempDir
    Path dir;

    @Test
    void eachPublishesItsOwnBytes() throws IOException {
        Path file = dir.resolve("out.csv");
        WholeFile.write(file, first -> {
            first.write("first".getBytes(UTF_8));
            WholeFile.write(file, second -> second.write("second".getBytes(UTF_8)));
            assertThat(file).hasContent("second");
        });

        assertThat(file).hasContent("first");
        assertThat(dir.toFile().list()).containsExactly("out.csv");
    }

    @Test
    void oneThatFailsTakesNothingFromTheOther() throws IOException {
        Path file = Files.writeString(dir.resolve("out.csv"), "previous");
        WholeFile.write(file, first -> {
            first.write("first".getBytes(UTF_8));
            assertThatThrownBy(() -> WholeFile.write(file, second -> {
                        second.write("sec".getBytes(UTF_8));
                        throw new IOException("cut short");
                    }))
                    .hasMessage("cut short");
            assertThat(file).hasContent("previous");
        });

        assertThat(file).hasContent("first");
        assertThat(dir.toFile().list()).containsExactly("out.csv");
    }
}

package dev.meander.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WholeFileTest {
    @TempDir
    Path dir;

    /** Two writers of one file may have one pid, as commands in containers do. The second runs amid the first. */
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
    void aNameMayBeAsLongAsTheDiskAllows() throws IOException {
        Path file = dir.resolve("x".repeat(251) + ".csv");
        WholeFile.write(file, out -> out.write('a'));
        assertThat(file).hasContent("a");
    }

    @ParameterizedTest
    @CsvSource({",rw-------", "rw-r--r--,rw-------", "rw-rw-r--,rw-------", "rw-r-----,rw-r-----"})
    void nobodyButItsOwnerAndAChosenGroupCanReadIt(@Nullable String before, String after) throws IOException {
        Path file = dir.resolve("out.csv");
        if (before != null) {
            Files.setPosixFilePermissions(Files.createFile(file), PosixFilePermissions.fromString(before));
        }
        WholeFile.write(file, out -> out.write('a'));
        assertThat(Files.getPosixFilePermissions(file)).isEqualTo(PosixFilePermissions.fromString(after));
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

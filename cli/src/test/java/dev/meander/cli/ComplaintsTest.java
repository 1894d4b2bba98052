package dev.meander.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ComplaintsTest {
    @Test
    void aRepeatedComplaintIsCountedAndHidesNoOther(@TempDir Path dir) throws IOException {
        StringBuilder text = new StringBuilder("id,lat,lon\ngood,1,2\n");
        for (int i = 0; i < 1500; i++) {
            text.append("a%d,x%d,2\n".formatted(i, i));
        }
        Path file = Files.writeString(dir.resolve("a.csv"), text + "last,1,\n");

        String brief = Run.meander("import", file, "--dry-run")
                .exits(Exit.BAD_ROWS, "1,480 more of one kind")
                .err();
        assertThat(brief).contains("line 1503: the longitude is empty");
        assertThat(brief.lines().filter(line -> line.contains("is not a number")))
                .hasSize(21);

        String full = Run.meander("import", file, "--dry-run", "--all-bad-rows")
                .exits(Exit.BAD_ROWS, "line 700")
                .err();
        assertThat(full.lines().filter(line -> line.contains("is not a number")))
                .hasSize(1500);
    }
}

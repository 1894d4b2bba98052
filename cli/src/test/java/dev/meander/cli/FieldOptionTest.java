package dev.meander.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FieldOptionTest {
    @Test
    void aTextBecomesTheSameFieldAsInAnImport(@TempDir Path dir) throws IOException {
        List<String> texts =
                List.of("+4917612345678", "12E3", "1234e56", "007", "0.1234567890123456789", "True", "-2.5", "1.5e3");
        List<String> names = List.of("a", "b", "c", "d", "e", "f", "g", "h");
        Path table = Files.writeString(
                dir.resolve("a.csv"),
                "id,lat,lon," + String.join(",", names) + "\nx,1,2," + String.join(",", texts) + "\n");
        List<Object> put = new ArrayList<>(List.of("put", "x", 1, 2));
        List<Object> load = new ArrayList<>(List.of("import", table, "--print"));
        for (int i = 0; i < names.size(); i++) {
            put.add("--field=" + names.get(i) + "=" + texts.get(i));
            load.add("--field-column=" + names.get(i));
        }
        Path cluster = dir.resolve("cluster");
        Run.meander("cluster", "start", "--dir", cluster, "--nodes", 1, "--port", 0)
                .ok();
        try {
            assertThat(Run.on(cluster, put.toArray()).ok().err()).contains("12E3 is stored as a text");
            assertThat(Run.on(cluster, "export", "--format", "jsonl").ok().out())
                    .contains("\"+4917612345678\"", "\"12E3\"", ":true", ":1500")
                    .isEqualTo(Run.meander(load.toArray()).ok().out());
        } finally {
            Run.meander("cluster", "stop", "--dir", cluster);
        }
    }
}

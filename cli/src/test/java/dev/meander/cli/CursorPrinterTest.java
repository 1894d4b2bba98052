package dev.meander.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CursorPrinterTest {
    @Test
    void whatHasBeenPrintedIsSyncedBeforeItsCursorIsSaved(@TempDir Path dir) throws IOException {
        Path file = Files.writeString(dir.resolve("cursor"), "old\n");
        List<String> syncs = new ArrayList<>();
        class Log extends ByteArrayOutputStream implements Terminal.Syncable {
            @Override
            public void sync() throws IOException {
                syncs.add(toString(UTF_8) + Files.readString(file));
            }
        }

        Terminal terminal = new Terminal(InputStream.nullInputStream(), new Log(), System.err, false);
        try (CursorPrinter printer = new CursorPrinter(terminal, file, "old")) {
            printer.print("put\n".getBytes(UTF_8), "new");
            printer.save("new");
        }

        assertThat(syncs).containsExactly("put\nold\n");
        assertThat(file).hasContent("new");
    }
}

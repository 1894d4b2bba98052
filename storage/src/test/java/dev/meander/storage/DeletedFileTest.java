package dev.meander.storage;

import static dev.meander.storage.DeletedFile.PIECE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeletedFileTest {
    @Test
    void theNameGoesAtOnceAndTheSpaceInPieces(@TempDir Path dir) throws IOException {
        Path run = Files.write(dir.resolve("1.run"), new byte[2 * PIECE_BYTES + 5]);
        Path witness = Files.createLink(dir.resolve("witness"), run);
        List<Long> sizes = new ArrayList<>();

        try (DeletedFile deleted = new DeletedFile(run)) {
            assertThat(run).doesNotExist();
            deleted.shrink(() -> sizes.add(witness.toFile().length()));
        }

        assertThat(sizes).containsExactly(PIECE_BYTES + 5L, 5L, 0L);
    }
}

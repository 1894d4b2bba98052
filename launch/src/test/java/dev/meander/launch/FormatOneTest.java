package dev.meander.launch;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Item;
import dev.meander.client.MeanderClient;
import dev.meander.client.Search;
import dev.meander.client.Write;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** Users have folders like this one. If it stops opening, change the code and never the archive. */
class FormatOneTest {
    private static final Path ARCHIVE = Path.of("src/test/resources/format-1.zip");

    @Test
    void aKilledServersFolderOpensWithEveryItem(@TempDir Path dir) throws IOException {
        LocalCluster cluster = LocalCluster.create(dir, 1, Map.of());
        Path folder = cluster.folder("n1");
        List<Item> items;
        try (FileSystem zip = FileSystems.newFileSystem(ARCHIVE)) {
            items = List.of(new JsonMapper().readValue(Files.readAllBytes(zip.getPath("items.json")), Item[].class));
            SampleFolder.copy(zip.getPath("folder"), folder);
        }
        assertThat(items).hasSize(SampleFolder.ITEMS);
        assertThat(contents(folder.resolve("data/log"))).contains(SampleFolder.LATE);
        assertThat(contents(folder.resolve("data/runs"))).contains("b100").doesNotContain(SampleFolder.LATE);

        try {
            cluster.start();
            assertHoldsExactly(cluster, items);
            // Once more, from the checkpoint that today's code has laid over the old one.
            cluster.stop();
            cluster.start();
            assertHoldsExactly(cluster, items);
            try (MeanderClient client = cluster.connect()) {
                Item item = items.getFirst();
                Write move = Write.put(item.layer(), item.id(), 1, 2, item.value());
                assertThat(client.write(move.ifVersion(item.version())).version())
                        .isGreaterThan(item.version());
            }
        } finally {
            cluster.kill();
        }
    }

    private static void assertHoldsExactly(LocalCluster cluster, List<Item> items) {
        try (MeanderClient client = cluster.connect()) {
            assertThat(client.search(Search.circle(0, 0, 21_000_000)).items())
                    .containsExactlyInAnyOrderElementsOf(items);
            List<Item> exported = new ArrayList<>();
            client.export(List.of(), exported::addAll);
            assertThat(exported).containsExactlyInAnyOrderElementsOf(items);
            for (Item item : items) {
                assertThat(client.get(item.layer(), item.id())).contains(item);
                assertThat(client.search(
                                        Search.circle(item.lat(), item.lon(), 0).layers(item.layer()))
                                .items())
                        .contains(item);
            }
            SampleFolder.DELETED.forEach(
                    id -> assertThat(client.get("bikes", id)).isEmpty());
        }
    }

    private static String contents(Path folder) throws IOException {
        StringBuilder all = new StringBuilder();
        for (Path file : SampleFolder.files(folder)) {
            all.append(Files.readString(file, ISO_8859_1));
        }
        return all.toString();
    }
}

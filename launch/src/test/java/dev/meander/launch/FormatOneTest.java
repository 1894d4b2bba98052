package dev.meander.launch;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import dev.meander.client.Item;
import dev.meander.client.MeanderClient;
import dev.meander.client.Search;
import dev.meander.client.Write;
import dev.meander.geo.Geo;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/** Users have folders like these. If one stops opening, change the code and never the archive. */
class FormatOneTest {
    static final Path ARCHIVES = Path.of("src/test/resources");

    @Test
    void aKilledServersFolderOpensWithEveryItem(@TempDir Path dir) throws IOException {
        LocalCluster cluster = LocalCluster.create(dir, 1, Map.of());
        assertOpens(cluster, unpack("format-1.zip", 1, cluster));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "format-1-expected-import.zip",
                "format-1-items-before.zip",
                "format-1-fresh.zip",
                "format-1-0.2.0.zip"
            })
    void soDoesOneThatExpectsAnImport(String archive, @TempDir Path dir) throws IOException {
        LocalCluster cluster = LocalCluster.create(dir, 1, Map.of());
        List<Item> items = unpack(archive, 1, cluster);
        Path data = cluster.folder("n1").resolve("data");
        assertThat(contents(data.resolve("log"))).contains(stored(SampleFolder.LATE_IMPORT));
        assertThat(contents(data.resolve("catalog")))
                .contains(stored(SampleFolder.EARLY_IMPORT))
                .doesNotContain(stored(SampleFolder.LATE_IMPORT));
        assertOpens(cluster, items);
    }

    /** Returns the items that the folder's server had acknowledged. */
    static List<Item> unpack(String archive, int format, LocalCluster cluster) throws IOException {
        Path folder = cluster.folder("n1");
        List<Item> items;
        try (FileSystem zip = FileSystems.newFileSystem(ARCHIVES.resolve(archive))) {
            items = List.of(new JsonMapper().readValue(Files.readAllBytes(zip.getPath("items.json")), Item[].class));
            SampleFolder.copy(zip.getPath("folder"), folder);
        }
        assertThat(items).hasSize(SampleFolder.ITEMS);
        assertThat(folder.resolve("data/format")).content().startsWith("meander data format " + format + " ");
        assertThat(contents(folder.resolve("data/log"))).contains(SampleFolder.LATE);
        assertThat(contents(folder.resolve("data/runs"))).contains("b100").doesNotContain(SampleFolder.LATE);
        return items;
    }

    static void assertOpens(LocalCluster cluster, List<Item> items) throws IOException {
        try {
            cluster.start();
            assertHoldsExactly(cluster, items);
            assertThat(cluster.folder("n1").resolve("data/format")).content().startsWith("meander data format 2 ");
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

    /** The place's cell, as the sample of an import holds it. */
    private static String stored(SampleFolder.Place place) {
        return new String(Longs.toByteArray(Long.reverseBytes(Geo.cell(place.lat(), place.lon()))), ISO_8859_1);
    }

    private static String contents(Path folder) throws IOException {
        StringBuilder all = new StringBuilder();
        for (Path file : SampleFolder.files(folder)) {
            all.append(Files.readString(file, ISO_8859_1));
        }
        return all.toString();
    }
}

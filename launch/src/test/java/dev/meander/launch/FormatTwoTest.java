package dev.meander.launch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.ChangePage;
import dev.meander.client.Feed;
import dev.meander.client.Item;
import dev.meander.client.ItemChange;
import dev.meander.client.MeanderClient;
import dev.meander.client.Search;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/** Users have folders like this. If it stops opening, change the code and never the archive. */
class FormatTwoTest {
    private static final Search EVERYWHERE = Search.circle(0, 0, 21_000_000);

    @ParameterizedTest
    @ValueSource(strings = {"format-2-0.3.0.zip", "format-2-0.4.0.zip"})
    void aFolderThatWasKilledMidWriteOpensWithItsFieldsDeadlinesAndDrops(String archive, @TempDir Path dir)
            throws IOException {
        assertOpens(archive, dir, _ -> {});
    }

    @ParameterizedTest
    @ValueSource(strings = {"format-2-0.5.0.zip", "format-2-0.6.0.zip"})
    void oneOfClusterVersion3OrLaterAlsoHasItsImportsAndItsHistory(String archive, @TempDir Path dir)
            throws IOException {
        String cursor = new String(read(archive, "cursor"), UTF_8);
        assertOpens(archive, dir, client -> {
            List<Item> imported =
                    client.search(EVERYWHERE.layers(SampleFolder.IMPORTED)).items();
            assertThat(imported)
                    .hasSize(SampleFolder.IMPORTED_ITEMS)
                    .allMatch(item -> item.fields().equals(SampleFolder.importedFields(Integer.parseInt(item.id()))))
                    .allSatisfy(item ->
                            assertThat(client.get(item.layer(), item.id())).contains(item));
            assertThat(changesAfter(client, cursor))
                    .map(ItemChange::item)
                    .containsExactlyInAnyOrderElementsOf(imported);
            client.dropLayer(SampleFolder.IMPORTED);
        });
    }

    private static List<ItemChange> changesAfter(MeanderClient client, String cursor) {
        List<ItemChange> changes = new ArrayList<>();
        ChangePage page;
        do {
            page = client.changes(Feed.of(SampleFolder.IMPORTED).after(cursor));
            changes.addAll(page.changes());
            cursor = page.cursor();
        } while (page.more());
        return changes;
    }

    private static byte[] read(String archive, String file) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(FormatOneTest.ARCHIVES.resolve(archive))) {
            return Files.readAllBytes(zip.getPath(file));
        }
    }

    /** @param checkOwnLayers checks the layers that earlier archives lack, and drops them */
    private static void assertOpens(String archive, Path dir, Consumer<MeanderClient> checkOwnLayers)
            throws IOException {
        LocalCluster cluster = LocalCluster.create(dir, 1, Map.of());
        List<Item> items = FormatOneTest.unpack(archive, 2, cluster);
        try {
            cluster.start();
            try (MeanderClient client = cluster.connect()) {
                checkOwnLayers.accept(client);
                assertLastWritesAreWholeOrAbsent(client, archive);
                assertDeadlinesHold(client);
                assertThat(client.layers().keySet()).doesNotContainAnyElementsOf(SampleFolder.DROPPED);
                assertThat(client.search(EVERYWHERE.where("ok=true")).items())
                        .isNotEmpty()
                        .containsExactlyInAnyOrderElementsOf(items.stream()
                                .filter(item -> item.fields().containsKey("ok"))
                                .toList());
                client.dropLayer(SampleFolder.BUSY);
                client.dropLayer(SampleFolder.BRIEF);
            }
            FormatOneTest.assertOpens(cluster, items);
        } finally {
            cluster.kill();
        }
    }

    private static void assertLastWritesAreWholeOrAbsent(MeanderClient client, String archive) throws IOException {
        String[] acknowledged = new JsonMapper().readValue(read(archive, "busy.json"), String[].class);
        List<Item> exported = new ArrayList<>();
        client.export(List.of(SampleFolder.BUSY), exported::addAll);
        assertThat(exported).allMatch(item -> item.text().equals(item.id()));
        assertThat(exported.stream().map(Item::id)).contains(acknowledged);
        // Those that the homes had logged, and the ground had not, are on their way.
        assertThat(Starting.poll(
                        Duration.ofSeconds(30),
                        () -> client.count(EVERYWHERE.layers(SampleFolder.BUSY)) == exported.size()))
                .isTrue();
    }

    private static void assertDeadlinesHold(MeanderClient client) {
        // On a machine whose clock is behind the archive's, the item is not due yet.
        assertThat(Starting.poll(
                        Duration.ofSeconds(30),
                        () -> client.get(SampleFolder.BRIEF, SampleFolder.BRIEF).stream()
                                .allMatch(item ->
                                        Objects.requireNonNull(item.timeLeft()).toSeconds() > 30)))
                .isTrue();
        assertThat(client.get("bikes", "b133").orElseThrow().timeLeft()).isGreaterThan(Duration.ofDays(365 * 50));
        assertThat(client.get("bikes", "b123").orElseThrow().timeLeft()).isNull();
    }
}

package dev.meander.client;

import static dev.meander.wire.Message.BodyCase.FETCH;
import static dev.meander.wire.Message.BodyCase.SCAN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.protocol.NameSlices;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExportTest {
    private static final int ITEMS = 6000;
    private static final List<String> IDS =
            IntStream.range(0, ITEMS).mapToObj(i -> "id" + i).toList();

    private final FakeCluster cluster = new FakeCluster(3, 1);
    private final Random random = new Random(1);

    @BeforeEach
    void fill() {
        IDS.forEach(this::putAnywhere);
    }

    /** The smaller memory holds a third of the names. */
    @ParameterizedTest
    @ValueSource(longs = {1 << 20, 20_000})
    void itemsThatMoveToAndFroComeOnce(long memory) {
        exportAmidMoves(cluster.client(options -> options.withMaxAnswerBytes(memory)), memory == 20_000 ? 3 : 1);
    }

    @Test
    void namesThatDoNotFitGoToTheScratchFolderAndTheGroundIsReadOnce(@TempDir Path scratch) {
        AsyncClient client = cluster.client(options -> options.withMaxAnswerBytes(20_000));
        client.setScratchFolder(scratch);

        exportAmidMoves(client, 1);
        assertThat(scratch).isEmptyDirectory();
    }

    @Test
    void aScratchFolderWithoutRoomLeavesItToPasses(@TempDir Path parent) {
        AsyncClient client = cluster.client(options -> options.withMaxAnswerBytes(20_000));
        client.setScratchFolder(parent.resolve("missing"));

        exportAmidMoves(client, 3);
    }

    private void exportAmidMoves(AsyncClient client, int passes) {
        Pages<List<Item>> pages = client.export(List.of());
        List<String> given = new ArrayList<>();
        for (Optional<List<Item>> page = cluster.loop.await(pages.next());
                page.isPresent();
                page = cluster.loop.await(pages.next())) {
            page.get().forEach(item -> given.add(item.id()));
            IntStream.range(0, 20).forEach(i -> putAnywhere(IDS.get(random.nextInt(ITEMS))));
            cluster.store.forgetNotes();
        }

        assertThat(given.stream().sorted().toList())
                .isEqualTo(IDS.stream().sorted().toList());
        assertThat(cluster.received(FETCH)).isNotEmpty();
        assertThat(cluster.received(SCAN).stream()
                        .map(scan -> scan.getScan().getHomes())
                        .distinct())
                .hasSize(passes);
    }

    @Test
    void itemsThatStayAreNotLookedUp() {
        assertThat(ids(cluster.client(options -> options).export(List.of()))).hasSize(ITEMS);
        assertThat(cluster.received(FETCH)).isEmpty();
    }

    @Test
    void aSmallLayerIsLookedUpRatherThanAllGroundRead() {
        cluster.store.put("few", "one", 1, 2);

        assertThat(ids(cluster.client(options -> options).export(List.of("few"))))
                .containsExactly("one");
        assertThat(cluster.received(SCAN)).isEmpty();
    }

    @Test
    void eachSliceHasTheNamesThatHashIntoIt() {
        AsyncClient client = cluster.client(options -> options);
        for (int slice = 0; slice < 7; slice++) {
            int own = slice;
            assertThat(ids(client.export(List.of(), slice, 7)))
                    .containsExactlyInAnyOrderElementsOf(IDS.stream()
                            .filter(id -> NameSlices.of(FakeStore.name("a", id), 7) == own)
                            .toList());
        }
    }

    private List<String> ids(Pages<List<Item>> pages) {
        return cluster.read(pages).stream().flatMap(List::stream).map(Item::id).toList();
    }

    private void putAnywhere(String id) {
        cluster.store.put("a", id, random.nextDouble(-80, 80), random.nextDouble(-180, 180));
    }
}

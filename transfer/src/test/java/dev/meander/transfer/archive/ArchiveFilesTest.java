package dev.meander.transfer.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.meander.client.RecordPage;
import dev.meander.protocol.HistoryRecord;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Rows;
import dev.meander.transfer.Definitions;
import dev.meander.transfer.SealedJson;
import dev.meander.transfer.backup.OneLayer;
import dev.meander.transfer.backup.Share;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An archive with a base of one item, and three files of changes with one put each. */
class ArchiveFilesTest {
    private static final Instant LAST = Instant.ofEpochMilli(3000);

    record DefinitionsOf070(int format, Definitions definitions) {}

    @TempDir
    Path dir;

    @TempDir
    Path scratch;

    @BeforeEach
    void write() throws IOException {
        write(dir);
    }

    private static void write(Path into) throws IOException {
        try (ShareFolder folder = Archive.write(into, Share.WHOLE)) {
            Catalog catalog = folder.catalog().withNewBase(page(1), 0);
            Base base = requireNonNull(catalog.unfinished());
            folder.append(base.series(), 0, frame(0));
            folder.commit(
                    catalog.withUnfinished(base.extended(frame(0), page(1)).passed(frame(1).bytes(), 1000, 1000)));
        }
        Files.write(
                into.resolve("archive.definitions.json"),
                new SealedJson("archive", "definitions", 1).encode(new DefinitionsOf070(1, Definitions.NONE)));
        for (int second = 1; second <= 3; second++) {
            append(into, second, true);
        }
    }

    @Test
    void everyChangedByteIsFoundAndItsFileNamed() throws IOException {
        for (Path file : files(dir)) {
            byte[] good = Files.readAllBytes(file);
            for (int at = 0; at < good.length; at++) {
                byte[] bad = good.clone();
                bad[at] ^= 0x10;
                Files.write(file, bad);
                assertThatThrownBy(() -> ids(LAST)).hasMessageContaining(file.toString());
            }
            Files.write(file, good);
        }
        assertThat(new Archive(dir).check()).isEmpty();
    }

    @Test
    void aFileThatIsCutMissingOrOfAnotherArchiveIsNamed(@TempDir Path other) throws IOException {
        write(other);
        for (Path file : files(dir.resolve(Catalog.CHANGES))) {
            byte[] good = Files.readAllBytes(file);
            for (byte[] bad : List.of(
                    new byte[0],
                    Arrays.copyOf(good, good.length - 1),
                    Files.readAllBytes(other.resolve(dir.relativize(file))))) {
                Files.write(file, bad);
                assertThat(new Archive(dir).check()).singleElement().asString().contains(file.toString());
            }
            Files.delete(file);
            assertThatThrownBy(() -> ids(LAST))
                    .hasMessageContaining(dir.resolve(Catalog.CHANGES).toString());
            Files.write(file, good);
        }
    }

    @Test
    void damageCostsOnlyTheTimesThatNeedItsFile() throws IOException {
        Files.delete(files(dir.resolve(Catalog.CHANGES)).getLast());

        assertThat(ids(Instant.ofEpochMilli(2000))).containsExactlyInAnyOrder("0", "1", "2");
        try (ShareFolder folder = Archive.write(dir, Share.WHOLE)) {
            assertThat(folder.cutShort()).hasSize(1);
        }
        assertThat(new Archive(dir).latest()).isEqualTo(Instant.ofEpochMilli(2000));
    }

    @Test
    void aBaseThatIsFoundCutShortServesNoTime() throws IOException {
        Files.write(files(dir.resolve("base-1")).getLast(), new byte[9]);
        Archive.write(dir, Share.WHOLE).close();

        assertThat(new Archive(dir).periods()).isEmpty();
    }

    @Test
    void whatACrashLeavesAfterTheLastCommitIsUndone() throws IOException {
        Files.write(files(dir.resolve(Catalog.CHANGES)).getLast(), new byte[99], APPEND);
        Files.write(Files.createDirectory(dir.resolve("base-2")).resolve("0".repeat(18)), new byte[9]);
        assertThat(ids(LAST)).hasSize(4);
        append(dir, 4, false);
        append(dir, 5, true);

        assertThat(ids(Instant.ofEpochMilli(5000))).containsExactlyInAnyOrder("0", "1", "2", "3", "5");
        assertThat(dir.resolve("base-2")).doesNotExist();
    }

    @Test
    void anItemThatChangedWhileTheBaseWasReadIsThereThoughItsServersClockIsAhead() throws IOException {
        assertThat(ids(Instant.ofEpochMilli(1000))).containsExactlyInAnyOrder("0", "1");
    }

    @Test
    void aFolderThatCannotBeReadIsNotTakenForLost() throws IOException {
        Path base = dir.resolve("base-1");
        Path away = Files.move(base, dir.resolve("away"));
        Files.createSymbolicLink(base, base);
        assertThatThrownBy(() -> Archive.write(dir, Share.WHOLE)).isInstanceOf(FileSystemException.class);

        Files.move(away, deleted(base));
        assertThat(ids(LAST)).hasSize(4);
    }

    @Test
    void changesThatAreMissingAtAStartCostNoBase() throws IOException {
        Path away = Files.move(dir.resolve(Catalog.CHANGES), dir.resolve("away"));
        Archive.write(dir, Share.WHOLE).close();
        Archive.write(dir, Share.WHOLE).close();
        assertThat(new Archive(dir).periods()).isEmpty();

        Files.move(away, dir.resolve(Catalog.CHANGES));
        Files.move(dir.resolve("archive.set-aside-1.json"), deleted(dir.resolve("archive.json")));
        assertThat(ids(LAST)).hasSize(4);
    }

    @Test
    void missingDefinitionsAreDamage() throws IOException {
        String file = deleted(dir.resolve("archive.definitions.json")).toString();

        assertThat(new Archive(dir).check()).singleElement().asString().contains(file);
        assertThatThrownBy(() -> ids(LAST)).hasMessageContaining(file);
    }

    @Test
    void whatIsPrunedDuringACheckIsNoDamage() throws IOException {
        Archive reader = new Archive(dir);
        try (ShareFolder folder = Archive.write(dir, Share.WHOLE)) {
            long end = folder.catalog().head().bytes();
            Catalog catalog = folder.catalog().withNewBase(page(3), end - frame(3).bytes());
            folder.commit(
                    catalog.withUnfinished(requireNonNull(catalog.unfinished()).passed(end, 3000, 3000)));
            folder.commit(folder.catalog().pruned(3000));
        }

        assertThat(dir.resolve("base-1")).doesNotExist();
        assertThat(reader.check()).isEmpty();
    }

    @Test
    void deadlinesCountFromAClusterTimeThatHasGoneBack() throws IOException {
        try (ShareFolder folder = Archive.write(dir, Share.WHOLE)) {
            for (Frame frame :
                    List.of(new Frame(4000, 4000, 1500, List.of()), new Frame(5000, 5000, 2500, List.of()))) {
                folder.append(Catalog.CHANGES, folder.catalog().head().bytes(), frame);
                folder.commit(folder.catalog().extended(frame, page(5)));
            }

            assertThat(new Replay(folder, 3500).run(_ -> {})).isEqualTo(1500);
            assertThat(new Replay(folder, 4500).run(_ -> {})).isEqualTo(2000);
        }
    }

    @Test
    void everyShareOfARestoreKnowsWhetherTheLayerHasAnyItem() throws IOException {
        try (Moment moment = new Archive(dir).at(LAST, null, scratch)) {
            for (int part = 0; part < moment.parts(); part++) {
                int own = part;
                new OneLayer(moment, "bikes", "bikes").prepare(other -> other == own);
            }
            assertThatThrownBy(() -> new OneLayer(moment, "bike", "bike").prepare(part -> part % 2 == 0))
                    .hasMessageContaining("has no item");
        }
    }

    private static Path deleted(Path file) throws IOException {
        Files.delete(file);
        return file;
    }

    private List<String> ids(Instant time) throws IOException {
        List<String> ids = new ArrayList<>();
        try (Moment moment = new Archive(dir).at(time, null, scratch)) {
            moment.prepare(_ -> true);
            for (int part = 0; part < moment.parts(); part++) {
                moment.read(part, row -> ids.add(row.id()));
            }
        }
        return ids;
    }

    private static void append(Path into, int second, boolean commits) throws IOException {
        try (ShareFolder folder = Archive.write(into, Share.WHOLE)) {
            folder.append(Catalog.CHANGES, folder.catalog().head().bytes(), frame(second));
            if (commits) {
                folder.commit(folder.catalog().extended(frame(second), page(second)));
            }
        }
    }

    /** Its server's clock is half a second ahead. */
    private static Frame frame(int second) {
        ItemName name =
                ItemName.of("bikes".getBytes(UTF_8), Integer.toString(second).getBytes(UTF_8));
        byte[] row = Rows.of(name, 1, 2, 1 + second, ByteString.EMPTY, ByteString.EMPTY);
        long millis = 1000L * second;
        return new Frame(
                millis,
                millis,
                millis,
                List.of(HistoryRecord.put(second, 0, name, row, HistoryRecord.NO_ORIGIN, 1000 * (millis + 500))));
    }

    private static RecordPage page(int second) {
        return new RecordPage(List.of(), "cursor", 7, 0, second, second, 1000L * second);
    }

    private static List<Path> files(Path folder) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            return files.filter(file -> Files.isRegularFile(file)
                            && !file.endsWith("archive.lock")
                            && !file.endsWith("archive.reserve"))
                    .sorted()
                    .toList();
        }
    }
}

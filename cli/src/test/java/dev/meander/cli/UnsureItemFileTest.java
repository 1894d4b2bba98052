package dev.meander.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.meander.protocol.Attributes;
import dev.meander.protocol.ItemName;
import dev.meander.server.recovery.coordinator.UnsureFile.Removed;
import dev.meander.wire.Change;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnsureItemFileTest {
    @TempDir
    Path dir;

    @Test
    void importReadsEveryRowWithItsValueAndFields() throws IOException {
        UnsureItemFile file = new UnsureItemFile(dir.resolve("new"), _ -> {});
        file.append(List.of(row("a", ByteString.copyFromUtf8("two\nlines"), Map.of("state", "free"))), 1);
        String path = file.append(List.of(row("b", ByteString.copyFrom(new byte[] {-1}), Map.of())), 1);

        assertThat(Run.meander("import", "--print", path).ok().out().lines())
                .containsExactly(
                        "{\"layer\":\"bikes\",\"id\":\"a\",\"lat\":48.85,\"lon\":2.35,\"value\":\"two\\nlines\",\"fields\":{\"state\":\"free\"}}",
                        "{\"layer\":\"bikes\",\"id\":\"b\",\"lat\":48.85,\"lon\":2.35,\"value_base64\":\"/w==\"}");
        assertThat(Files.getPosixFilePermissions(Path.of(path)))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @Test
    void aTimeToLiveCountsFromTheClustersTime() throws IOException {
        Change row = row("a", ByteString.EMPTY, Map.of()).toBuilder()
                .setAttributes(Attributes.withDeadline(ByteString.EMPTY, 605_000))
                .build();

        String path = new UnsureItemFile(dir, _ -> {}).append(List.of(row), 5_000);

        assertThat(Files.readString(Path.of(path))).contains("\"ttl_s\":600");
    }

    @Test
    void rowsThatAreNoNewerThanWhatWasPutBackLeaveTheFile() throws IOException {
        UnsureItemFile file = new UnsureItemFile(dir, _ -> {});
        List<Change> rows = Stream.of("a", "b")
                .map(id -> row(id, ByteString.EMPTY, Map.of()).toBuilder()
                        .setVersion(5)
                        .build())
                .toList();
        ItemName a = ItemName.of(rows.getFirst().getName());
        ItemName b = ItemName.of(rows.getLast().getName());
        String path = file.append(rows, 1);

        assertThat(file.remove(List.of(path), name -> name.equals(a) ? 5 : 4))
                .isEqualTo(new Removed(Set.of(a), Set.of()));
        assertThat(Files.readAllLines(Path.of(path))).singleElement().asString().contains("\"id\":\"b\"");
        assertThat(file.remove(List.of(path), _ -> 6)).isEqualTo(new Removed(Set.of(b), Set.of(path)));
        assertThat(dir).isEmptyDirectory();
    }

    @Test
    void theyAlsoLeaveTheFileOfAnInterruptedRunWhichTheOperatorHasEdited() throws IOException {
        Change row =
                row("é\n", ByteString.EMPTY, Map.of()).toBuilder().setVersion(5).build();
        ItemName name = ItemName.of(row.getName());
        Path path = Path.of(new UnsureItemFile(dir, _ -> {}).append(List.of(row), 1));
        Files.writeString(path, "a remark\n\n" + Files.readString(path));
        List<String> files = List.of(dir.resolve("of-another-machine").toString(), path.toString());

        Removed removed = new UnsureItemFile(dir.resolve("next"), _ -> {}).remove(files, _ -> 5);

        assertThat(removed).isEqualTo(new Removed(Set.of(name), Set.of()));
        assertThat(Files.readString(path)).isEqualTo("a remark\n\n");
    }

    @Test
    void aFolderThatCannotBeWrittenStopsTheRun() throws IOException {
        UnsureItemFile file = new UnsureItemFile(Files.createFile(dir.resolve("taken")), _ -> {});

        assertThatThrownBy(() -> file.append(List.of(row("a", ByteString.EMPTY, Map.of())), 1))
                .hasMessageContainingAll("cannot write", "--unsure-dir");
    }

    private static Change row(String id, ByteString value, Map<String, Object> fields) {
        return Change.newBuilder()
                .setName(
                        ItemName.of("bikes".getBytes(UTF_8), id.getBytes(UTF_8)).toWire())
                .setLat(48.85)
                .setLon(2.35)
                .setValue(value)
                .setAttributes(ByteString.copyFrom(Attributes.of(fields, false)))
                .build();
    }
}

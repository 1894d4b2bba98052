package dev.meander.server.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Wire;
import dev.meander.server.range.store.SavedState;
import dev.meander.storage.Disk;
import dev.meander.wire.Change;
import dev.meander.wire.Command;
import dev.meander.wire.NodeRecord;
import dev.meander.wire.Patch;
import dev.meander.wire.RecoveryReply;
import dev.meander.wire.RecoveryRequest;
import dev.meander.wire.ReplicaRecord;
import dev.meander.wire.StepRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SetAsideSearchTest {
    @Test
    void onlyAStepWithAWholeItemIsAFind() {
        Change put = step(1, 10).setValue(ByteString.copyFromUtf8("whole")).build();
        Change patch =
                step(1, 20).setPatch(Patch.newBuilder().setKeepValue(true)).build();
        Change check = step(1, 30).setCheck(ByteString.EMPTY).build();
        Change piece = step(1, 40).setShapeStep(ByteString.EMPTY).build();
        assertThat(search(List.of(put, patch, check, piece), Key.FIRST).getFoundList())
                .containsExactly(put);
    }

    @Test
    void pagesTogetherHoldEveryFindOnce() {
        ByteString value = ByteString.copyFrom(new byte[ItemName.MAX_VALUE_BYTES]);
        List<Change> puts = IntStream.range(0, 10)
                .mapToObj(cell -> step(cell, 10).setValue(value).build())
                .toList();
        List<Long> cells = new ArrayList<>();
        RecoveryReply page = RecoveryReply.getDefaultInstance();
        do {
            page = search(puts.reversed(), Wire.key(page.getNext()));
            assertThat(page.getFoundCount()).isBetween(1, 4);
            page.getFoundList().forEach(found -> cells.add(found.getCell()));
        } while (!page.getNextFolder().isEmpty());
        assertThat(cells).isEqualTo(Lists.transform(puts, Change::getCell));
    }

    private static Change.Builder step(long cell, long version) {
        return Change.newBuilder()
                .setName(ByteString.copyFromUtf8("\1ab"))
                .setArrive(true)
                .setCell(cell)
                .setVersion(version);
    }

    /** In a folder with no rows, and these steps in its log. */
    private static RecoveryReply search(List<Change> logged, Key from) {
        ReplicaRecord.Builder record = ReplicaRecord.newBuilder();
        Command command = Command.newBuilder()
                .setSteps(StepRequest.newBuilder().addAllSteps(logged))
                .build();
        record.getRaftBuilder().addEntriesBuilder().setCommand(command.toByteString());
        SortedMap<Long, byte[]> records = new TreeMap<>(Map.of(
                1L,
                NodeRecord.newBuilder()
                        .setFormat(1)
                        .setNode(7)
                        .setCluster(1)
                        .build()
                        .toByteArray(),
                1L << 20,
                record.build().toByteArray()));
        SetAside folder = new SetAside() {
            @Override
            public void list(Consumer<Listing> done) {
                done.accept(new Listing(
                        new TreeMap<>(Map.of("old", new Disk.Recovered(records, List.of(), false))), List.of()));
            }

            @Override
            public void read(String name, Span span, Disk.RowReader reader, Runnable done, Consumer<String> failed) {
                done.run();
            }
        };
        RecoveryRequest.Builder request = RecoveryRequest.newBuilder().setKey(Wire.of(from));
        request.getSearchBuilder().addNames(logged.getFirst().getName()).addNodes(7);
        List<RecoveryReply> pages = new ArrayList<>();
        SetAsideSearch.run(
                request.build(),
                (_, _, _) -> {
                    throw new AssertionError("only folders are asked for");
                },
                folder,
                contents -> SavedState.read(contents, new Random(1)),
                page -> pages.add(page.build()));
        return Iterables.getOnlyElement(pages);
    }
}

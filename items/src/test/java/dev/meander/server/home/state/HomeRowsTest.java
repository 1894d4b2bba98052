package dev.meander.server.home.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.server.home.state.HomeState.Decision;
import dev.meander.server.range.state.RangeState;
import dev.meander.storage.Changes;
import dev.meander.wire.Command;
import dev.meander.wire.Drop;
import dev.meander.wire.DropStep;
import dev.meander.wire.HomeBatch;
import dev.meander.wire.HomeMend;
import dev.meander.wire.Place;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.Write;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A home that keeps shedding its rows, on a disk that lags and ends its reads late, decides as one in memory does. */
class HomeRowsTest {
    private static final int NAMES = 40;

    private final HomeState whole = new HomeState(Span.HOMES, RangeMeta.getDefaultInstance());
    private final HomeState cold = new HomeState(Span.HOMES, RangeMeta.getDefaultInstance());
    private final LaggingDisk disk = new LaggingDisk();
    private final Random random = new Random();
    private final List<Write> sent = new ArrayList<>();
    private long stamp = 1;
    private int shed;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void sheddingChangesNoDecision(long seed) {
        random.setSeed(seed);
        whole.loader().install();
        for (int i = 0; i < 10_000; i++) {
            int kind = random.nextInt(300);
            if (kind == 0) {
                drop(i);
            } else if (kind == 1) {
                Place.Builder row = Place.newBuilder()
                        .setName(anyName().toWire())
                        .setCell(7)
                        .setVersion(1);
                apply(Command.newBuilder()
                        .setHome(HomeBatch.newBuilder()
                                .setMend(HomeMend.newBuilder().addRows(row))));
            } else if (kind < 60) {
                apply(Command.newBuilder()
                        .setForget(whole.highestVersion() - Math.min(whole.highestVersion(), random.nextInt(6))));
            } else {
                write();
            }
        }
        assertThat(cold.meta()).isEqualTo(whole.meta());
        assertThat(shed).isGreaterThan(500);
    }

    private void write() {
        stamp = Math.max(stamp, whole.highestVersion()) + 1;
        Write.Builder write = Write.newBuilder().setName(anyName().toWire());
        int kind = random.nextInt(10);
        if (kind == 0 && !sent.isEmpty()) {
            write = sent.get(Math.max(0, sent.size() - 1 - random.nextInt(5))).toBuilder();
        } else if (kind == 1) {
            // An expiry.
            write.setDelete(true);
        } else {
            write.setClient(1 + random.nextInt(3))
                    .setStamp(stamp)
                    .setDelete(kind < 4)
                    .setIfAbsent(kind == 4)
                    .setTtlMs(kind > 6 ? 1 : 0);
        }
        sent.add(write.build());
        HomeBatch.Builder batch = HomeBatch.newBuilder()
                .addWrites(write)
                .addCells(random.nextInt(99))
                .setExpiredMs(1);
        Decision decision = apply(Command.newBuilder().setHome(batch)).getFirst();
        if (decision.pending() != null) {
            Place.Builder done = Place.newBuilder().setVersion(decision.result().getVersion());
            apply(Command.newBuilder().setHome(HomeBatch.newBuilder().addDone(done)));
        }
    }

    private void drop(int id) {
        Drop.Builder drop = Drop.newBuilder().setLayer("a").setId(id).setStamp(whole.highestVersion());
        for (DropStep.Kind kind : List.of(DropStep.Kind.CUT, DropStep.Kind.CLEAR)) {
            apply(Command.newBuilder()
                    .setDrop(DropStep.newBuilder().setKind(kind).setDrop(drop)));
        }
    }

    private List<Decision> apply(Command.Builder builder) {
        Command command = builder.build();
        do {
            meddle();
        } while (!cold.resident() && !cold.prepare(command, disk));
        List<Decision> expected = decisions(whole.apply(command, new Changes()));
        List<Decision> decided = decisions(cold.apply(command, disk.changes));
        assertThat(decided.stream().map(Decision::result))
                .isEqualTo(expected.stream().map(Decision::result).toList());
        assertThat(cold.meta()).isEqualTo(whole.meta());
        return expected;
    }

    private static List<Decision> decisions(Object result) {
        return result instanceof Decision[] decisions ? Arrays.asList(decisions) : List.of();
    }

    private void meddle() {
        switch (random.nextInt(12)) {
            case 0, 1 -> disk.checkpoint();
            case 2, 3 -> disk.write();
            case 4, 5 -> shed += cold.rows().shed(random.nextBoolean()).pieces();
            case 6 -> cold.tidy(disk.changes);
            case 7 -> RowLookup.begin(cold, List.of(anyName()), disk, _ -> {});
            default -> disk.endRead();
        }
    }

    private ItemName anyName() {
        return ItemName.of("a".getBytes(UTF_8), ("id" + random.nextInt(NAMES)).getBytes(UTF_8));
    }

    private final class LaggingDisk implements RangeState.Reads, Changes.Target {
        final Map<ItemName, byte[]> rows = new HashMap<>();
        final ArrayDeque<Runnable> checkpoints = new ArrayDeque<>();
        final List<Runnable> reads = new ArrayList<>();
        Changes changes = new Changes();

        void checkpoint() {
            Changes written = changes;
            Runnable durable = cold.checkpointed();
            changes = new Changes();
            checkpoints.add(() -> {
                written.replay(this);
                durable.run();
            });
        }

        void write() {
            for (int left = 1 + random.nextInt(2); left > 0 && !checkpoints.isEmpty(); left--) {
                checkpoints.remove().run();
            }
        }

        void endRead() {
            if (!reads.isEmpty()) {
                reads.remove(random.nextInt(reads.size())).run();
            }
        }

        @Override
        public void loadWhole() {
            checkpoint();
            while (!checkpoints.isEmpty()) {
                write();
            }
            RangeState.Loader loader = cold.loader();
            rows.forEach((name, row) -> loader.row(name.homeKey(), name.bytes(), row));
            loader.install();
        }

        @Override
        public void read(List<Span> spans, long bytes, long checkpoint, RangeState.Loader loader, Runnable ended) {
            rows.forEach((name, row) -> {
                if (spans.stream().anyMatch(span -> span.contains(name.homeKey()))) {
                    loader.row(name.homeKey(), name.bytes(), row);
                }
            });
            reads.add(() -> {
                loader.install();
                ended.run();
            });
        }

        @Override
        public void putRow(Key key, byte[] name, byte[] value) {
            rows.put(new ItemName(name), value);
        }

        @Override
        public void deleteRow(Key key, byte[] name) {
            rows.remove(new ItemName(name));
        }

        /** There is only the one layer. */
        @Override
        public void cullRows(Span span, byte[] prefix) {
            rows.clear();
        }

        @Override
        public void deleteRows(Span span) {}

        @Override
        public void putRecord(long id, byte[] value) {}

        @Override
        public void deleteRecord(long id) {}

        @Override
        public Span blocksAround(Span keys) {
            return keys;
        }

        @Override
        public long bytesIn(Span keys) {
            return 0;
        }

        @Override
        public void wake() {}

        @Override
        public boolean isImporting() {
            return false;
        }

        @Override
        public long nanos() {
            return 0;
        }
    }
}

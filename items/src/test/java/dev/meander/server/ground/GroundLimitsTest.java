package dev.meander.server.ground;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Geo;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ChangeRecord;
import dev.meander.protocol.ItemName;
import dev.meander.server.base.Counters;
import dev.meander.server.range.state.RangeState;
import dev.meander.storage.Changes;
import dev.meander.testkit.FreshJvm;
import dev.meander.wire.Change;
import dev.meander.wire.Command;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.StepRequest;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A ground range with as many notes as a server may have. */
class GroundLimitsTest {
    private static final long MANY_NOTE_BYTES = 72 << 20;
    private static final ItemName BIKE =
            ItemName.of("bikes".getBytes(UTF_8), "b".repeat(500).getBytes(UTF_8));

    private final GroundState ground =
            new GroundState(Span.GROUND, RangeMeta.getDefaultInstance(), new Counters(), new Departures(0));

    GroundLimitsTest() {
        ground.loader().install();
        move(1);
    }

    /** A server's notes may take over half of its heap. */
    @Test
    void notesThatFitTheHeapOnlyOnceAreSplit() throws Exception {
        Process process = FreshJvm.start(List.of("-Xmx128m", "-XX:+UseG1GC"), GroundLimitsTest.class, "split");
        assertThat(process.waitFor()).as("exit code").isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"open first", "both at once"})
    void notesThatFitTheHeapOnlyOnceAreOpenedAndLoaded(String order) throws Exception {
        Process process = FreshJvm.start(List.of("-Xmx128m", "-XX:+UseG1GC"), GroundLimitsTest.class, order);
        assertThat(process.waitFor()).as("exit code").isZero();
    }

    public static void main(String[] args) {
        GroundLimitsTest test = new GroundLimitsTest();
        if (args[0].equals("split")) {
            test.splitManyNotes();
        } else {
            test.openAndLoad(args[0].equals("open first"));
        }
    }

    private void splitManyNotes() {
        for (long version = 2; ground.noteBytes() < MANY_NOTE_BYTES; version++) {
            move(version);
        }
        long before = ground.noteBytes();
        Key cut = new Key(Math.max(Geo.cell(0, 10), Geo.cell(0, 100)), 0);
        Changes changes = new Changes();
        ground.beginSplit(List.of(cut), changes);
        long right = ground.splitOff(cut, changes).noteBytes();
        assertThat(right).isBetween(before / 3, before * 2 / 3).isEqualTo(before - ground.noteBytes());
        assertThat(changes.bytes()).isGreaterThan(before);
    }

    private void openAndLoad(boolean opensFirst) {
        ground.evict();
        ColdRange disk = new ColdRange(ground) {
            @Override
            public void read(List<Span> spans, long bytes, long checkpoint, RangeState.Loader loader, Runnable ended) {
                readManyNotes(loader);
                super.read(spans, bytes, checkpoint, loader, ended);
            }
        };
        ground.fetch(List.of(), disk, () -> {});
        if (opensFirst) {
            disk.finishReads();
        }
        RangeState.Loader whole = ground.loader();
        readManyNotes(whole);
        whole.end();
        disk.finishReads();
        whole.install();
        assertThat(ground.noteBytes()).isGreaterThanOrEqualTo(MANY_NOTE_BYTES);
    }

    private static void readManyNotes(RangeState.Loader loader) {
        for (long number = 1, bytes = 0; bytes < MANY_NOTE_BYTES; ) {
            NotePage page = new NotePage(Span.GROUND.start(), number, new byte[NotePage.ROOM_BYTES]);
            while (page.end() < NotePage.FULL_BYTES) {
                page.add(
                        number++,
                        BIKE,
                        ChangeRecord.of(
                                Change.newBuilder().setName(BIKE.toWire()).build()),
                        0,
                        0,
                        false);
            }
            byte[] name = ByteBuffer.allocate(9).putLong(1, page.firstNumber).array();
            loader.row(page.key, name, Arrays.copyOf(page.array(), page.end()));
            bytes += page.end();
        }
    }

    /** To and fro. */
    private void move(long version) {
        double lon = version % 2 == 0 ? 100 : 10;
        Change.Builder step = Change.newBuilder()
                .setName(BIKE.toWire())
                .setVersion(version)
                .setArrive(true)
                .setLon(lon)
                .setCell(Geo.cell(0, lon))
                .setOrigin(Geo.cell(0, 110 - lon));
        Command command = Command.newBuilder()
                .setSteps(StepRequest.newBuilder().addSteps(step))
                .build();
        ground.apply(command, new Changes());
    }
}

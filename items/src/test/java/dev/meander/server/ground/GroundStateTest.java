package dev.meander.server.ground;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.meander.geo.Geo;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Counters;
import dev.meander.storage.Changes;
import dev.meander.wire.Change;
import dev.meander.wire.Command;
import dev.meander.wire.Drop;
import dev.meander.wire.DropStep;
import dev.meander.wire.Note;
import dev.meander.wire.Patch;
import dev.meander.wire.QueryReply;
import dev.meander.wire.QueryRequest;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.StepReply;
import dev.meander.wire.StepReply.Result;
import dev.meander.wire.StepRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class GroundStateTest {
    private static final ItemName BIKE = ItemName.of("bikes".getBytes(UTF_8), "1".getBytes(UTF_8));
    private static final long WEST = Geo.cell(0, 10);
    private static final long EAST = Geo.cell(0, 100);

    private final GroundState ground =
            new GroundState(Span.GROUND, RangeMeta.getDefaultInstance(), new Counters(), new Departures(0));

    GroundStateTest() {
        ground.loader().install();
    }

    @Test
    void aLateArrivalIsStoppedByTheNoteAndThenByTheFloor() {
        step(ground, arrive(1, 10));
        assertThat(step(ground, arrive(2, 100).setOrigin(WEST))).isEqualTo(Result.DONE);

        assertThat(step(ground, arrive(1, 10))).isEqualTo(Result.SUPERSEDED);
        ground.apply(Command.newBuilder().setForget(ground.unforgottenMark()).build(), new Changes());
        assertThat(step(ground, arrive(1, 10))).isEqualTo(Result.BELOW_FLOOR);
        assertThat(step(ground, arrive(2, 100).setOrigin(WEST))).isEqualTo(Result.DONE);
        assertThat(ground.items()).isEqualTo(1);
    }

    @Test
    void aPatchAcrossASplitIsHandedOnWholeAndARepeatAsksItsDestination() {
        ByteString value = ByteString.copyFromUtf8("kept");
        step(ground, arrive(1, 10).setValue(value));
        GroundState east = (GroundState) ground.splitOff(new Key(EAST, 0), new Changes());
        Change.Builder patch =
                arrive(3, 100).setOrigin(WEST).setPatch(Patch.newBuilder().setKeepValue(true));

        assertThat(step(east, forwarded(patch))).isEqualTo(Result.ARRIVED);
        assertThat(step(ground, patch.clone().clearArrive().clearPatch())).isEqualTo(Result.DONE);
        assertThat(east.fetch(EAST, BIKE).getItem().getValue()).isEqualTo(value);
        assertThat(step(east, forwarded(patch))).isEqualTo(Result.DONE);
        // A deposed leader must not acknowledge the version that the patch had before it met a floor.
        assertThat(step(east, forwarded(patch.setVersion(2)))).isEqualTo(Result.SUPERSEDED);
    }

    @Test
    void aDropTakesWhatItsHomesCutCoversAndNoLateArrivalBringsThatBack() {
        step(ground, arrive(5, 10));

        erase(4, 9);
        assertThat(ground.items()).isEqualTo(1);
        erase(5, 0);

        assertThat(ground.items()).isZero();
        assertThat(step(ground, arrive(5, 10))).isEqualTo(Result.BELOW_FLOOR);
    }

    /** With a cut for the bike's home, and another for the next. */
    private void erase(long own, long next) {
        DropStep.Builder step = DropStep.newBuilder()
                .setKind(DropStep.Kind.ERASE)
                .setDrop(Drop.newBuilder().setLayer("bikes"))
                .addCuts(DropStep.HomeCut.newBuilder().setVersion(own))
                .addCuts(DropStep.HomeCut.newBuilder()
                        .setFrom(BIKE.homeKey().cell() + 1)
                        .setVersion(next));
        ground.apply(Command.newBuilder().setDrop(step).build(), new Changes());
    }

    @Test
    void aMoveAcrossASplitTakesTwoSteps() {
        step(ground, arrive(1, 10));
        GroundState east = (GroundState) ground.splitOff(new Key(EAST, 0), new Changes());
        Change.Builder move = arrive(2, 100).setOrigin(WEST);

        assertThat(step(ground, move)).isEqualTo(Result.NOT_HERE);
        assertThat(step(east, move)).isEqualTo(Result.ARRIVED);
        assertThat(step(ground, move.clearArrive())).isEqualTo(Result.DONE);
        assertThat(ground.lastNotes(Map.of(BIKE, 1L)).get(BIKE).getToCell()).isEqualTo(EAST);
        assertThat(east.fetch(EAST, BIKE).getItem().getVersion()).isEqualTo(2);
    }

    @Test
    void aNoteAgesFromWhenItIsKnownToBeComplete() {
        step(ground, arrive(1, 10));
        step(ground, arrive(2, 100).setOrigin(WEST));

        ground.progressed(7, 6, 1_000_000_000);
        assertThat(notesSince(5_000_000_000L)).containsExactly(2L);
        ground.progressed(7, 7, 6_000_000_000L);
        assertThat(notesSince(5_000_000_000L)).containsExactly(2L);
        assertThat(notesSince(7_000_000_000L)).isEmpty();
    }

    @Test
    void notesOfOtherLayersAreSkippedAlsoAfterASplit() {
        step(ground, arrive(1, 100));
        step(ground, arrive(2, 101).setOrigin(EAST));
        GroundState east = (GroundState) ground.splitOff(new Key(EAST, 0), new Changes());
        long own = NotePage.layerBit(BIKE.bytes(), 1, BIKE.idOffset() - 1);

        List<Long> versions = new ArrayList<>();
        east.forEachNoteSince(0, ~own, (page, end) -> versions.add(page.version(end)));
        assertThat(versions).isEmpty();
        east.forEachNoteSince(0, own, (page, end) -> versions.add(page.version(end)));
        assertThat(versions).containsExactly(2L);
    }

    @Test
    void aMergeRewritesNoNoteAndKeepsThoseOfBothSidesUntilTheyAreForgotten() {
        step(ground, arrive(1, 10));
        GroundState east = (GroundState) ground.splitOff(new Key(EAST, 0), new Changes());
        step(east, arrive(2, 100).setOrigin(WEST));
        step(ground, arrive(2, 100).setOrigin(WEST).clearArrive());
        step(ground, arrive(3, 10).setOrigin(EAST));
        step(east, arrive(3, 10).setOrigin(EAST).clearArrive());
        ground.save(new Changes());
        east.save(new Changes());

        GroundState merged = new GroundState(Span.GROUND, ground.meta(), new Counters(), new Departures(0));
        merged.takeOver(ground, east);
        Changes changes = new Changes();
        merged.apply(
                Command.newBuilder().setSteps(StepRequest.getDefaultInstance()).build(), changes);
        merged.save(changes);
        assertThat(changes.bytes()).isZero();
        assertThat(merged.lastNotes(Map.of(BIKE, 1L)).get(BIKE).getVersion()).isEqualTo(3);

        long mark = merged.unforgottenMark();
        step(merged, arrive(4, 100).setOrigin(WEST));
        step(merged, arrive(5, 10).setOrigin(EAST));
        assertThat(merged.lastNotes(Map.of(BIKE, 1L)).get(BIKE).getVersion()).isEqualTo(5);
        merged.apply(Command.newBuilder().setForget(mark).build(), changes);
        List<Long> versions = new ArrayList<>();
        merged.forEachNoteSince(0, NotePage.ALL_LAYERS, (page, end) -> versions.add(page.version(end)));
        assertThat(versions).containsExactly(5L, 4L);
        assertThat(merged.meta().getFloor()).isEqualTo(3);
    }

    @Test
    void notesStayWholeWhileTheRoomOfForgottenOnesIsUsedAgain() {
        long version = 1;
        step(ground, arrive(version, 10));
        for (int round = 0; round < 10; round++) {
            long mark = ground.unforgottenMark();
            StepRequest.Builder steps = StepRequest.newBuilder();
            for (int i = 0; i < 333; i++) {
                version++;
                steps.addSteps(
                        version % 2 == 0
                                ? arrive(version, 100).setOrigin(WEST)
                                : arrive(version, 10).setOrigin(EAST));
            }
            ground.apply(Command.newBuilder().setSteps(steps).build(), new Changes());
            assertThat(notesSince(0)).hasSize(round == 0 ? 333 : 666).doesNotHaveDuplicates();
            ground.apply(Command.newBuilder().setForget(mark).build(), new Changes());

            assertThat(notesSince(0).reversed())
                    .isEqualTo(LongStream.rangeClosed(version - 332, version)
                            .boxed()
                            .toList());
        }
    }

    @Test
    void theLastNotesOfManyNamesAreFoundHoweverLongAgoEachMoved() {
        Map<ItemName, Long> first = new HashMap<>();
        Map<ItemName, Long> last = new HashMap<>();
        long version = 0;
        for (int move = 0; move < 40; move++) {
            for (int i = move; i < 100; i++) {
                ItemName name = ItemName.of("bikes".getBytes(UTF_8), ("b" + i).getBytes(UTF_8));
                Change.Builder step = arrive(++version, move).setName(name.toWire());
                step(ground, move == 0 ? step : step.setOrigin(Geo.cell(0, move - 1)));
                if (first.putIfAbsent(name, version) != null) {
                    last.put(name, version);
                }
            }
        }
        assertThat(Maps.transformValues(ground.lastNotes(first), Note::getVersion))
                .isEqualTo(last);
        assertThat(ground.lastNotes(last)).isEmpty();
    }

    @Test
    void aSplitIntoManyPartsWritesEachNoteOnce() {
        step(ground, arrive(1, 10));
        for (int version = 2; version < 1000; version += 2) {
            step(ground, arrive(version, 100).setOrigin(WEST));
            step(ground, arrive(version + 1, 10).setOrigin(EAST));
        }
        List<Key> cuts =
                LongStream.range(0, 15).mapToObj(i -> new Key(EAST + 2 * i, 0)).toList();
        long noteBytes = ground.noteBytes();
        Changes changes = new Changes();

        ground.beginSplit(cuts, changes);
        List<GroundState> parts = cuts.reversed().stream()
                .map(cut -> (GroundState) ground.splitOff(cut, changes))
                .toList();

        assertThat(changes.bytes()).isBetween(noteBytes, noteBytes * 11 / 10);
        assertThat(notesSince(0)).hasSize(499).allMatch(version -> version % 2 == 0);
        assertThat(parts.getLast().noteBytes()).isEqualTo(noteBytes / 2);
        assertThat(parts.getLast().lastNotes(Map.of(BIKE, 1L)).get(BIKE).getVersion())
                .isEqualTo(999);
    }

    /** A search has many pages, and an area may take a millisecond to ask. These pages have none to ask. */
    @Test
    void aPageAsksTheAreaOfNoNoteThatBeganElsewhereOrEndedInItsOwnGround() {
        step(ground, arrive(1, 10));
        step(ground, arrive(2, 100).setOrigin(WEST));
        assertThat(notesSince(0)).containsExactly(2L);

        for (Span answered : List.of(new Span(new Key(EAST, 0), new Key(EAST + 1, 0)), Span.GROUND)) {
            QueryReply.Builder page = QueryReply.newBuilder().addAnswered(Wire.of(answered));
            new NoteSelection(QueryRequest.getDefaultInstance(), null, page).addFrom(ground, 0);
            assertThat(page.getNotesList()).isEmpty();
        }
    }

    private Change.Builder forwarded(Change.Builder patch) {
        Command command = Command.newBuilder()
                .setSteps(StepRequest.newBuilder().addSteps(patch))
                .build();
        return ((StepReply.Builder) ground.apply(command, new Changes())).getForwards(0).toBuilder();
    }

    private List<Long> notesSince(long nanos) {
        List<Long> versions = new ArrayList<>();
        ground.forEachNoteSince(nanos, NotePage.ALL_LAYERS, (page, end) -> versions.add(page.version(end)));
        return versions;
    }

    private static Change.Builder arrive(long version, double lon) {
        return Change.newBuilder()
                .setName(BIKE.toWire())
                .setVersion(version)
                .setArrive(true)
                .setLon(lon)
                .setCell(Geo.cell(0, lon));
    }

    private static Result step(GroundState range, Change.Builder step) {
        Command command = Command.newBuilder()
                .setSteps(StepRequest.newBuilder().addSteps(step))
                .build();
        return ((StepReply.Builder) range.apply(command, new Changes())).getResults(0);
    }
}

package dev.meander.server.recovery.coordinator;

import static dev.meander.wire.Evidence.Kind.DELETED;
import static dev.meander.wire.Evidence.Kind.HOME;
import static dev.meander.wire.Evidence.Kind.ITEM;
import static dev.meander.wire.Evidence.Kind.MOVED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.server.home.state.HomeRow;
import dev.meander.wire.Change;
import dev.meander.wire.Evidence;
import dev.meander.wire.Patch;
import dev.meander.wire.Place;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ItemRepairTest {
    private static final ByteString NAME = ByteString.copyFromUtf8("\1ab");
    private static final long SOUND = 100;
    private static final long REVIVED = 200;
    private static final long NOWHERE = HomeRow.NOWHERE;
    private static final SpanSet REVIVED_GROUND = new SpanSet(List.of(new Span(new Key(REVIVED, 0), Key.FIRST_HOME)));

    @Test
    void theNewestCopyStaysAndTheOtherLeavesANoteThatLeadsToIt() {
        ItemRepair itemRepair = judge(30, of(HOME, REVIVED, 10), of(ITEM, REVIVED, 10), of(ITEM, SOUND, 20));
        assertThat(itemRepair.departures())
                .containsExactly(Change.newBuilder()
                        .setName(NAME)
                        .setOrigin(REVIVED)
                        .setVersion(20)
                        .setCell(SOUND)
                        .build());
        assertThat(itemRepair.row()).isEqualTo(place(SOUND, 20));
        assertThat(itemRepair.harm()).isEqualTo(ItemRepair.Harm.NONE);
    }

    @Test
    void aHomeDeniesAnItemOnlyIfItKnewThatVersionAndTheGroundHasGoneBack() {
        assertThat(judge(10, of(ITEM, REVIVED, 10)).departures())
                .singleElement()
                .matches(Change::getDeleted);
        assertThat(judge(9, of(ITEM, REVIVED, 10)).row()).isEqualTo(place(REVIVED, 10));
        assertThat(judge(30, of(ITEM, SOUND, 10)).row()).isEqualTo(place(SOUND, 10));
    }

    @Test
    void aDeleteThatOnlyANoteKnowsHarmsNothing() {
        ItemRepair itemRepair = judge(10, of(HOME, REVIVED, 10), of(ITEM, REVIVED, 10), of(DELETED, 0, 30));
        assertThat(itemRepair.departures()).singleElement().matches(Change::getDeleted);
        assertThat(itemRepair.row()).isEqualTo(place(NOWHERE, 30));
        assertThat(itemRepair.harm()).isEqualTo(ItemRepair.Harm.NONE);
    }

    @Test
    void aPendingChangeIsLeftToItsHomeUnlessTheGroundIsPastIt() {
        Evidence moving = of(HOME, REVIVED, 20).toBuilder()
                .setPending(Change.newBuilder()
                        .setVersion(20)
                        .setArrive(true)
                        .setCell(REVIVED)
                        .setOrigin(SOUND))
                .build();
        assertThat(judge(20, moving, of(ITEM, SOUND, 10)).changesAnything()).isFalse();
        assertThat(judge(20, moving, of(ITEM, SOUND, 30)).row()).isEqualTo(place(SOUND, 30));
        assertThat(judge(20, moving, of(DELETED, 0, 30)).row()).isEqualTo(place(NOWHERE, 30));
    }

    @Test
    void aPendingPatchIsNotLeftToChangeAnOlderVersionThanItsBase() {
        Evidence patching = of(HOME, REVIVED, 30).toBuilder()
                .setPending(Change.newBuilder()
                        .setVersion(30)
                        .setArrive(true)
                        .setCell(REVIVED)
                        .setPatch(Patch.getDefaultInstance())
                        .setBase(20))
                .build();
        assertThat(judge(30, patching, of(ITEM, REVIVED, 20)).changesAnything()).isFalse();
        ItemRepair itemRepair = judge(30, patching, of(ITEM, REVIVED, 10));
        assertThat(itemRepair.row()).isEqualTo(place(REVIVED, 10));
        assertThat(itemRepair.harm()).isEqualTo(ItemRepair.Harm.SET_BACK);
    }

    /** Whatever the evidence, and wherever a run stops, the next one ends with the same single row or none. */
    @Test
    void anInterruptionChangesNoOutcome() {
        Random random = new Random(1);
        for (int round = 0; round < 20_000; round++) {
            List<Evidence> evidence = new ArrayList<>();
            for (long cell : List.of(SOUND, SOUND + 1, REVIVED, REVIVED + 1)) {
                if (random.nextInt(3) > 0) {
                    long version = 40L * random.nextInt(1, 6) + 4L * evidence.size();
                    evidence.add(of(List.of(ITEM, ITEM, MOVED, DELETED).get(random.nextInt(4)), cell, version));
                }
            }
            long mark = 40L * random.nextInt(1, 7) + 20;
            if (evidence.isEmpty() || random.nextBoolean()) {
                evidence.add(of(HOME, List.of(NOWHERE, SOUND, REVIVED).get(random.nextInt(3)), mark));
            }
            List<Evidence> whole = carryOut(evidence, mark, Integer.MAX_VALUE);
            List<Evidence> resumed = carryOut(carryOut(evidence, mark, random.nextInt(4)), mark, Integer.MAX_VALUE);
            assertThat(items(resumed))
                    .as("%s", evidence)
                    .isEqualTo(items(whole))
                    .hasSizeLessThan(2);
            assertThat(ItemRepair.of(resumed, mark, REVIVED_GROUND).changesAnything())
                    .as("%s", evidence)
                    .isFalse();
        }
    }

    /** The evidence after the first so many steps of its verdict. */
    private static List<Evidence> carryOut(List<Evidence> before, long mark, int steps) {
        ItemRepair itemRepair = ItemRepair.of(before, mark, REVIVED_GROUND);
        List<Evidence> after = new ArrayList<>(before);
        for (Change step : Iterables.limit(itemRepair.departures(), steps)) {
            after.removeIf(each -> each.getKind() == ITEM && each.getCell() == step.getOrigin());
            after.add(of(step.getDeleted() ? DELETED : MOVED, 0, step.getVersion()));
        }
        Place row = itemRepair.row();
        if (row != null && steps > itemRepair.departures().size()) {
            after.removeIf(each -> each.getKind() == HOME);
            after.add(of(HOME, row.getCell(), row.getVersion()));
        }
        return after;
    }

    private static List<Evidence> items(List<Evidence> evidence) {
        return evidence.stream().filter(each -> each.getKind() == ITEM).toList();
    }

    private static ItemRepair judge(long homeMark, Evidence... evidence) {
        return ItemRepair.of(List.of(evidence), homeMark, REVIVED_GROUND);
    }

    private static Evidence of(Evidence.Kind kind, long cell, long version) {
        return Evidence.newBuilder()
                .setKind(kind)
                .setName(NAME)
                .setCell(cell)
                .setVersion(version)
                .build();
    }

    private static Place place(long cell, long version) {
        return Place.newBuilder()
                .setName(NAME)
                .setCell(cell)
                .setVersion(version)
                .build();
    }
}

package dev.meander.server.recovery.coordinator;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Wire;
import dev.meander.wire.Copy;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RecoveryReply.Survey;
import dev.meander.wire.Server;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class PlanTest {
    private static final Key MIDDLE = new Key(1000, 0);
    private static final Span LEFT = new Span(Key.FIRST, MIDDLE);
    private static final Span RIGHT = new Span(MIDDLE, Key.FIRST_HOME);

    @Test
    void aSplitThatADeposedLeaderLoggedLosesToTheLaterTerm() {
        RangeDescriptor whole = range(1, Span.GROUND, 5);
        Copy deposed = copy(1, whole, 2, 90, range(1, LEFT, 6), range(2, RIGHT, 6));
        Copy later = copy(2, whole, 3, 80, whole);
        assertThat(plan(Span.GROUND, deposed, later).revivals())
                .containsExactly(new Plan.Revival(Span.GROUND, range(1, LEFT, 6), List.of(later, deposed)));
    }

    @Test
    void aParentThatMissedASplitFillsInForThePartWithNoCopy() {
        RangeDescriptor whole = range(1, Span.GROUND, 5);
        RangeDescriptor left = range(1, LEFT, 6);
        assertThat(sources(plan(Span.GROUND, copy(1, whole, 2, 50, whole), copy(2, left, 2, 80, left))))
                .isEqualTo(Map.of(LEFT, 2L, RIGHT, 1L));
    }

    @Test
    void aChildBeatsItsParentsLongerLog() {
        RangeDescriptor right = range(2, RIGHT, 6);
        Copy parent = copy(1, range(1, Span.GROUND, 5), 2, 500, range(1, LEFT, 9), right);
        assertThat(sources(plan(Span.GROUND, parent, copy(2, right, 2, 3, right))))
                .isEqualTo(Map.of(LEFT, 1L, RIGHT, 2L));
    }

    @Test
    void aChildThatWasMergedBackLendsBeforeItsParentsCopyFromBeforeTheSplit() {
        RangeDescriptor before = range(1, Span.GROUND, 5);
        RangeDescriptor right = range(2, RIGHT, 6);
        RangeDescriptor after = range(1, Span.GROUND, 8);
        Copy best = copy(1, after, 2, 90, after).toBuilder()
                .addDamaged(Wire.of(RIGHT))
                .build();
        Copy child = copy(2, right, 2, 3, right);
        assertThat(plan(Span.GROUND, best, child, copy(3, before, 2, 50, before))
                        .loans())
                .singleElement()
                .extracting(Plan.Loan::lenders)
                .isEqualTo(List.of(child));
    }

    /** Founding replaces it, so its spare rows must be looked at first. */
    @Test
    void aCopyOfOnlyTheLaterKeysIsAmongTheCopies() {
        RangeDescriptor right = range(2, RIGHT, 6);
        RangeDescriptor merged = range(1, Span.GROUND, 8);
        Copy best = copy(1, merged, 2, 90, merged);
        Copy child = copy(2, right, 2, 3, right);
        assertThat(plan(Span.GROUND, best, child).revivals())
                .containsExactly(new Plan.Revival(Span.GROUND, merged, List.of(best, child)));
    }

    @Test
    void noPartOfADamagedHomeIsUsed() {
        Key middle = new Key(Key.FIRST_HOME.cell() + 1000, 0);
        Span upper = new Span(middle, Key.CONTROL);
        RangeDescriptor lower = range(1, new Span(Key.FIRST_HOME, middle), 6);
        Copy damaged = copy(1, range(1, Span.HOMES, 5), 2, 50, lower, range(2, upper, 6)).toBuilder()
                .addDamaged(Wire.of(upper))
                .build();
        assertThat(plan(Span.HOMES, damaged).revivals())
                .allMatch(revival -> revival.copies().isEmpty());
    }

    @Test
    void aRemnantIsNoCopyOfTheKeysThatItLacks() {
        RangeDescriptor whole = range(1, Span.GROUND, 5);
        Copy.Builder copy = copy(1, whole, 2, 50, whole).toBuilder().addDamaged(Wire.of(LEFT));
        assertThat(plan(Span.GROUND, copy.build()).groundWithoutCopy().spans()).isEmpty();
        copy.setFolder("remnant-1.5");
        assertThat(plan(Span.GROUND, copy.build()).groundWithoutCopy().spans()).containsExactly(LEFT);
    }

    @Test
    void aRangeThatIsFrozenIntoALostOneIsLostToo() {
        RangeDescriptor right = range(2, RIGHT, 6);
        Copy.Builder leader = copy(2, right, 2, 3).toBuilder().setLeading(true);
        assertThat(plan(LEFT, leader.build()).lost().spans()).containsExactly(LEFT);
        leader.getRangeBuilder().setFrozenInto(1);
        assertThat(plan(LEFT, leader.build()).lost().spans()).containsExactly(Span.GROUND);
    }

    private static Map<Span, Long> sources(Plan plan) {
        return plan.revivals().stream()
                .collect(toMap(
                        Plan.Revival::span,
                        revival -> revival.copies().getFirst().getNode()));
    }

    private static Plan plan(Span leaderless, Copy... copies) {
        Census census = new Census(0, new TreeMap<>(), new TreeMap<>(), Set.of(), Set.of());
        for (Copy copy : copies) {
            census.answers()
                    .put(
                            copy.getNode(),
                            Survey.newBuilder()
                                    .setSelf(Server.newBuilder().setName("n" + copy.getNode()))
                                    .addCopies(copy)
                                    .build());
        }
        return Plan.of(census, new ClusterMap(0), new SpanSet(List.of(leaderless)));
    }

    private static RangeDescriptor range(long id, Span span, long generation) {
        return RangeDescriptor.newBuilder()
                .setId(id)
                .setSpan(Wire.of(span))
                .setGeneration(generation)
                .build();
    }

    private static Copy copy(long node, RangeDescriptor applied, long term, long index, RangeDescriptor... parts) {
        return Copy.newBuilder()
                .setNode(node)
                .setRange(applied)
                .setGeneration(applied.getGeneration())
                .setLastTerm(term)
                .setLastIndex(index)
                .addAllParts(List.of(parts))
                .build();
    }
}

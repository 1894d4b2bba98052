package dev.meander.check.judge;

import static dev.meander.check.history.Promise.DURABLE;
import static dev.meander.check.history.Promise.EXACT;
import static dev.meander.check.history.Promise.MOVES;
import static dev.meander.check.history.Promise.WHOLE;
import static dev.meander.check.judge.Story.FAR;
import static dev.meander.check.judge.Story.HERE;
import static dev.meander.check.judge.Story.NEAR;
import static dev.meander.check.judge.Story.call;
import static dev.meander.check.judge.Story.ended;
import static dev.meander.check.judge.Story.layout;
import static dev.meander.check.judge.Story.ok;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.check.history.Change.Condition;
import dev.meander.check.history.Event;
import dev.meander.check.history.Event.Call;
import dev.meander.check.history.Event.Copy;
import dev.meander.check.history.Event.Count;
import dev.meander.check.history.Event.Expectation;
import dev.meander.check.history.Event.Read;
import dev.meander.check.history.Event.Role;
import dev.meander.check.history.Query;
import dev.meander.check.history.Query.Kind;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each record begins with one item, saved at {@code HERE}. */
class DoctoredAnswersTest {
    private static final Query CIRCLE = Query.search(Kind.CIRCLE, HERE, 500, List.of());
    private static final Query EXPORT = Query.everything(Kind.EXPORT, List.of());

    private final Story story = new Story();
    private final Copy first = story.write("a", HERE, ok(1, 2), 1);

    @Test
    void whatTheGuaranteesAllowPasses() {
        story.read(CIRCLE, ok(0, 1.5));
        Copy moved = story.write("a", NEAR, ok(3, 5), 2);
        story.read(CIRCLE, ok(3.1, 3.2), moved);
        story.read(CIRCLE, ok(3.3, 6), first);
        Copy late = story.write("a", HERE, ended(6, 7, Event.UNKNOWN), 4);
        story.write("a", FAR, ok(8, 9), 3);
        story.read(CIRCLE, ok(10, 11));
        story.read(EXPORT, last(), late);
        assertThat(story.broken()).isEmpty();
    }

    @Test
    void aLostWrite() {
        story.read(EXPORT, last());
        assertThat(story.broken()).containsExactly(DURABLE);
    }

    @Test
    void aLostMove() {
        story.write("a", NEAR, ok(3, 5), 2);
        story.read(Query.get("bikes/a"), ok(6, 7), first);
        assertThat(story.broken()).containsExactly(DURABLE);
    }

    @Test
    void aLostDelete() {
        story.write("a", null, ok(3, 4), 2);
        story.read(EXPORT, last(), first);
        assertThat(story.broken()).containsExactly(DURABLE);
    }

    @Test
    void aWriteAppliedTwice() {
        story.read(CIRCLE, ok(3, 4), Story.copy(first.item(), HERE, first.value(), 7));
        assertThat(story.broken()).containsExactly(DURABLE);
    }

    @Test
    void aVersionThatGoesBack() {
        story.write("a", HERE, ok(3, 4), 9);
        story.write("a", HERE, ok(5, 6), 8);
        assertThat(story.broken()).containsExactly(DURABLE);
    }

    @Test
    void twoRidersGetOneBike() {
        story.write("a", NEAR, ok(3, 5), 2, Condition.VERSION, 1);
        story.write("a", FAR, ok(3, 5), 3, Condition.VERSION, 1);
        assertThat(story.broken()).containsExactly(DURABLE);
    }

    @Test
    void aConditionThatWasIgnored() {
        story.write("a", NEAR, ok(3, 4), 2, Condition.ABSENT, 0);
        assertThat(story.broken()).containsExactly(DURABLE);
    }

    @Test
    void aConflictWithoutCause() {
        story.write("a", NEAR, ended(3, 4, Event.CONFLICT), 0, Condition.VERSION, 1);
        assertThat(story.broken()).containsExactly(DURABLE);
    }

    @Test
    void aRecoveryThatNeverCame() {
        story.events.add(new Expectation(DURABLE, "a rebuild", false, "n1", 0));
        assertThat(story.broken()).containsExactly(DURABLE);
    }

    @Test
    void aMissingItem() {
        story.read(CIRCLE, ok(3, 4));
        assertThat(story.broken()).containsExactly(EXACT);
    }

    @Test
    void anItemTwice() {
        story.read(CIRCLE, ok(3, 4), first, first);
        assertThat(story.broken()).containsExactly(EXACT);
    }

    @Test
    void anItemOneCentimeterOutside() {
        story.read(Query.search(Kind.CIRCLE, NEAR, NEAR.metersTo(HERE) - 0.01, List.of()), ok(3, 4), first);
        assertThat(story.broken()).containsExactly(EXACT);
    }

    @Test
    void aMissingItemOneCentimeterInside() {
        story.read(Query.search(Kind.CIRCLE, NEAR, NEAR.metersTo(HERE) + 0.01, List.of()), ok(3, 4));
        assertThat(story.broken()).containsExactly(EXACT);
    }

    @Test
    void anItemOfAnotherLayer() {
        story.read(Query.search(Kind.CIRCLE, HERE, 500, List.of("shops")), ok(3, 4), first);
        assertThat(story.broken()).containsExactly(EXACT);
    }

    @Test
    void anItemAtAPlaceThatNobodyWrote() {
        story.read(CIRCLE, ok(3, 4), Story.copy(first.item(), NEAR, first.value(), 1));
        assertThat(story.broken()).containsExactly(EXACT);
    }

    @Test
    void aWrongDistance() {
        story.events.add(new Read(CIRCLE, ok(0, 0.5), new int[0], 1, 0.01, null));
        assertThat(story.broken()).containsExactly(EXACT);
    }

    @Test
    void aNearestThatSkipsTheNearest() {
        Copy second = story.write("b", NEAR, ok(1, 2), 1);
        story.read(Query.nearest(HERE, 500, 1, List.of()), ok(3, 4), second);
        assertThat(story.broken()).containsExactly(EXACT);
    }

    @Test
    void aNearestMayLeaveOutWhatIsFarther() {
        story.write("b", NEAR, ok(1, 2), 1);
        story.read(Query.nearest(HERE, 500, 1, List.of()), ok(3, 4), first);
        assertThat(story.broken()).isEmpty();
    }

    @Test
    void aNearestThatEndsEarly() {
        story.write("b", NEAR, ok(1, 2), 1);
        story.read(Query.nearest(HERE, 500, 2, List.of()), ok(3, 4), first);
        assertThat(story.broken()).containsExactly(EXACT);
    }

    @Test
    void aTieOutOfOrder() {
        Copy second = story.write("b", HERE, ok(1, 2), 1);
        story.read(Query.nearest(HERE, 500, 2, List.of()), ok(3, 4), second, first);
        assertThat(story.broken()).containsExactly(EXACT);
    }

    @Test
    void atBothPlaces() {
        Copy moved = story.write("a", NEAR, ok(3, 5), 2);
        story.read(CIRCLE, ok(4, 4.5), first, moved);
        assertThat(story.broken()).containsExactly(MOVES);
    }

    @Test
    void atNeitherPlace() {
        story.write("a", NEAR, ok(3, 5), 2);
        story.read(CIRCLE, ok(4, 4.5));
        assertThat(story.broken()).containsExactly(MOVES);
    }

    @Test
    void atTheOldPlaceOnceTheMoveIsAcknowledged() {
        story.write("a", NEAR, ok(3, 5), 2);
        story.read(CIRCLE, ok(5.1, 6), first);
        assertThat(story.broken()).containsExactly(MOVES);
    }

    @Test
    void atTheNewPlaceBeforeTheMoveWasSent() {
        Copy moved = story.write("a", NEAR, ok(3, 5), 2);
        story.read(CIRCLE, ok(2.1, 2.9), moved);
        assertThat(story.broken()).containsExactly(MOVES);
    }

    @Test
    void aWriteInDoubtExcusesNothingOnceItsVersionIsPassed() {
        Copy doubtful = story.write("a", FAR, ended(3, 4, Event.UNKNOWN), 2);
        story.read(Query.get("bikes/a"), ok(4, 5), doubtful);
        story.write("a", NEAR, ok(6, 7), 3);
        story.read(CIRCLE, ok(8, 9));
        assertThat(story.broken()).containsExactly(EXACT);
    }

    @Test
    void aWriteInDoubtThatHalfHappened() {
        Copy doubtful = story.write("a", FAR, ended(3, 4, Event.UNKNOWN), 2);
        story.read(EXPORT, last(), doubtful);
        story.read(Query.everything(Kind.STREAM, List.of()), last(), first);
        assertThat(story.broken()).containsExactly(MOVES);
    }

    @Test
    void aRefusedWriteThatHappened() {
        Copy refused = story.write("b", HERE, ended(3, 4, Event.UNAVAILABLE), 2);
        story.read(CIRCLE, ok(5, 6), first, refused);
        assertThat(story.broken()).containsExactly(WHOLE);
    }

    @Test
    void anItemMissedDuringASplit() {
        story.events.addAll(List.of(layout(2, 0), layout(5, 1)));
        story.read(CIRCLE, ok(3, 4));
        assertThat(story.broken()).containsExactly(EXACT, WHOLE);
    }

    @Test
    void copiesWithoutValuesAreKnownByPlaceAndVersion() {
        story.read(CIRCLE.withoutValues(), ok(3, 4), bare(first));
        Copy empty = story.writeEmpty("a", HERE, ok(5, 6), 2);
        story.read(CIRCLE, ok(7, 8), empty);
        Copy doubtful = story.write("a", HERE, ended(9, 10, Event.UNKNOWN), 3);
        story.write("a", HERE, ended(20, 21, Event.UNKNOWN), 4);
        story.read(CIRCLE.withoutValues(), ok(11, 12), bare(doubtful));
        assertThat(story.broken()).isEmpty();
    }

    @Test
    void aReplacedCopyWithoutItsValue() {
        story.write("a", HERE, ok(3, 4), 2);
        story.read(CIRCLE.withoutValues(), ok(5, 6), bare(first));
        assertThat(story.broken()).containsExactly(MOVES);
    }

    @Test
    void aValueThatIsLost() {
        story.read(CIRCLE, ok(3, 4), bare(first));
        assertThat(story.broken()).containsExactly(EXACT);
    }

    @Test
    void aValueThatWasNotAskedFor() {
        story.read(CIRCLE.withoutValues(), ok(3, 4), first);
        assertThat(story.broken()).containsExactly(EXACT);
    }

    @Test
    void aVersionThatIsUnpackedWrongly() {
        story.read(CIRCLE.withoutValues(), ok(3, 4), Story.copy(first.item(), HERE, "", 257));
        assertThat(story.broken()).containsExactly(DURABLE);
    }

    @Test
    void anIdThatIsJoinedWrongly() {
        story.read(CIRCLE.withoutValues(), ok(3, 4), bare(first), Story.copy("bikes/aa", HERE, "", 1));
        assertThat(story.broken()).containsExactly(EXACT);
    }

    @Test
    void aRefusedWriteOfAnEmptyValueThatHappened() {
        Copy refused = story.writeEmpty("a", HERE, ended(3, 4, Event.UNAVAILABLE), 2);
        story.read(CIRCLE, ok(5, 6), refused);
        assertThat(story.broken()).containsExactly(WHOLE);
    }

    @Test
    void tiesGoByUtf8AndNotByUtf16() {
        Copy narrow = story.write("｡", HERE, ok(1, 2), 1);
        Copy wide = story.write("😀", HERE, ok(1, 2), 1);
        Query sorted = Query.search(Kind.SORTED, HERE, 500, List.of());
        story.read(sorted, ok(3, 4), first, narrow, wide);
        assertThat(story.broken()).isEmpty();
        story.read(sorted, ok(5, 6), first, wide, narrow);
        assertThat(story.broken()).containsExactly(EXACT);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "1, true", "2, true", "3, false"})
    void aCountMayTakeInAnOverlappingWriteOrNot(long items, boolean right) {
        story.write("b", NEAR, ok(3, 6), 1);
        story.write("c", FAR, ok(1, 2), 1);
        story.events.add(new Count(CIRCLE, ok(4, 5), items));
        story.events.add(new Count(Query.everything(Kind.EXPORT, List.of("bikes")), ok(4, 5), items + 1));
        assertThat(Judge.judge(story.events).of(EXACT).violations()).isEqualTo(right ? 0 : 2);
    }

    private static Copy bare(Copy copy) {
        return Story.copy(copy.item(), copy.place(), "", copy.version());
    }

    private static Call last() {
        return call(Role.FINAL, 90, 91, Event.OK, "");
    }
}

package dev.meander.check.judge;

import static dev.meander.check.history.Promise.DURABLE;
import static dev.meander.check.judge.Story.FAR;
import static dev.meander.check.judge.Story.HERE;
import static dev.meander.check.judge.Story.NEAR;
import static dev.meander.check.judge.Story.layout;
import static dev.meander.check.judge.Story.nanos;
import static dev.meander.check.judge.Story.ok;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.check.history.Change.Condition;
import dev.meander.check.history.Event;
import dev.meander.check.history.Event.Copy;
import dev.meander.check.history.Event.Loss;
import dev.meander.check.history.Query;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes from second 10 to second 20 are at risk, and the loss is accepted at second 30. */
class DoctoredLossesTest {
    private static final Query GET = Query.get("bikes/a");

    private final Story story = new Story();
    private final Copy first = story.write("a", HERE, ok(1, 2), 1);

    @ParameterizedTest
    @CsvSource({
        "15, 11, 31, true",
        // Written too early, or too late.
        "8, 11, 31, false",
        "21, 11, 31, false",
        // On ground that was not announced.
        "15, 22, 31, false",
        // Before the operator accepted it.
        "15, 11, 25, false"
    })
    void onlyAnAnnouncedLossSetsAnItemBack(double written, long range, double read, boolean allowed) {
        story.write("a", NEAR, ok(written, written + 1), 2);
        lose(range);
        story.read(GET, ok(read, read + 1), first);
        assertThat(story.broken()).isEqualTo(allowed ? List.of() : List.of(DURABLE));
    }

    @Test
    void anItemThatStayedMayNotVanish() {
        story.write("a", HERE, ok(15, 16), 2);
        lose(11);
        story.read(GET, ok(31, 32));
        assertThat(story.broken()).containsExactly(DURABLE);
    }

    @Test
    void anItemThatMovedIntoLostGroundMayVanish() {
        story.write("a", FAR, ok(15, 16), 2);
        lose(22);
        story.read(GET, ok(31, 32));
        assertThat(story.broken()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anItemThatMovedToSurvivingGroundMayNeitherVanishNorGoBack(boolean vanishes) {
        story.write("a", FAR, ok(15, 16), 2);
        lose(11);
        story.read(GET, ok(31, 32), vanishes ? new Copy[0] : new Copy[] {first});
        assertThat(story.broken()).containsExactly(DURABLE);
    }

    @ParameterizedTest
    @CsvSource({"bikes/a, true", "bikes/b, false"})
    void onlyAListedItemComesBackOnSurvivingGround(String listed, boolean allowed) {
        story.write("a", FAR, ok(15, 16), 2);
        lose(22, listed);
        story.read(GET, ok(31, 32), first);
        assertThat(story.broken()).isEqualTo(allowed ? List.of() : List.of(DURABLE));
    }

    @Test
    void anItemThatMovedBetweenSnapshotsMayNotVanish() {
        story.write("a", FAR, ok(15, 16), 2);
        story.events.addAll(List.of(layout(9, 0), new Loss(nanos(10), nanos(20), nanos(30), null, List.of())));
        story.read(GET, ok(31, 32));
        assertThat(story.broken()).containsExactly(DURABLE);
    }

    @ParameterizedTest
    @CsvSource({"bikes/a, 8, true", "bikes/b, 8, false", "bikes/a, 6, false"})
    void onlyAListedItemGoesBackToBeforeTheRiskAndOnlyAsFarAsACopyLags(
            String listed, double replaced, boolean allowed) {
        story.write("a", NEAR, ok(5, replaced), 2);
        story.write("a", HERE, ok(15, 16), 3);
        lose(11, listed);
        story.read(GET, ok(31, 32), first);
        assertThat(story.broken()).isEqualTo(allowed ? List.of() : List.of(DURABLE));
    }

    @Test
    void aLaterWriteEndsTheDoubt() {
        story.write("a", NEAR, ok(15, 16), 2);
        lose(11);
        story.read(GET, ok(31, 32), Story.copy(first.item(), HERE, first.value(), 7));
        story.write("a", FAR, ok(33, 34), 8, Condition.VERSION, 7);
        assertThat(story.broken()).isEmpty();
        story.read(GET, ok(35, 36), first);
        assertThat(story.broken()).containsExactly(DURABLE);
    }

    @ParameterizedTest
    @CsvSource({"31, true", "18, false"})
    void aWriteInDoubtGetsASecondVersionOnlyByTheLoss(double seenAgain, boolean allowed) {
        Copy again = story.write("a", NEAR, Story.ended(15, 16, Event.UNKNOWN), 7);
        story.read(GET.withoutValues(), ok(16, 17), Story.copy(again.item(), NEAR, "", 2));
        lose(11);
        story.read(GET, ok(seenAgain, seenAgain + 1), again);
        assertThat(story.broken()).isEqualTo(allowed ? List.of() : List.of(DURABLE));
    }

    private void lose(long range, String... setBack) {
        story.events.addAll(
                List.of(layout(9, 0), new Loss(nanos(10), nanos(20), nanos(30), List.of(range), List.of(setBack))));
    }
}

package dev.meander.check.judge;

import static dev.meander.check.judge.Story.FAR;
import static dev.meander.check.judge.Story.HERE;
import static dev.meander.check.judge.Story.ok;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.check.history.Change;
import dev.meander.check.history.Event;
import dev.meander.check.history.Event.Changes;
import dev.meander.check.history.Event.Copy;
import dev.meander.check.history.Event.Given;
import dev.meander.check.history.Promise;
import dev.meander.check.history.Subscription;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DoctoredFeedsTest {
    private final Story story = new Story();
    private final Subscription feed = new Subscription(1, List.of("bikes"), null, 0, 0, 1, true);
    private final Map<Character, Given> changes = Map.of(
            's', put(story.write("still", HERE, ok(0, 1), 1)),
            'a', put(story.write("b", HERE, ok(4, 5), 2)),
            'b', put(story.write("b", FAR, ok(6, 7), 3)),
            'd', new Given("delete", story.write("b", null, ok(8, 9), 4).item(), 4, null),
            'e', new Given("expire", "bikes/b", 4, null),
            'x', put(Story.copy("bikes/b", FAR, "made up", 5)),
            'D', new Given("drop", "bikes", 0, null));

    @Test
    void everyChangeInOrderHolds() {
        give("sabd");
        assertThat(story.broken()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"abd", "sbd", "sad", "sab", "sbad", "saabd", "sabe", "sabdx", "sabdD"})
    void aGapARepeatAnotherOrderOrAChangeThatNobodyMadeDoesNot(String given) {
        give(given);
        assertThat(story.broken()).containsExactly(Promise.FEED);
    }

    @ParameterizedTest
    @ValueSource(strings = {Event.CURSOR_EXPIRED, "invalid"})
    void norDoesACursorThatIsRefusedWithoutARecovery(String outcome) {
        give("sabd");
        story.events.add(new Changes(feed, Story.ended(12, 13, outcome), List.of(), "", false));
        assertThat(story.broken()).containsExactly(Promise.FEED);
    }

    @ParameterizedTest
    @CsvSource({"true, true", "false, true", "true, false"})
    void aCursorMayExpireOnceAllDisksHaveBeenSetBack(boolean before, boolean all) {
        give("sabd");
        Event.Call restore = before ? ok(10, 11) : ok(14, 15);
        story.events.add(
                new Event.Loss(restore.start(), restore.end(), restore.end(), all ? null : List.of(7L), List.of()));
        story.events.add(new Changes(feed, Story.ended(12, 13, Event.CURSOR_EXPIRED), List.of(), "", false));
        assertThat(story.broken().contains(Promise.FEED)).isEqualTo(!(before && all));
    }

    @ParameterizedTest
    @CsvSource({"false, 4, true", "false, 6, false", "true, 4, false"})
    void aPutMayBeMissingOnlyIfItCouldBeFolded(boolean unfolded, int nextSent, boolean holds) {
        String id = Change.of("bikes/f", HERE, "").unfolded() == unfolded ? "f" : "g";
        story.write(id, HERE, ok(4, 5), 10);
        Given next = put(story.write(id, FAR, ok(nextSent, 7), 11));
        give("sabd");
        story.events.add(new Changes(feed, ok(12, 13), List.of(next), "c", false));

        assertThat(story.broken()).containsExactlyElementsOf(holds ? List.of() : List.of(Promise.FEED));
    }

    private void give(String letters) {
        List<Given> given =
                letters.chars().mapToObj(letter -> changes.get((char) letter)).toList();
        story.events.add(new Changes(feed, ok(2, 3), List.of(), "c", true));
        story.events.add(new Changes(feed, ok(10, 11), given, "c", false));
    }

    private static Given put(Copy copy) {
        return new Given("put", copy.item(), copy.version(), copy);
    }
}

package dev.meander.check.judge;

import static dev.meander.check.judge.Story.FAR;
import static dev.meander.check.judge.Story.HERE;
import static dev.meander.check.judge.Story.NEAR;
import static dev.meander.check.judge.Story.ok;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.meander.check.history.Event;
import dev.meander.check.history.Event.Copy;
import dev.meander.check.history.Event.Crossing;
import dev.meander.check.history.Event.Given;
import dev.meander.check.history.Promise;
import dev.meander.check.history.Query;
import dev.meander.check.history.WatchTerms;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DoctoredWatchesTest {
    private static final Query AREA = Query.search(Query.Kind.STREAM, HERE, 1000, List.of("bikes"));
    private static final Map<Character, String> TYPES = Map.of('e', "enter", 'u', "update", 'l', "leave");

    private final Story story = new Story();
    private final List<Copy> versions = List.of(
            story.write("b", FAR, ok(4, 5), 1),
            story.write("b", HERE, ok(6, 7), 2),
            story.write("b", NEAR, ok(8, 9), 3),
            story.write("b", FAR, ok(10, 11), 4));

    @ParameterizedTest
    @CsvSource({"false, e2 u3 l4", "true, e2 l4"})
    void aVisitThatIsToldHolds(boolean fenced, String events) {
        give(fenced, events);
        assertThat(story.broken()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "false, ''",
        "false, e2 l4",
        "false, e2 u3",
        "false, e2 l3",
        "false, e2 e3 l4",
        "false, e2 u3 u3 l4",
        "false, e1 u2 u3 l4",
        "false, u2 u3 l4",
        "true, ''",
        "true, e2",
        "true, l4",
        "true, e3 l4",
        "true, e2 u3 l4",
        "true, e2 l3"
    })
    void oneThatIsMissedRepeatedOrCutShortDoesNot(boolean fenced, String events) {
        give(fenced, events);
        assertThat(story.broken()).containsExactly(Promise.WATCH);
    }

    private void give(boolean fenced, String events) {
        List<Crossing> given = Splitter.on(' ')
                .omitEmptyStrings()
                .splitToStream(events)
                .map(this::event)
                .toList();
        story.events.add(new Event.Watched(
                new WatchTerms(1, AREA, fenced ? List.of(AREA) : List.of()), ok(1, 3), List.of(), Story.nanos(2)));
        story.events.add(new Event.Watched(new WatchTerms(1, AREA, List.of()), ok(12, 14), given, Story.nanos(13)));
    }

    private Crossing event(String text) {
        Copy copy = versions.get(text.charAt(1) - '1');
        return new Crossing(
                TYPES.get(text.charAt(0)),
                0,
                new Given("put", copy.item(), copy.version(), text.startsWith("l") ? null : copy));
    }
}

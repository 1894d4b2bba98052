package dev.meander.check.judge;

import static dev.meander.check.history.Promise.BY_FIELD;
import static dev.meander.check.judge.Story.HERE;
import static dev.meander.check.judge.Story.ok;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.check.history.Change;
import dev.meander.check.history.Change.Extras;
import dev.meander.check.history.Event;
import dev.meander.check.history.Where;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DoctoredLookupsTest {
    private final Story story = new Story();

    /** The bike is Ann's from 1 s on, is put again from 3 to 4 s, and goes to Bob from 5 to 6 s. */
    @ParameterizedTest
    @CsvSource({
        "2, first, 1, true",
        "2, first, 0, false",
        "2, first, 2, false",
        "3.5, second, 1, true",
        "3.5, second, 0, false",
        "4.5, first, 1, false",
        "5.5, second, 0, true",
        "5.5, third, 1, false",
        "7, second, 1, false"
    })
    void aLookupMustShowOnceWhatHasItsValueThroughout(double at, String shown, int times, boolean right) {
        put("ann", "first", 0);
        put("ann", "second", 3);
        put("bob", "third", 5);
        Event.Copy copy = new Event.Copy(0, "rentals/b", HERE, shown, 0, Map.of("rider", "ann"), false);
        story.events.add(new Event.Found(
                "rentals", new Where("rider", "=", "ann"), ok(at, at + 0.1), Collections.nCopies(times, copy)));

        assertThat(story.broken()).isEqualTo(right ? List.of() : List.of(BY_FIELD));
    }

    private void put(String rider, String value, int second) {
        Change change = Change.of("rentals/b", HERE, value).with(Extras.put(Map.of("rider", rider)));
        story.events.add(new Event.Write(change, ok(second, second + 1), second + 1, null));
    }
}

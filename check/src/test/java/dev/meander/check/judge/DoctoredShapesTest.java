package dev.meander.check.judge;

import static dev.meander.check.history.Promise.SHAPES;
import static dev.meander.check.judge.Story.FAR;
import static dev.meander.check.judge.Story.HERE;
import static dev.meander.check.judge.Story.ok;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.check.history.Change;
import dev.meander.check.history.Change.Extras;
import dev.meander.check.history.Event;
import dev.meander.check.history.Place;
import dev.meander.check.history.Polygon;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DoctoredShapesTest {
    private final Story story = new Story();

    /** The shape is here from 1 s on, is redrawn here from 3 to 4 s, and moves far away from 5 to 6 s. */
    @ParameterizedTest
    @CsvSource({
        "2, first, true",
        "2, , false",
        "3.5, first, true",
        "3.5, second, true",
        "3.5, , false",
        "4.5, first, false",
        "5.5, , true",
        "5.5, second, true",
        "5.5, third, false",
        "7, second, false"
    })
    void aLookupMustShowTheOldOutlineOrTheNewOne(double at, String shown, boolean right) {
        put(HERE, "first", 0);
        put(HERE, "second", 3);
        put(FAR, "third", 5);
        List<String> values = shown == null ? List.of() : List.of(shown);
        story.events.add(new Event.Lookup(
                "zones", HERE, ok(at, at + 0.1), shown == null ? List.of() : List.of("zones/z"), values));

        assertThat(story.broken()).isEqualTo(right ? List.of() : List.of(SHAPES));
    }

    private void put(Place centre, String value, int second) {
        List<Place> outline = Polygon.random(centre, 1000, new SplittableRandom(second))
                .rings()
                .getFirst();
        Change change = Change.of("zones/z", centre, value).with(Extras.shape(new Polygon(centre, List.of(outline))));
        story.events.add(new Event.Write(change, ok(second, second + 1), second + 1, null));
    }
}

package dev.meander.check.judge;

import static dev.meander.check.history.Promise.DURABLE;
import static dev.meander.check.history.Promise.EXACT;
import static dev.meander.check.history.Promise.MOVES;
import static dev.meander.check.judge.Story.HERE;
import static dev.meander.check.judge.Story.NEAR;
import static dev.meander.check.judge.Story.ended;
import static dev.meander.check.judge.Story.nanos;
import static dev.meander.check.judge.Story.ok;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.check.history.Change;
import dev.meander.check.history.Change.Extras;
import dev.meander.check.history.Event;
import dev.meander.check.history.Event.Call;
import dev.meander.check.history.Event.Calm;
import dev.meander.check.history.Event.Copy;
import dev.meander.check.history.Event.Drop;
import dev.meander.check.history.Event.Read;
import dev.meander.check.history.Event.Write;
import dev.meander.check.history.Place;
import dev.meander.check.history.Polygon;
import dev.meander.check.history.Promise;
import dev.meander.check.history.Query;
import dev.meander.check.history.Query.Kind;
import dev.meander.check.history.Ranking;
import dev.meander.check.history.Where;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Fields, patches, expiry, pages, polygons and drops. Each record begins with one free bike at {@code HERE}. */
class DoctoredFieldsTest {
    private static final Query CIRCLE = Query.search(Kind.CIRCLE, HERE, 500, List.of());
    private static final Map<String, Object> FREE = Map.of("state", "free", "battery", 80.0);
    private static final Map<String, Object> RENTED = Map.of("state", "rented", "battery", 80.0);
    private static final Extras MOVE = Extras.patch(Map.of());
    private static final Extras RENT = Extras.patch(Map.of("state", "rented")).onlyIf(new Where("state", "=", "free"));

    private final Story story = new Story();
    private final Copy first = bike(HERE, 1, FREE, false);

    DoctoredFieldsTest() {
        story.events.add(new Write(Change.of("bikes/a", HERE, "w").with(Extras.put(FREE)), ok(1, 2), 1, null));
    }

    @ParameterizedTest
    @CsvSource({
        "battery, >, 30, true",
        "battery, >, 80, false",
        "battery, >=, 80, true",
        "battery, <=, 79, false",
        "battery, !=, 80, false",
        "state, !=, 1, true",
        "state, >, 1, false",
        "state, <, 1, false",
        "colour, !=, 1, false"
    })
    void aConditionDecidesWhetherAnItemIsShown(String field, String operator, double value, boolean matches) {
        Query query = CIRCLE.filtered(List.of(new Where(field, operator, value)));
        Copy[] all = {first};
        Copy[] none = {};
        story.read(query, ok(3, 4), matches ? all : none);
        assertThat(story.broken()).isEmpty();
        story.read(query, ok(3, 4), matches ? none : all);
        assertThat(story.broken()).containsExactly(EXACT);
    }

    @Test
    void patchesBesideEachOtherAreBothKept() {
        write(NEAR, MOVE, ok(3, 5), 3);
        write(null, RENT, ok(3, 5), 2);
        story.read(CIRCLE, ok(6, 7), bike(NEAR, 3, RENTED, false));
        assertThat(story.broken()).isEmpty();
        story.read(CIRCLE, ok(6, 7), bike(NEAR, 3, FREE, false));
        assertThat(story.broken()).containsExactly(EXACT);
    }

    @Test
    void aPatchInDoubtMayComeBeforeALaterOneOrAfter() {
        write(null, RENT, ended(3, 4, Event.UNKNOWN), 0);
        write(NEAR, MOVE, ok(5, 6), 3);
        story.read(CIRCLE, ok(7, 8), bike(NEAR, 3, FREE, false));
        story.read(CIRCLE, ok(9, 10), bike(NEAR, 4, RENTED, false));
        assertThat(story.broken()).isEmpty();
    }

    @Test
    void twoRidersRentOneBike() {
        write(null, RENT, ok(3, 5), 2);
        write(null, RENT, ok(3, 5), 3);
        assertThat(story.broken()).containsExactly(DURABLE);
    }

    @ParameterizedTest
    @CsvSource({"conflict", "not_found"})
    void aPatchThatFailsWithoutCause(String outcome) {
        write(null, RENT, ended(3, 4, outcome), 0);
        assertThat(story.broken()).containsExactly(DURABLE);
    }

    @Test
    void aMoverThatMatchesBeforeAndAfterIsMissed() {
        write(NEAR, RENT, ok(3, 6), 2);
        story.read(CIRCLE.filtered(List.of(new Where("state", "=", "free"))), ok(4, 5));
        assertThat(story.broken()).isEmpty();
        story.read(CIRCLE.filtered(List.of(new Where("battery", ">", 30.0))), ok(4, 5));
        assertThat(story.broken()).containsExactly(MOVES);
    }

    /** It is due between seconds 13 and 14, and a later patch keeps that. */
    @ParameterizedTest
    @CsvSource({
        "12, true, 0,",
        "12, false, 0, EXACT",
        "13.5, false, 0,",
        "18, true, 0,",
        "19.5, true, 0, MOVES",
        "19.5, true, 17,",
        "22.5, true, 17, MOVES",
        "22.5, false, 17,"
    })
    void anItemGoesNeitherEarlyNorLate(double read, boolean shown, double healthyFrom, Promise broken) {
        write(null, MOVE.lasting(10), ok(3, 4), 2);
        write(NEAR, MOVE, ok(8, 9), 3);
        story.events.add(new Calm(nanos(healthyFrom), nanos(40)));
        story.read(CIRCLE, ok(read, read + 0.1), shown ? new Copy[] {bike(NEAR, 3, FREE, true)} : new Copy[0]);
        assertThat(story.broken()).isEqualTo(broken == null ? List.of() : List.of(broken));
    }

    @Test
    void aPutClearsTheTimeToLive() {
        write(null, MOVE.lasting(10), ok(3, 4), 2);
        story.write("a", HERE, ok(5, 6), 3);
        story.read(CIRCLE, ok(20, 21));
        assertThat(story.broken()).containsExactly(EXACT);
    }

    @Test
    void overSeveralPagesOnlyWhatChangesMayComeTwiceOrNever() {
        Query pages = CIRCLE.inPagesOf(1);
        Copy moved = story.write("a", NEAR, ok(4, 5), 2);
        story.readPages(pages, ok(3, 6), first, moved);
        story.read(pages, ok(3, 6));
        assertThat(story.broken()).isEmpty();
        story.readPages(pages, ok(7, 8), moved, moved);
        story.read(pages, ok(7, 8));
        assertThat(Judge.judge(story.events).of(EXACT).violations()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"1, true", "2, false"})
    void tiesGoByNameWithinAPageButNotBetweenPages(int page, boolean allowed) {
        Copy second = story.write("b", HERE, ok(1, 2), 1);
        story.events.add(new Read(
                CIRCLE.inPagesOf(page), ok(3, 4), new int[] {story.number(second), story.number(first)}, 2, 0, null));
        assertThat(story.broken()).isEqualTo(allowed ? List.of() : List.of(EXACT));
    }

    @ParameterizedTest
    @CsvSource({"-battery, true", "battery, false"})
    void aLimitTakesTheFirstByItsOrderThoughAnotherIsNearer(String order, boolean allowed) {
        story.events.add(
                new Write(Change.of("bikes/b", NEAR, "w").with(Extras.put(Map.of("battery", 5.0))), ok(1, 2), 1, null));
        story.read(Query.nearest(HERE, 1000, 1, List.of()).rankedBy(Ranking.by(order)), ok(3, 4), first);
        assertThat(story.broken()).isEqualTo(allowed ? List.of() : List.of(EXACT));
    }

    @ParameterizedTest
    @CsvSource({"true, 1", "true, 2", "false, 1", "false, 2"})
    void itemsComeInOrderAlongARoute(boolean fromHere, int limit) {
        Copy second = story.write("b", NEAR, ok(1, 2), 1);
        Ranking route = new Ranking("", fromHere ? List.of(HERE, NEAR) : List.of(NEAR, HERE), 10);
        story.read(
                Query.nearest(HERE, 1000, limit, List.of()).rankedBy(route),
                ok(3, 4),
                List.of(first, second).subList(0, limit).toArray(Copy[]::new));
        assertThat(story.broken()).isEqualTo(fromHere ? List.of() : List.of(EXACT));
    }

    @Test
    void onePageHasNothingTwice() {
        story.readPages(CIRCLE.inPagesOf(5), ok(3, 6), first, story.write("a", NEAR, ok(4, 5), 2));
        assertThat(story.broken()).containsExactly(MOVES);
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aLimitAlwaysChoosesTheSameOfATie(boolean same, boolean paged) {
        Copy second = story.write("b", HERE, ok(1, 2), 1);
        Query nearest = Query.nearest(HERE, 1000, 1, List.of());
        story.read(nearest, ok(3, 4), second);
        List<Copy> order = same ? List.of(second, first) : List.of(first, second);
        if (paged) {
            story.readPages(nearest.inPagesOf(1), ok(5, 6), order.getFirst(), order.getLast());
        } else {
            story.read(nearest, ok(5, 6), order.getFirst());
        }
        assertThat(story.broken()).isEqualTo(same ? List.of() : List.of(EXACT));
    }

    @Test
    void aBackupHasEachItemOnceInAStateOfItsTime() {
        Query backup = Query.everything(Kind.BACKUP, List.of());
        Copy moved = story.write("a", NEAR, ok(4, 5), 2).restored();
        story.read(backup, ok(3, 6), first.restored());
        story.read(backup, ok(3, 6), moved);
        assertThat(story.broken()).isEmpty();
        story.read(backup, ok(3, 6));
        story.read(backup, ok(3, 6), first.restored(), moved);
        story.read(backup, ok(6, 7), first.restored());
        assertThat(Judge.judge(story.events).of(DURABLE).violations()).isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({"6, 0", "1800, 1"})
    void aRestoredBackupMayLackOnlyWhatCanHaveExpiredSince(double ttl, int violations) {
        write(null, MOVE.lasting(ttl), ok(3, 4), 2);
        story.read(Query.everything(Kind.BACKUP, List.of()), ok(5, 6));
        assertThat(Judge.judge(story.events).of(DURABLE).violations()).isEqualTo(violations);
    }

    @Test
    void aLaterPutDoesNotExcuseAnEscapeFromADrop() {
        story.events.add(new Drop("bikes", ok(3, 6)));
        write(NEAR, MOVE, ok(4, 7), 2);
        story.read(CIRCLE, ok(12, 13), story.write("a", HERE, ok(10, 11), 3));
        assertThat(story.broken()).isEmpty();
        story.read(CIRCLE, ok(8, 9), bike(NEAR, 2, FREE, false));
        assertThat(story.broken()).containsExactly(MOVES);
    }

    @Test
    void aPolygonTakesWhatIsInsideButNotItsHole() {
        Place centre = new Place(10.0001, 10);
        Query circle = Query.search(Kind.CIRCLE, centre, 5000, List.of());
        Query whole = circle.within(new Polygon(centre, List.of(triangle(0.01))));
        Query holed = circle.within(new Polygon(centre, List.of(triangle(0.01), triangle(0.001))));
        story.read(whole, ok(3, 4), first);
        story.read(holed, ok(3, 4));
        assertThat(story.broken()).isEmpty();
        story.read(whole, ok(3, 4));
        story.read(holed, ok(3, 4), first);
        assertThat(Judge.judge(story.events).of(EXACT).violations()).isEqualTo(2);
    }

    @Test
    void anItemThatEscapesADropByMoving() {
        story.events.add(new Drop("bikes", ok(3, 6)));
        write(NEAR, MOVE, ok(4, 7), 2);
        story.read(CIRCLE, ok(4, 5));
        assertThat(story.broken()).isEmpty();
        story.read(CIRCLE, ok(8, 9), bike(NEAR, 2, FREE, false));
        assertThat(story.broken()).containsExactly(MOVES);
    }

    @Test
    void aDropSparesOtherLayersAndMaySpareWhatIsPutBesideIt() {
        story.events.add(new Drop("bikes", ok(3, 6)));
        story.read(CIRCLE, ok(7, 8), story.write("a", NEAR, ok(4, 5), 2));
        assertThat(story.broken()).isEmpty();
        story.write("a", NEAR, ok(9, 10), 3);
        story.events.add(new Drop("shops", ok(11, 12)));
        story.read(CIRCLE, ok(13, 14));
        assertThat(story.broken()).containsExactly(EXACT);
    }

    private static List<Place> triangle(double size) {
        return List.of(new Place(10 - size, 10 - size), new Place(10 - size, 10 + size), new Place(10 + size, 10));
    }

    private void write(Place place, Extras extras, Call call, long version) {
        story.events.add(new Write(Change.of("bikes/a", place, "").with(extras), call, version, null));
    }

    private static Copy bike(Place place, long version, Map<String, Object> fields, boolean expires) {
        return new Copy(0, "bikes/a", place, "w", version, fields, expires);
    }
}

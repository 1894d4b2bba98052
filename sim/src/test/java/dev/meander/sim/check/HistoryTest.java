package dev.meander.sim.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.meander.client.Hit;
import dev.meander.client.Item;
import dev.meander.sim.check.Change.Condition;
import dev.meander.sim.check.Change.Outcome;
import dev.meander.sim.check.Read.Kind;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.world.Violation;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The checker, given histories whose verdict is known. Each starts with a bike saved at HERE by time 10. */
class HistoryTest {
    private static final Name BIKE = new Name("bikes", "1");
    private static final Point HERE = new Point(10, 20);
    private static final Point NEAR = new Point(10, 20.001);
    private static final Point FAR = new Point(50, 20);
    private static final Area.Circle CIRCLE = new Area.Circle(HERE, 1000);

    private final History history = new History();
    private final Change first = write(BIKE, HERE, 0, 10, Outcome.SAVED, 1, false);

    @Test
    void aMoveInFlightMayShowAtEitherPlace() {
        Change move = write(BIKE, NEAR, 20, 40, Outcome.SAVED, 2, true);
        search(25, hit(move, 2));
        search(30, hit(first, 1));
        assertThat(history.check()).isEqualTo(2);
    }

    @Test
    void aWriteThatWasSeenStaysOnceTheClusterIsAtRest() {
        search(35, hit(write(BIKE, NEAR, 20, 30, Outcome.UNKNOWN, 0, false), 2));
        search(45, hit(first, 1));
        history.rest(100);
        history.check();
        search(110, hit(first, 1));
        expect("stale item");
    }

    @Test
    void soDoesAnItemThatWasNeverSaved() {
        Change unknown = write(new Name("bikes", "2"), NEAR, 20, 30, Outcome.UNKNOWN, 0, false);
        search(35, hit(first, 1), hit(unknown, 2));
        history.rest(100);
        search(110, hit(first, 1));
        expect("missing item");
    }

    @Test
    void neverNeither() {
        write(BIKE, NEAR, 20, 40, Outcome.SAVED, 2, true);
        search(25);
        expect("missing item");
    }

    @Test
    void neverBoth() {
        Change move = write(BIKE, NEAR, 20, 40, Outcome.SAVED, 2, true);
        search(25, hit(first, 1), hit(move, 2));
        expect("nothing twice");
    }

    @Test
    void anItemOnItsWayOutMayBeMissing() {
        write(BIKE, FAR, 20, 40, Outcome.SAVED, 2, true);
        search(25);
        assertThat(history.check()).isZero();
    }

    @Test
    void nothingOutside() {
        search(50, hit(write(BIKE, FAR, 20, 40, Outcome.SAVED, 2, true), 2));
        expect("nothing outside");
    }

    @Test
    void anAcknowledgedDeleteHides() {
        write(BIKE, null, 20, 40, Outcome.SAVED, 2, true);
        search(50, hit(first, 1));
        expect("stale item");
    }

    @Test
    void aRefusedWriteNeverShows() {
        search(50, hit(write(BIKE, NEAR, 20, 40, Outcome.REFUSED, 0, false), 2));
        expect("refused write shows");
    }

    @Test
    void aRetryNeverAppliesTwice() {
        write(BIKE, NEAR, 20, 40, Outcome.SAVED, 2, true);
        search(50, hit(first, 3));
        expect("write applied twice");
    }

    @Test
    void anUnknownWriteMayHappenLateButOnlyInVersionOrder() {
        Change unknown = write(BIKE, NEAR, 20, 30, Outcome.UNKNOWN, 0, false);
        write(BIKE, HERE, 40, 50, Outcome.SAVED, 5, true);
        search(45, hit(unknown, 4));
        history.check();
        search(60, hit(unknown, 4));
        expect("stale item");
    }

    @Test
    void versionsRise() {
        write(BIKE, NEAR, 20, 30, Outcome.SAVED, 9, true);
        write(BIKE, HERE, 40, 50, Outcome.SAVED, 8, true);
        expect("versions must rise");
    }

    @Test
    void onlyOneOfTwoRidersGetsTheBike() {
        for (int rider = 0; rider < 2; rider++) {
            Change taken = history.begin(BIKE, NEAR, 0, new Condition(Condition.Kind.VERSION, 1), 20);
            history.end(taken, Outcome.SAVED, 2 + rider, true, 30);
        }
        expect("writes in order");
    }

    @Test
    void aConflictNeedsACause() {
        history.end(history.begin(BIKE, NEAR, 0, Condition.PRESENT, 20), Outcome.CONFLICT, 0, false, 30);
        expect("writes in order");
    }

    @Test
    void nearestMustNotSkipANearerItem() {
        Change other = write(new Name("bikes", "2"), NEAR, 0, 10, Outcome.SAVED, 1, false);
        Question nearest = new Question(Kind.SEARCH, CIRCLE, List.of(), null, 1, true, true);
        history.add(new Read(nearest, "c", 20, 21, List.of(hit(first, 1)), 1, true));
        history.check();
        history.add(new Read(nearest, "c", 20, 21, List.of(hit(other, 1)), 1, true));
        expect("missing item");
    }

    @Test
    void aCountLiesBetweenWhatMustAndWhatMayBeThere() {
        history.add(new Read(Question.search(CIRCLE).as(Kind.COUNT), "c", 20, 21, List.of(), 2, true));
        expect("wrong count");
    }

    @Test
    void aPatchMustKeepWhatItDoesNotName() {
        patch(NEAR, false, 20, Outcome.SAVED, 2, true);
        search(40, hit(NEAR, first.value(), 2));
        history.check();
        search(50, hit(NEAR, new byte[0], 2));
        expect("never written");
    }

    @Test
    void aPatchOfUnknownOutcomeMayBuildOnOneThatInsertedTheItem() {
        write(BIKE, null, 12, 14, Outcome.SAVED, 2, true);
        patch(HERE, true, 20, Outcome.SAVED, 3, false);
        patch(NEAR, false, 40, Outcome.UNKNOWN, 0, false);
        search(60, hit(NEAR, new byte[0], 4));
        assertThat(history.check()).isEqualTo(1);
    }

    @Test
    void aWriteMustNotPassAConditionThatTheItemFails() {
        Details onlyIfFree = new Details(null, Map.of(), 0, List.of(new Clause("s", "=", "free")));
        history.end(history.begin(BIKE, NEAR, 0, Condition.NONE, onlyIfFree, 20), Outcome.SAVED, 2, true, 30);
        expect("writes in order");
    }

    private void patch(Point place, boolean inserts, long begin, Outcome outcome, long version, boolean existed) {
        Details move = new Details(new Details.Patch(true, inserts), Map.of(), 0, List.of());
        history.end(history.begin(BIKE, place, 0, Condition.NONE, move, begin), outcome, version, existed, begin + 10);
    }

    private static Hit hit(Point place, byte[] value, long version) {
        return new Hit(
                new Item(BIKE.layer(), BIKE.id(), place.lat(), place.lon(), value, version), HERE.metersTo(place));
    }

    private Change write(Name name, Point place, long begin, long end, Outcome outcome, long version, boolean existed) {
        Change change = history.begin(name, place, 0, Condition.NONE, begin);
        history.end(change, outcome, version, existed, end);
        return change;
    }

    private void search(long time, Hit... hits) {
        history.add(new Read(Question.search(CIRCLE), "c", time, time + 1, List.of(hits), hits.length, true));
    }

    private static Hit hit(Change change, long version) {
        Point place = change.place;
        Item item = new Item(change.name.layer(), change.name.id(), place.lat(), place.lon(), change.value(), version);
        return new Hit(item, HERE.metersTo(place));
    }

    private void expect(String rule) {
        assertThatThrownBy(history::check).isInstanceOf(Violation.class).hasMessageStartingWith(rule);
    }
}

package dev.meander.check.judge;

import static dev.meander.check.history.Promise.LOCAL;
import static dev.meander.check.history.Promise.WHOLE;
import static dev.meander.check.judge.Story.FAR;
import static dev.meander.check.judge.Story.HERE;
import static dev.meander.check.judge.Story.call;
import static dev.meander.check.judge.Story.ended;
import static dev.meander.check.judge.Story.layout;
import static dev.meander.check.judge.Story.nanos;
import static dev.meander.check.judge.Story.ok;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.check.history.Cells;
import dev.meander.check.history.Event;
import dev.meander.check.history.Event.BrokenLink;
import dev.meander.check.history.Event.Call;
import dev.meander.check.history.Event.Layout;
import dev.meander.check.history.Event.Outage;
import dev.meander.check.history.Event.Range;
import dev.meander.check.history.Event.Role;
import dev.meander.check.history.Event.Route;
import dev.meander.check.history.Place;
import dev.meander.check.history.Promise;
import dev.meander.check.history.Query;
import dev.meander.check.history.Query.Kind;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Outages and broken links last from second 10 to second 30. */
class DoctoredOutagesTest {
    private final Story story = new Story();

    @Test
    void whatTheGuaranteesAllowPasses() {
        outage(WHOLE, "n1", "n2");
        story.read(at(HERE), ok(11, 12));
        story.write("a", HERE, ended(11, 14, Event.UNKNOWN), 0);
        story.read(at(HERE), probe(Event.UNAVAILABLE, "range 11 has no majority"));
        story.write("b", HERE, probe(Event.UNAVAILABLE, ""), 0);
        story.read(at(FAR), probe(Event.OK, ""));
        assertThat(story.broken()).isEmpty();
    }

    @Test
    void anAnswerWithoutAMajority() {
        outage(WHOLE, "n1", "n2");
        story.read(at(HERE), ok(16, 17));
        assertThat(story.broken()).containsExactly(WHOLE);
    }

    @Test
    void aFailureThatNamesAnotherRange() {
        outage(WHOLE, "n1", "n2");
        story.read(at(HERE), probe(Event.UNAVAILABLE, "range 22 has no majority"));
        assertThat(story.broken()).containsExactly(WHOLE);
    }

    @Test
    void aWriteSavedWithoutAMajority() {
        outage(WHOLE, "n1", "n2");
        story.write("a", HERE, ok(16, 17), 1);
        assertThat(story.broken()).containsExactly(WHOLE);
    }

    @Test
    void aWriteLeftInDoubtAfterFiveSeconds() {
        outage(WHOLE, "n1", "n2");
        story.write("a", HERE, probe(Event.UNKNOWN, ""), 0);
        assertThat(story.broken()).containsExactly(WHOLE);
    }

    @Test
    void otherGroundThatFails() {
        outage(WHOLE, "n1", "n2");
        story.read(at(FAR), probe(Event.UNAVAILABLE, ""));
        assertThat(story.broken()).containsExactly(WHOLE);
    }

    @Test
    void aSearchThatNeedsAFrozenStranger() {
        outage(LOCAL, "n4", "n5", "n6");
        story.read(at(HERE), probe(Event.UNAVAILABLE, ""));
        assertThat(story.broken()).containsExactly(LOCAL);
    }

    @Test
    void aSearchMayAskEveryReplica() {
        traced(List.of("n1", "n2", "n3"), HERE);
        assertThat(story.broken()).isEmpty();
    }

    @Test
    void aSearchThatAsksAStranger() {
        traced(List.of("n1", "n4"), HERE);
        assertThat(story.broken()).containsExactly(LOCAL);
    }

    @ParameterizedTest
    @CsvSource({"16, 1, n4, true", "16, 1, n4 n5, false", "16, 2, n4 n5, true", "14, 2, n4, false", "17, 2, n4, false"})
    void aStrangerIsExcusedOnlyByAMoveThatTheStatusesAroundTheSearchDoNotShow(
            int counted, long moves, String asked, boolean excused) {
        for (int second = 0; second < 30; second++) {
            story.events.add(
                    new Layout(nanos(second), true, layout(0, 0).ranges(), 0, 0, second < counted ? 0 : moves));
        }
        story.read(at(HERE), ok(15.1, 15.9), new Route(List.of(asked.split(" ")), List.of(Cells.at(HERE)), 0));
        assertThat(story.broken()).isEqualTo(excused ? List.of() : List.of(LOCAL));
    }

    @ParameterizedTest
    @CsvSource({"1, 5, true", "0, 5, false", "1, 11, false"})
    void aMoveBeforeTheFirstStatusExcusesAStrangerWhileAMapMayBeThatOld(long moves, double searched, boolean excused) {
        for (int second = 0; second < 30; second++) {
            story.events.add(new Layout(nanos(second), true, layout(0, 0).ranges(), 0, 0, moves));
        }
        story.read(at(HERE), ok(searched, searched + 1), new Route(List.of("n4"), List.of(Cells.at(HERE)), 0));
        assertThat(story.broken()).isEqualTo(excused ? List.of() : List.of(LOCAL));
    }

    @Test
    void aMoveThatTheStatusesShowExcusesNoStranger() {
        List<Range> moved = new ArrayList<>(layout(0, 0).ranges());
        moved.set(0, new Range(11, "ground", moved.getFirst().cells(), "n1", List.of("n1", "n2", "n6"), List.of()));
        for (int second = 0; second < 30; second++) {
            story.events.add(second < 16 ? layout(second, 0) : new Layout(nanos(second), true, moved, 0, 0, 1));
        }
        story.read(at(HERE), ok(15.1, 15.9), new Route(List.of("n4"), List.of(Cells.at(HERE)), 0));
        assertThat(story.broken()).containsExactly(LOCAL);
    }

    @Test
    void aCoveringThatIsStretchedToExcuseIt() {
        traced(List.of("n4"), FAR);
        assertThat(story.broken()).containsExactly(LOCAL);
    }

    @Test
    void aBrokenLinkThatIsGoneAroundAndNamed() {
        brokenLink("n2", "n4", "n1 to n5, n2 to n4");
        story.write("a", FAR, call(Role.PROBE, 11, 12, Event.UNAVAILABLE, ""), 0);
        assertThat(story.broken()).isEmpty();
    }

    @Test
    void aWriteThatFindsNoWayRound() {
        brokenLink("n2", "n4", "n2 to n4");
        story.write("a", FAR, probe(Event.UNKNOWN, ""), 0);
        assertThat(story.broken()).containsExactly(WHOLE);
    }

    @Test
    void aGetThatFindsNoWayRound() {
        brokenLink(BrokenLink.CLIENTS, "n2", "some clients to n2");
        story.read(Query.get("bikes/a"), probe(Event.UNAVAILABLE, ""));
        assertThat(story.broken()).containsExactly(WHOLE);
    }

    @ParameterizedTest
    @CsvSource({"n2, n4, true", "some clients, n2, true", "n3, n4, false", "n2, n1, false", "some clients, n4, false"})
    void aLinkMustBeNamedIfWritesNeedIt(String from, String to, boolean needed) {
        brokenLink(from, to, from + " to " + to + "0");
        assertThat(story.broken()).isEqualTo(needed ? List.of(WHOLE) : List.of());
    }

    @Test
    void aServerThatCountsAsDownBesideABrokenLink() {
        story.events.add(layout(20, 0));
        story.events.add(new BrokenLink("n3", "n4", nanos(10), nanos(30), List.of("Servers that are down: n4.")));
        assertThat(story.broken()).containsExactly(WHOLE);
    }

    @Test
    void aCallThatOutlastsItsTimeout() {
        story.write("a", HERE, new Call(Role.LOAD, false, 0, nanos(3.1), nanos(3), Event.UNKNOWN, ""), 0);
        assertThat(story.broken()).isEmpty();
        story.read(Query.get("bikes/a"), new Call(Role.LOAD, false, 0, nanos(4.1), nanos(3), Event.OK, ""));
        assertThat(story.broken()).containsExactly(WHOLE);
    }

    @Test
    void anEmptyRecordProvesNothing() {
        assertThat(Judge.judge(List.of()).all())
                .hasSize(9)
                .allMatch(verdict -> verdict.result() == Verdicts.Result.NOT_EXERCISED);
    }

    private void outage(Promise promise, String... servers) {
        story.events.add(new Outage(promise, List.of(servers), nanos(10), nanos(30), layout(9, 0), layout(32, 0)));
    }

    private void brokenLink(String from, String to, String named) {
        story.events.add(layout(20, 0));
        story.write("saved", FAR, probe(Event.OK, ""), 1);
        story.events.add(new BrokenLink(
                from, to, nanos(10), nanos(30), List.of("Broken links, which writes go around: " + named + ".")));
    }

    private void traced(List<String> servers, Place covered) {
        for (int second = 0; second < 30; second++) {
            story.events.add(layout(second, 0));
        }
        story.read(at(HERE), ok(15, 16), new Route(servers, List.of(Cells.at(covered)), 0));
    }

    private static Query at(Place place) {
        return Query.search(Kind.CIRCLE, place, 1, List.of());
    }

    private static Call probe(String outcome, String message) {
        return call(Role.PROBE, 16, 17, outcome, message);
    }
}

package dev.meander.check.judge;

import dev.meander.check.history.Cells;
import dev.meander.check.history.Change;
import dev.meander.check.history.Change.Condition;
import dev.meander.check.history.Event;
import dev.meander.check.history.Event.Call;
import dev.meander.check.history.Event.Copy;
import dev.meander.check.history.Event.Layout;
import dev.meander.check.history.Event.Range;
import dev.meander.check.history.Event.Read;
import dev.meander.check.history.Event.Role;
import dev.meander.check.history.Event.Route;
import dev.meander.check.history.Event.Write;
import dev.meander.check.history.Place;
import dev.meander.check.history.Promise;
import dev.meander.check.history.Query;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** A record that is made up, with times in seconds. */
final class Story {
    /** On the first face of the cube, where range 11 is on n1 to n3. */
    static final Place HERE = new Place(10, 10);

    static final Place NEAR = new Place(10, 10.001);

    /** On the second, where range 22 is on n4 to n6. Their first servers lead them, and n2 leads the home. */
    static final Place FAR = new Place(10, 100);

    final List<Event> events = new ArrayList<>();

    static long nanos(double seconds) {
        return (long) (seconds * 1e9);
    }

    static Call ok(double start, double end) {
        return call(Role.LOAD, start, end, Event.OK, "");
    }

    static Call ended(double start, double end, String outcome) {
        return call(Role.LOAD, start, end, outcome, "");
    }

    static Call call(Role role, double start, double end, String outcome, String message) {
        return new Call(role, false, nanos(start), nanos(end), 0, outcome, message);
    }

    static Layout layout(double at, long splits) {
        long border = 1L << 60;
        return new Layout(
                nanos(at),
                true,
                List.of(
                        new Range(11, "ground", new Cells(0, border - 1), "n1", List.of("n1", "n2", "n3"), List.of()),
                        new Range(
                                22,
                                "ground",
                                new Cells(border, 6 * border),
                                "n4",
                                List.of("n4", "n5", "n6"),
                                List.of()),
                        new Range(
                                33,
                                "home",
                                new Cells(7 * border, Long.MAX_VALUE),
                                "n2",
                                List.of("n1", "n2", "n3"),
                                List.of())),
                splits,
                0,
                0);
    }

    /** Without a place, a delete. Gives the copy that the write would leave, which is not yet in the record. */
    Copy write(String id, Place place, Call call, long version) {
        return write(id, place, call, version, Condition.NONE, 0);
    }

    Copy write(String id, Place place, Call call, long version, Condition condition, long ifVersion) {
        Change change = Change.of("bikes/" + id, place, "w" + events.size()).when(condition, ifVersion);
        events.add(new Write(change, call, call.ok() ? version : 0, null));
        return copy(change.item(), place, change.value(), version);
    }

    Copy writeEmpty(String id, Place place, Call call, long version) {
        Change change = Change.of("bikes/" + id, place, "");
        events.add(new Write(change, call, call.ok() ? version : 0, null));
        return copy(change.item(), place, "", version);
    }

    void read(Query query, Call call, Copy... shown) {
        read(query, call, null, shown);
    }

    void read(Query query, Call call, Route route, Copy... shown) {
        events.add(new Read(
                query, call, Arrays.stream(shown).mapToInt(this::number).toArray(), 1, 0, route));
    }

    /** With as many pages as the rows fill. */
    void readPages(Query query, Call call, Copy... shown) {
        int[] copies = Arrays.stream(shown).mapToInt(this::number).toArray();
        events.add(new Read(query, call, copies, shown.length / query.limit() + 1, 0, null));
    }

    int number(Copy copy) {
        for (Event event : events) {
            if (event instanceof Copy known && known.equals(copy.numbered(known.number()))) {
                return known.number();
            }
        }
        events.add(copy.numbered(events.size()));
        return events.size() - 1;
    }

    static Copy copy(String item, Place place, String value, long version) {
        return new Copy(0, item, place, value, version, Map.of(), false);
    }

    List<Promise> broken() {
        Verdicts verdicts = Judge.judge(events);
        return Arrays.stream(Promise.values())
                .filter(promise -> verdicts.of(promise).result() == Verdicts.Result.VIOLATED)
                .toList();
    }
}

package dev.meander.check.judge;

import static dev.meander.check.history.Promise.LOCAL;
import static dev.meander.check.history.Promise.WHOLE;

import com.google.common.geometry.S1Angle;
import com.google.common.geometry.S2Cap;
import com.google.common.geometry.S2LatLng;
import com.google.common.geometry.S2RegionCoverer;
import dev.meander.check.history.Cells;
import dev.meander.check.history.Event;
import dev.meander.check.history.Event.Call;
import dev.meander.check.history.Event.Outage;
import dev.meander.check.history.Event.Range;
import dev.meander.check.history.Event.Read;
import dev.meander.check.history.Event.Role;
import dev.meander.check.history.Event.Write;
import dev.meander.check.history.Place;
import dev.meander.check.history.Query;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * While servers are out, ground without a majority fails in the promised way, and ground with one serves. Ground whose
 * replicas were changing as the outage began is judged neither way.
 */
final class OutageRules {
    private final History history;
    private final Verdicts verdicts;
    private final Outage outage;

    OutageRules(History history, Verdicts verdicts, Outage outage) {
        this.history = history;
        this.verdicts = verdicts;
        this.outage = outage;
    }

    void judge() {
        for (Read read : history.all(Read.class)) {
            if (within(read.call()) && read.query().searches()) {
                judgeSearch(read.query(), read.call());
            }
        }
        for (Write write : history.all(Write.class)) {
            Place place = write.change().place();
            if (within(write.call()) && place != null) {
                judgePut(write, place);
            }
        }
    }

    private boolean within(Call call) {
        return call.start() >= outage.start() + Outage.GRACE.toNanos() && call.end() <= outage.end();
    }

    private void judgeSearch(Query query, Call call) {
        // A polygon may have its hole there.
        if (query.polygon() == null && isLost(query.centre())) {
            verdicts.exercised(WHOLE, "searches of ground without a majority", 1);
            if (call.ok()) {
                verdicts.violated(WHOLE, call.start(), query + " was answered without " + outage.servers());
            } else if (call.role() == Role.PROBE) {
                boolean named = call.outcome().equals(Event.UNAVAILABLE)
                        && ranges(around(query))
                                .anyMatch(range -> call.message().contains(Long.toString(range.id())));
                verdicts.count(WHOLE, "  probes that failed as unavailable, naming the range", named);
                if (!named) {
                    verdicts.violated(WHOLE, call.start(), query + " must name its unavailable range: " + call);
                }
            }
        } else if (call.role() == Role.PROBE && everyRange(around(query), range -> away(range) <= 1)) {
            boolean noControl = outage.before().ranges().stream()
                    .anyMatch(range -> range.kind().equals("control") && away(range) > 1);
            if (outage.promise() == LOCAL) {
                verdicts.exercised(LOCAL, "searches with every other server frozen", 1);
                verdicts.count(LOCAL, "  and the control range without a majority", noControl);
            } else {
                verdicts.count(WHOLE, "searches of other ground meanwhile", 1);
            }
            if (!call.ok()) {
                verdicts.violated(
                        outage.promise(), call.start(), query + " needs none of " + outage.servers() + ": " + call);
            }
        }
    }

    private void judgePut(Write write, Place place) {
        Call call = write.call();
        if (!isLost(place)) {
            verdicts.count(WHOLE, "writes saved on other ground meanwhile", call.ok());
            return;
        }
        verdicts.count(WHOLE, "writes to ground without a majority", 1);
        if (call.ok() || (call.unknown() && call.role() == Role.PROBE)) {
            verdicts.violated(WHOLE, call.start(), "not refused without " + outage.servers() + ": " + write);
        }
    }

    private boolean isLost(Place place) {
        return everyRange(List.of(Cells.at(place)), range -> away(range) > 1);
    }

    private long away(Range range) {
        return range.replicas().stream().filter(outage.servers()::contains).count();
    }

    private boolean everyRange(List<Cells> ground, Predicate<Range> test) {
        return outage.before().holders(ground).equals(outage.after().holders(ground))
                && ranges(ground)
                        .allMatch(range ->
                                range.learners().isEmpty() && range.replicas().size() == 3)
                && ranges(ground).allMatch(test);
    }

    private Stream<Range> ranges(List<Cells> ground) {
        return Stream.concat(outage.before().meeting(ground).stream(), outage.after().meeting(ground).stream());
    }

    /** All the ground that a covering of this search may hold. */
    private static List<Cells> around(Query query) {
        S2Cap cap = S2Cap.fromAxisAngle(
                S2LatLng.fromDegrees(query.centre().lat(), query.centre().lon()).toPoint(),
                S1Angle.radians(RouteRules.reach(query.radius()) / Place.EARTH_METERS));
        return S2RegionCoverer.builder().build().getCovering(cap).cellIds().stream()
                .map(cell ->
                        new Cells(cell.rangeMin().id() >>> 1, cell.rangeMax().id() >>> 1))
                .toList();
    }
}

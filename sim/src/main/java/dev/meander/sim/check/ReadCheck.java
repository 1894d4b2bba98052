package dev.meander.sim.check;

import static java.util.Objects.requireNonNull;

import dev.meander.client.Hit;
import dev.meander.client.Item;
import dev.meander.sim.world.Violation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Holds one read to the promises. Each item may be in the state left by its last write acknowledged before the read
 * began, or by any write that overlaps the read. It must be returned if all of those match, and only as one that does.
 */
final class ReadCheck {
    private final Read read;
    private final Read.Question question;
    private final Map<Name, Timeline> items;

    /** Of the hits, if the search has an order or a route. */
    private final List<Standing> standings;

    ReadCheck(Read read, Map<Name, Timeline> items) {
        this.read = read;
        this.question = read.question();
        this.items = items;
        this.standings = question.isRanked()
                ? read.hits().stream()
                        .map(hit -> Standing.of(question, hit.item()))
                        .toList()
                : List.of();
    }

    /** Returns how many items the read was obliged to return. */
    long check() {
        Map<Name, Item> returned = new HashMap<>();
        for (Hit hit : read.hits()) {
            Name name = Name.of(hit.item());
            if (returned.put(name, hit.item()) != null) {
                throw new Violation("nothing twice", name + " came back twice: " + read);
            }
            if (!question.concerns(name)) {
                throw new Violation("nothing outside", name + " was not asked for: " + read);
            }
        }
        if (question.limit() > 0 && read.hits().size() > question.limit()) {
            throw new Violation("nothing outside", "more than the limit: " + read);
        }
        if (question.isRanked()) {
            checkRanks();
        } else if (!question.kind().isLookup()) {
            checkDistances();
        }
        long obliged = 0;
        long allowed = 0;
        for (Map.Entry<Name, Timeline> entry : items.entrySet()) {
            if (!question.concerns(entry.getKey())) {
                continue;
            }
            Timeline timeline = entry.getValue();
            List<Change> states = timeline.visible(read.begin(), read.end());
            Item item = returned.get(entry.getKey());
            boolean required = read.whole() && states.stream().allMatch(this::mustMatch);
            obliged += required ? 1 : 0;
            allowed += states.stream().anyMatch(this::mayMatch) ? 1 : 0;
            if (item != null) {
                checkCopy(timeline, states, item);
            } else if (required && question.kind() != Read.Kind.COUNT) {
                throw timeline.violation("missing item", "not in the answer: " + read);
            }
        }
        if (read.count() < obliged || read.count() > allowed) {
            throw new Violation("wrong count", "expected " + obliged + " to " + allowed + ": " + read);
        }
        return obliged;
    }

    private void checkCopy(Timeline timeline, List<Change> states, Item item) {
        if (states.stream().noneMatch(state -> isCopy(item, state))) {
            throw timeline.violation("stale item", item + " came back: " + read);
        }
        if (!meets(item, question.terms().where())
                || !(question.kind().isLookup() || mayCount(Name.of(item), new Point(item.lat(), item.lon())))) {
            throw timeline.violation("nothing outside", item + " came back: " + read);
        }
    }

    private boolean isCopy(Item item, Change change) {
        if (question.kind().givesGeometry() ? !change.state.mayHave(item.geometry()) : item.geometry() != null) {
            return false;
        }
        if (!question.kind().isLookup()) {
            return Timeline.isCopy(item, change, question.values());
        }
        // Until it is acknowledged, a change may be shown under a version that it then gives up for a higher one.
        return change.state.mayBe(item, question.values())
                && mayMatch(change)
                && (change.version == 0
                        || change.version == item.version()
                        || (change.version > item.version() && change.doneBy() >= read.begin()));
    }

    static boolean meets(Item item, List<Clause> where) {
        return where.stream()
                .allMatch(clause ->
                        clause.holds(name -> Optional.ofNullable(item.fields().get(name))));
    }

    private boolean mayMatch(Change change) {
        return change.state.mayMeet(question.terms().where())
                && (question.kind().isLookup()
                        ? change.state.mayContain(requireNonNull(question.centre()))
                        : change.state.places.stream().anyMatch(place -> mayCount(change.name, place)));
    }

    private boolean mustMatch(Change change) {
        return !change.state.mayBeAbsentBy(read.end())
                && change.state.mustMeet(question.terms().where())
                && (question.kind().isLookup()
                        ? change.state.mustContain(requireNonNull(question.centre()))
                        : change.state.places.stream().allMatch(place -> mustCount(change, place)));
    }

    private boolean mayCount(Name name, Point place) {
        return question.area().mayHold(place) && isAfter(name, place, -Area.SLACK_METERS);
    }

    /** Whether it belongs after the page before, by at least this margin unless it is on that page's last position. */
    private boolean isAfter(Name name, Point place, double marginMeters) {
        Read.PageEnd end = question.terms().after();
        Point centre = question.centre();
        if (end == null || centre == null) {
            return true;
        }
        return place.isAt(end.place().lat(), end.place().lon())
                ? name.stored().hash() > end.name().stored().hash()
                : centre.metersTo(place) > centre.metersTo(end.place()) + marginMeters;
    }

    private boolean mustCount(Change change, Point place) {
        Name name = change.name;
        if (!question.area().mustHold(place) || !isAfter(name, place, Area.SLACK_METERS)) {
            return false;
        }
        if (question.limit() == 0 || read.hits().size() < question.limit()) {
            return true;
        }
        if (question.isRanked()) {
            String field = question.terms().orderField();
            return (field.isEmpty() ? Set.of(Optional.empty()) : change.state.field(field))
                    .stream()
                            .map(value -> Standing.of(question, name, place, value))
                            .allMatch(standing -> standings.stream().anyMatch(standing::outranks));
        }
        Hit last = read.hits().getLast();
        if (place.isAt(last.item().lat(), last.item().lon())) {
            // A limit that cuts through a pile takes the lowest keys, whatever the ranges.
            long hash = name.stored().hash();
            return read.hits().stream()
                    .map(Hit::item)
                    .anyMatch(chosen -> place.isAt(chosen.lat(), chosen.lon())
                            && hash < Name.of(chosen).stored().hash());
        }
        Point centre = question.centre();
        return centre != null && centre.metersTo(place) < last.distanceMeters() - Area.SLACK_METERS;
    }

    private void checkRanks() {
        for (int i = 0; i < standings.size(); i++) {
            Hit hit = read.hits().get(i);
            if (!(Math.abs(standings.get(i).meters() - hit.distanceMeters()) <= Area.SLACK_METERS)) {
                throw new Violation("wrong distance", hit + " is at " + standings.get(i) + ": " + read);
            }
            if (i > 0 && standings.get(i).precedes(standings.get(i - 1))) {
                throw new Violation("wrong order", read.hits().get(i - 1) + " came before " + hit + ": " + read);
            }
        }
    }

    private void checkDistances() {
        Hit previous = null;
        for (Hit hit : read.hits()) {
            Point centre = question.centre();
            if (centre != null) {
                double meters =
                        centre.metersTo(new Point(hit.item().lat(), hit.item().lon()));
                if (!(Math.abs(meters - hit.distanceMeters()) <= Area.SLACK_METERS)) {
                    throw new Violation("wrong distance", hit + " is at " + meters + " m: " + read);
                }
            }
            if (previous != null && (question.sorted() || question.limit() > 0) && !inOrder(previous, hit)) {
                throw new Violation("wrong order", previous + " came before " + hit + ": " + read);
            }
            previous = hit;
        }
    }

    private static boolean inOrder(Hit first, Hit second) {
        return first.distanceMeters() == second.distanceMeters()
                ? Name.ORDER.compare(Name.of(first.item()), Name.of(second.item())) < 0
                : first.distanceMeters() < second.distanceMeters();
    }
}

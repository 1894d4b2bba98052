package dev.meander.sim.check;

import dev.meander.client.Hit;
import dev.meander.client.Item;
import dev.meander.client.WatchEvent;
import dev.meander.sim.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What one watch has given, through all its resumptions. */
public final class Watching {
    /**
     * What the watch is of.
     *
     * @param search of fences, only its layers count
     * @param fences each has its number as its id; none for a watch of the search
     */
    public record Terms(Read.Question search, List<Area> fences) {
        List<Area> zones() {
            return fences.isEmpty() ? List.of(search.area()) : fences;
        }
    }

    public final Terms terms;
    public final List<WatchEvent> events = new ArrayList<>();

    /** The leaves that it gave after a resumption, for names that it had yet to list. They need no enter. */
    final Set<WatchEvent> unlistedLeaves = new HashSet<>();

    /** When it was first ready. */
    long opened = Long.MAX_VALUE;

    /** It is owed every write that was acknowledged before this. */
    long caughtUp;

    private final Set<Name> entered = new HashSet<>();

    Watching(Terms terms) {
        this.terms = terms;
    }

    /** Its call is resumed if it had a cursor. */
    public void add(WatchEvent event, boolean resumed) {
        Name name = new Name(event.layer(), event.id());
        if (event.type() != WatchEvent.Type.LEAVE) {
            entered.add(name);
        } else if (resumed && !hasBeenReady() && !entered.contains(name)) {
            unlistedLeaves.add(event);
        }
        events.add(event);
    }

    /** A call that began at that time has given its ready. Returns the search that its events so far must pass for. */
    public Read ready(long began, long now) {
        opened = Math.min(opened, now);
        caughtUp = began;
        Map<Name, Item> items = new LinkedHashMap<>();
        events.forEach(event -> items.compute(new Name(event.layer(), event.id()), (_, _) -> event.item()));
        Point centre = terms.search.centre();
        List<Hit> hits = items.values().stream()
                .map(item ->
                        new Hit(item, centre == null ? Double.NaN : centre.metersTo(new Point(item.lat(), item.lon()))))
                .toList();
        return new Read(terms.search, "a watch", began, now, hits, hits.size(), true);
    }

    public boolean hasBeenReady() {
        return opened != Long.MAX_VALUE;
    }

    @Override
    public String toString() {
        return "the watch of " + terms + " from " + World.format(opened);
    }
}

package dev.meander.sim.check;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.meander.client.Hit;
import dev.meander.client.ItemChange;
import dev.meander.client.WatchEvent;
import dev.meander.sim.world.Violation;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Every call of every client, with the true times at which it began and ended. */
public final class History {
    private final Map<Name, Timeline> items = new LinkedHashMap<>();
    private final List<Read> reads = new ArrayList<>();
    private final List<Following> feeds = new ArrayList<>();
    private final List<Watching> watches = new ArrayList<>();
    private boolean unfolding;
    private int lastTag;
    private boolean oneCut;

    /** For a run in which no drop begins at cluster version 2, where each home has a cut of its own. */
    public void demandOneCut() {
        oneCut = true;
    }

    public Change begin(Name name, @Nullable Point place, int padding, Change.Condition condition, long now) {
        return begin(name, place, padding, condition, Details.NONE, now);
    }

    public Change begin(
            Name name, @Nullable Point place, int padding, Change.Condition condition, Details details, long now) {
        Change change = new Change(++lastTag, name, place, padding, condition, details, now);
        change.unfolded = unfolding && lastTag % 8 != 0;
        items.computeIfAbsent(name, Timeline::new).add(change);
        return change;
    }

    /** A change for each of these names, which must be all that the layer will ever have. */
    public List<Change> beginDrop(List<Name> names, long now) {
        List<Change> deletes = names.stream()
                .map(name -> begin(name, null, 0, Change.Condition.NONE, now))
                .toList();
        deletes.forEach(delete -> delete.drop = true);
        return deletes;
    }

    public void end(Change change, Change.Outcome outcome, long version, boolean existed, long now) {
        change.outcome = outcome;
        change.version = version;
        change.existed = existed;
        change.end = now;
    }

    /** For a run with feeds, which owe a put only if it is not folded. */
    public void unfoldMostWrites() {
        unfolding = true;
    }

    /** For a feed whose first call has just ended. */
    public Following follow(Following.Terms terms, long now) {
        feeds.add(new Following(terms, now));
        return feeds.getLast();
    }

    /** After {@link #check}. Returns how many changes the feeds were owed. */
    public long checkFeeds() {
        return feeds.stream().mapToLong(feed -> FeedCheck.check(feed, items)).sum();
    }

    public Watching watch(Watching.Terms terms) {
        watches.add(new Watching(terms));
        return watches.getLast();
    }

    /** After {@link #check}. Returns how many writes the watches had to show inside. */
    public long checkWatches() {
        return watches.stream()
                .mapToLong(watch -> WatchCheck.check(watch, items))
                .sum();
    }

    /** The cluster has come to rest. A write that a read has shown must stay from now on, though its outcome be unknown. */
    public void rest(long now) {
        items.values().forEach(item -> item.restBegan = now);
    }

    public void add(Read read) {
        reads.add(read);
    }

    /** The item's writes that have an unknown outcome and have never been seen, and so may yet happen. */
    public List<Change> mayYetHappen(Name name) {
        Timeline timeline = items.get(name);
        return timeline == null
                ? List.of()
                : timeline.changes.stream()
                        .filter(change -> change.outcome == Change.Outcome.UNKNOWN && change.version == 0)
                        .toList();
    }

    public Set<Name> names() {
        return items.keySet();
    }

    /**
     * Returns how many times a read was obliged to return an item, which says how much the check could have seen.
     *
     * @throws Violation at the first broken promise
     */
    public long check() {
        items.values().forEach(Timeline::resolve);
        // A write of unknown outcome gets its place in the item's order from any read that saw it, however late.
        for (Read read : reads) {
            for (Hit hit : read.hits()) {
                Timeline timeline = items.get(Name.of(hit.item()));
                if (timeline == null) {
                    throw new Violation("never written", hit.item() + " came back: " + read);
                }
                if (read.question().kind().isLookup()) {
                    // It may show a change that has yet to get its last version.
                    continue;
                }
                if (read.end() < timeline.restBegan) {
                    timeline.newestSeen =
                            Math.max(timeline.newestSeen, hit.item().version());
                }
                if (read.question().values()) {
                    timeline.observe(hit.item(), read);
                }
            }
        }
        for (Watching watch : watches) {
            watch.events.stream()
                    .map(WatchEvent::item)
                    .filter(Objects::nonNull)
                    .forEach(item ->
                            items.computeIfAbsent(Name.of(item), Timeline::new).observe(item, watch));
        }
        for (Following feed : feeds) {
            for (ItemChange change : feed.changes) {
                Timeline timeline = items.get(new Name(change.layer(), change.id()));
                if (timeline != null && change.item() != null) {
                    timeline.observe(change.item(), feed);
                }
            }
        }
        items.values().forEach(Timeline::resolve);
        items.values().forEach(WriteCheck::check);
        ZoneCheck.check(items.values());
        if (oneCut) {
            items.values().stream()
                    .collect(groupingBy(item -> item.changes.getFirst().name.layer(), TreeMap::new, toList()))
                    .values()
                    .forEach(layer -> DropCheck.check(layer, reads));
        }
        return reads.stream()
                .mapToLong(read -> new ReadCheck(read, items).check())
                .sum();
    }
}

package dev.meander.server.home.index;

import dev.meander.protocol.IndexEntries;
import dev.meander.server.home.state.FieldIndexes;
import dev.meander.wire.WireIndex;
import java.util.HashMap;
import java.util.Map;

/** What one leader of a home does for the indexes. */
public final class HomeIndexes {
    public enum Progress {
        DONE,
        BUSY,
        STUCK
    }

    private static final long STUCK_NANOS = 2_000_000_000L;

    public final EntryWrites entries;
    private final LedHome home;
    private final FieldIndexes indexes;

    /** By the index's number. */
    private final Map<Long, IndexBuild> builds = new HashMap<>();

    public HomeIndexes(LedHome home) {
        this.home = home;
        this.indexes = home.state().indexes();
        this.entries = new EntryWrites(home);
    }

    /** Begins the home's part in the index's phase, unless it has. It never does a phase that is not the one in its own table. */
    public Progress advance(WireIndex index) {
        builds.keySet().removeIf(number -> indexes.numbered(number) == null);
        if (!index.equals(indexes.numbered(index.getNumber()))) {
            return Progress.STUCK;
        }
        if (index.getPhase() == WireIndex.Phase.BUILDING) {
            IndexBuild build = builds.computeIfAbsent(
                    index.getNumber(), _ -> new IndexBuild(home, entries, new IndexEntries(index)));
            return build.isDone() ? Progress.DONE : build.idleNanos() < STUCK_NANOS ? Progress.BUSY : Progress.STUCK;
        }
        // An entry that came after the erasure would stay.
        boolean writing = index.getPhase() == WireIndex.Phase.ERASING && entries.isWriting(new IndexEntries(index));
        return writing ? Progress.STUCK : Progress.DONE;
    }
}

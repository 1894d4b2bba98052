package dev.meander.transfer.archive;

import dev.meander.protocol.HistoryRecord;
import java.util.function.Consumer;

/** Picks the records of one share of an archive that make up the state at a time. */
public final class Replay {
    private final Shelf shelf;
    private final Catalog catalog;
    private final Base base;
    private final long millis;
    private long place;

    /** The least that the cluster time can have been at the time. It stands still while all machines are off, and may go back when most have rebooted. */
    private long clusterMillis;

    private boolean passedTime;

    /** The time must be one of the catalog's. */
    public Replay(Shelf shelf, long millis) {
        this.shelf = shelf;
        this.catalog = shelf.catalog();
        this.base = catalog.baseFor(millis).orElseThrow();
        this.millis = millis;
    }

    Base base() {
        return base;
    }

    /** Of its records, at most. */
    long mostBytes() {
        long end = catalog.bases().stream()
                .filter(later -> later.serves() && later.number() > base.number())
                .mapToLong(Base::changesPassed)
                .min()
                .orElse(catalog.head().bytes());
        return base.bytes() + end - base.changesFrom();
    }

    /** Gives them in no order, and returns the cluster time from which the items' time left counts. */
    public long run(Consumer<HistoryRecord> sink) {
        shelf.read(base.series(), 0, base.bytes(), rows -> {
            rows.records().forEach(sink);
            return true;
        });
        place = base.changesFrom();
        shelf.read(Catalog.CHANGES, place, catalog.head().bytes(), changes -> take(changes, sink));
        return clusterMillis;
    }

    private boolean take(Frame changes, Consumer<HistoryRecord> sink) {
        boolean whole = place < base.changesPassed() || changes.receivedMillis() <= millis;
        for (HistoryRecord record : changes.records()) {
            if (whole || record.wallMicros() / 1000 <= millis) {
                sink.accept(record);
            }
        }
        if (!passedTime) {
            long late = changes.receivedMillis() - millis;
            passedTime = late > 0;
            clusterMillis = passedTime
                    ? Math.clamp(clusterMillis, changes.clusterMillis() - late, changes.clusterMillis())
                    : changes.clusterMillis();
        }
        place += changes.bytes();
        return place < base.changesPassed() || changes.completeUntilMillis() < millis;
    }
}

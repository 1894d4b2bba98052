package dev.meander.server.recovery;

import dev.meander.geo.Span;
import dev.meander.server.range.Remnants;
import dev.meander.storage.Disk;
import java.util.SortedMap;
import java.util.function.Consumer;

/** All the copies on a server that are no replicas: its set-aside folders, and its {@link Remnants}. */
record WithRemnants(SetAside folders, Remnants remnants) implements SetAside {
    @Override
    public void list(Consumer<Listing> done) {
        folders.list(listing -> {
            SortedMap<String, Disk.Recovered> all = remnants.asFolders();
            all.putAll(listing.folders());
            done.accept(new Listing(all, listing.unreadable()));
        });
    }

    @Override
    public void read(String folder, Span span, Disk.RowReader reader, Runnable done, Consumer<String> failed) {
        if (remnants.has(folder)) {
            remnants.read(folder, span, reader, done);
        } else {
            folders.read(folder, span, reader, done, failed);
        }
    }
}

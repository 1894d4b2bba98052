package dev.meander.server.recovery;

import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.Wire;
import dev.meander.server.range.store.Remnants;
import dev.meander.server.range.store.SavedState;
import dev.meander.storage.Disk;
import dev.meander.wire.RemnantRecords;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.function.Function;

/** All the copies on a server that are no replicas: its set-aside folders, and the {@link Remnants} in those and in its own. */
final class WithRemnants implements SetAside {
    private record Buried(String folder, RemnantRecords.Remnant remnant) {}

    private final SetAside folders;
    private final Remnants remnants;
    private final Function<Disk.Recovered, SavedState> parse;

    /** The remnants of set-aside folders that have been listed, by name. */
    private final Map<String, Buried> buried = new HashMap<>();

    WithRemnants(SetAside folders, Remnants remnants, Function<Disk.Recovered, SavedState> parse) {
        this.folders = folders;
        this.remnants = remnants;
        this.parse = parse;
    }

    @Override
    public void list(Consumer<Listing> done) {
        folders.list(listing -> {
            SortedMap<String, Disk.Recovered> all = remnants.asFolders();
            all.putAll(listing.folders());
            listing.folders().forEach((folder, contents) -> {
                SavedState saved = parse.apply(contents);
                for (RemnantRecords.Remnant remnant : saved.remnants().getRemnantsList()) {
                    String name = Remnants.nameOf(remnant.getRecord(), remnant.getMoved()) + "@" + folder;
                    buried.put(name, new Buried(folder, remnant));
                    all.put(name, Remnants.asFolder(saved.node(), remnant.getRecord()));
                }
            });
            done.accept(new Listing(all, listing.unreadable()));
        });
    }

    @Override
    public void read(String folder, Span span, Disk.RowReader reader, Runnable done, Consumer<String> failed) {
        Buried found = buried.get(folder);
        if (found != null) {
            SpanSet others = new SpanSet(List.of(span));
            found.remnant.getKeysList().forEach(keys -> others.remove(Wire.span(keys)));
            folders.read(found.folder, span, Remnants.skipping(others, reader), done, failed);
        } else if (remnants.has(folder)) {
            remnants.read(folder, span, reader, done);
        } else if (Remnants.isName(folder)) {
            failed.accept(folder + " has been erased, since its ground is whole elsewhere");
        } else {
            folders.read(folder, span, reader, done, failed);
        }
    }
}

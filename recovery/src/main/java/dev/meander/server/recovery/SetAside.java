package dev.meander.server.recovery;

import dev.meander.geo.Span;
import dev.meander.storage.Disk;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The folders that a server has set aside, for reading only. Calls never block, and callbacks run on the loop. */
public interface SetAside {
    /** For a server that keeps none. */
    SetAside NONE = new SetAside() {
        @Override
        public void list(Consumer<Listing> done) {
            done.accept(new Listing(new TreeMap<>(), List.of()));
        }

        @Override
        public void read(String folder, Span span, Disk.RowReader reader, Runnable done, Consumer<String> failed) {
            failed.accept("there is no folder " + folder);
        }
    };

    /**
     * The folders that there are.
     *
     * @param folders the records and the log of each, by its name
     * @param unreadable the others, each with the reason
     */
    record Listing(SortedMap<String, Disk.Recovered> folders, List<String> unreadable) {}

    void list(Consumer<Listing> done);

    /** Gives the reader the span's rows, but for those in damaged blocks. */
    void read(String folder, Span span, Disk.RowReader reader, Runnable done, Consumer<String> failed);
}

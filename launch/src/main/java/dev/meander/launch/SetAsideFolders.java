package dev.meander.launch;

import dev.meander.geo.Span;
import dev.meander.server.recovery.SetAside;
import dev.meander.storage.Disk;
import dev.meander.storage.StoredData;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The set-aside folders in a server's folder. Each call reads them on a thread of its own, and opens them anew. */
record SetAsideFolders(Path dir, Executor loop) implements SetAside {
    @Override
    public void list(Consumer<Listing> done) {
        inBackground(() -> {
            SortedMap<String, Disk.Recovered> folders = new TreeMap<>();
            List<String> unreadable = new ArrayList<>();
            try {
                for (Path folder : StoredData.setAsideIn(dir)) {
                    String name = folder.getFileName().toString();
                    try (StoredData data = StoredData.open(folder)) {
                        folders.put(name, data.recovered());
                    } catch (IOException | RuntimeException e) {
                        unreadable.add(name + ": " + Messages.of(e));
                    }
                }
            } catch (IOException e) {
                unreadable.add(Messages.of(e));
            }
            return () -> done.accept(new Listing(folders, unreadable));
        });
    }

    @Override
    public void read(String folder, Span span, Disk.RowReader reader, Runnable done, Consumer<String> failed) {
        inBackground(() -> {
            try (StoredData data = StoredData.open(dir.resolve(folder))) {
                var _ = data.read(span, reader);
                return done;
            } catch (IOException | RuntimeException e) {
                return () -> failed.accept(folder + ": " + Messages.of(e));
            }
        });
    }

    /** The work gives what is then to be run on the loop. */
    private void inBackground(Supplier<Runnable> work) {
        Thread.ofPlatform().name("set-aside").daemon().start(() -> {
            Runnable then = work.get();
            try {
                loop.execute(then);
            } catch (RejectedExecutionException stopped) {
                // The server has stopped meanwhile, so nobody waits for this.
            }
        });
    }
}

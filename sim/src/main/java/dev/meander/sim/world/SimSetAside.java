package dev.meander.sim.world;

import static java.util.Objects.requireNonNull;

import dev.meander.geo.Span;
import dev.meander.server.recovery.SetAside;
import dev.meander.storage.Disk;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One process's view of the images that its drive has set aside. */
public record SimSetAside(SimLoop loop, SimDisk.Drive drive) implements SetAside {
    @Override
    public void list(Consumer<Listing> done) {
        loop.schedule(drive.syncNanos, () -> {
            SortedMap<String, Disk.Recovered> folders = new TreeMap<>();
            images().forEach((folder, image) -> folders.put(folder, image.recovered()));
            done.accept(new Listing(folders, List.of()));
        });
    }

    @Override
    public void read(String folder, Span span, Disk.RowReader reader, Runnable done, Consumer<String> failed) {
        loop.schedule(drive.syncNanos + drive.readNanos, () -> {
            requireNonNull(images().get(folder)).salvage(span, reader);
            done.run();
        });
    }

    private Map<String, DiskImage> images() {
        Map<String, DiskImage> images = new TreeMap<>();
        drive.setAside.forEach(image -> images.put("set-aside-" + (images.size() + 1), image));
        return images;
    }
}

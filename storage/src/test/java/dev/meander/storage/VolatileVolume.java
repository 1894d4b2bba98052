package dev.meander.storage;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * What a volume has made durable, by the least that POSIX promises. The files themselves stand for the page cache. After
 * a loss of power each unsynced sector, and each unsynced change to a folder, is there or not by chance, and a page that
 * was being written may be garbage, even if it was given the bytes that it had. {@link WatchedFileSystem} tells it of every change, under this object's lock.
 */
final class VolatileVolume {
    sealed interface Node {}

    static final class File implements Node {
        byte[] cached = {};
        byte[] durable = {};
        final BitSet dirtySectors = new BitSet();
    }

    static final class Folder implements Node {
        final Map<String, Node> cached = new HashMap<>();
        final Map<String, Node> durable = new HashMap<>();

        /** Each is atomic. An empty value removes its name. */
        final List<Map<String, Optional<Node>>> unsynced = new ArrayList<>();
    }

    /** The reads of merges and of the scrub wait for this. */
    volatile CompletableFuture<?> readable = CompletableFuture.completedFuture(null);

    private final Path root;
    private final Random random;
    private Folder top;
    private long stepsLeft = Long.MAX_VALUE;
    private boolean onlySyncs;

    /** What the real folder holds now counts as durable. */
    VolatileVolume(Path root, Random random) throws IOException {
        this.root = root;
        this.random = random;
        this.top = (Folder) load(root);
    }

    /** That many changes or syncs succeed, and all later ones fail, as if the process had been killed. */
    synchronized void stopAfter(long steps) {
        stepsLeft = steps;
        onlySyncs = false;
    }

    /** As {@link #stopAfter}, but it counts syncs, and the one that fails leaves its pages clean and unwritten. */
    synchronized void failSyncAfter(long syncs) {
        stepsLeft = syncs;
        onlySyncs = true;
    }

    synchronized boolean hasStopped() {
        return stepsLeft < 0;
    }

    /** No file may be open. Leaves the real folder as the volume would be found afterwards. */
    synchronized void losePower() throws IOException {
        losePower(new double[] {0, 0.5, 0.9}[random.nextInt(3)], new double[] {0, 0, 0.3, 1}[random.nextInt(4)]);
    }

    /** Each unsynced change is there with the first chance, and each page that has one is garbage with the second. */
    synchronized void losePower(double chance, double spoiling) throws IOException {
        MoreFiles.deleteDirectoryContents(root, RecursiveDeleteOption.ALLOW_INSECURE);
        restore(top, root, chance, spoiling);
        top = (Folder) load(root);
    }

    /** Comes before every change. */
    void step() throws IOException {
        if ((stepsLeft < 0 || !onlySyncs) && --stepsLeft < 0) {
            throw new IOException("the process has stopped");
        }
    }

    Node find(Path path) {
        if (!path.normalize().startsWith(root)) {
            // One of the folders above the volume, which are durable.
            return new Folder();
        }
        Node node = top;
        Path relative = root.relativize(path.normalize());
        for (Path name : relative.toString().isEmpty() ? List.<Path>of() : relative) {
            node = ((Folder) node).cached.get(name.toString());
        }
        return node;
    }

    void created(Path path, Node node) {
        change(path, Map.of(name(path), Optional.of(node)));
    }

    void deleted(Path path) {
        change(path, Map.of(name(path), Optional.empty()));
    }

    /** Within one folder. */
    void moved(Path from, Path to) {
        change(to, Map.of(name(from), Optional.empty(), name(to), Optional.of(find(from))));
    }

    void wrote(File file, int at, byte[] bytes) {
        if (at + bytes.length > file.cached.length) {
            file.cached = Arrays.copyOf(file.cached, at + bytes.length);
        }
        System.arraycopy(bytes, 0, file.cached, at, bytes.length);
        file.dirtySectors.set(at / Sector.BYTES, Math.ceilDiv(at + bytes.length, Sector.BYTES));
    }

    void truncated(File file, int size) {
        file.cached = Arrays.copyOf(file.cached, Math.min(size, file.cached.length));
    }

    void sync(Node node) throws IOException {
        if (--stepsLeft < 0) {
            if (onlySyncs && stepsLeft == -1 && node instanceof File file) {
                file.dirtySectors.clear();
            }
            throw new IOException("Input/output error");
        }
        switch (node) {
            case File file -> {
                file.durable = written(file, file.cached.length, 1);
                file.dirtySectors.clear();
            }
            case Folder folder -> {
                folder.unsynced.forEach(change -> apply(change, folder.durable));
                folder.unsynced.clear();
            }
        }
    }

    private void change(Path inside, Map<String, Optional<Node>> change) {
        Folder folder = (Folder) find(inside.getParent());
        apply(change, folder.cached);
        folder.unsynced.add(change);
    }

    private static void apply(Map<String, Optional<Node>> change, Map<String, Node> entries) {
        change.forEach((name, node) -> entries.compute(name, (_, _) -> node.orElse(null)));
    }

    private byte[] written(File file, int length, double chance) {
        byte[] bytes = Arrays.copyOf(file.durable, length);
        file.dirtySectors.stream().map(sector -> sector * Sector.BYTES).forEach(at -> {
            int count = Math.min(Sector.BYTES, Math.min(length, file.cached.length) - at);
            if (count > 0 && random.nextDouble() < chance) {
                System.arraycopy(file.cached, at, bytes, at, count);
            }
        });
        return bytes;
    }

    private void restore(Node node, Path path, double chance, double spoiling) throws IOException {
        switch (node) {
            case File file -> {
                int length = random.nextDouble() < chance ? file.cached.length : file.durable.length;
                byte[] bytes = written(file, length, chance);
                int changed = Arrays.mismatch(bytes, Arrays.copyOf(file.durable, length));
                if (changed >= 0 && random.nextInt(4) == 0) {
                    spoilPage(bytes, changed);
                }
                file.dirtySectors.stream()
                        .map(sector -> sector * Sector.BYTES / Sector.PAGE_BYTES)
                        .distinct()
                        .filter(_ -> random.nextDouble() < spoiling)
                        .forEach(page -> spoilPage(bytes, page * Sector.PAGE_BYTES));
                Files.write(path, bytes);
            }
            case Folder folder -> {
                Files.createDirectories(path);
                folder.unsynced.stream()
                        .filter(_ -> random.nextDouble() < chance)
                        .forEach(change -> apply(change, folder.durable));
                for (Map.Entry<String, Node> entry : folder.durable.entrySet()) {
                    restore(entry.getValue(), path.resolve(entry.getKey()), chance, spoiling);
                }
            }
        }
    }

    private static void spoilPage(byte[] file, int at) {
        int page = Math.min(file.length, at / Sector.PAGE_BYTES * Sector.PAGE_BYTES);
        Arrays.fill(file, page, Math.min(file.length, page + Sector.PAGE_BYTES), (byte) 0x5A);
    }

    private static Node load(Path path) throws IOException {
        if (Files.isRegularFile(path)) {
            File file = new File();
            file.cached = Files.readAllBytes(path);
            file.durable = file.cached.clone();
            return file;
        }
        Folder folder = new Folder();
        try (Stream<Path> entries = Files.list(path)) {
            for (Path entry : entries.toList()) {
                folder.cached.put(name(entry), load(entry));
            }
        }
        folder.durable.putAll(folder.cached);
        return folder;
    }

    private static String name(Path path) {
        return path.getFileName().toString();
    }
}

package dev.meander.launch;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.meander.client.Feed;
import dev.meander.client.Item;
import dev.meander.client.MeanderClient;
import dev.meander.client.Write;
import dev.meander.protocol.RequestLimits;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/** Writes the archive for a format version's test: a killed server's folder, and the items that it acknowledged. */
final class SampleFolder {
    record Place(double lat, double lon) {}

    static final int ITEMS = 204;
    static final List<String> DELETED = List.of("b1", "b2");
    /** The value of writes that no checkpoint holds. */
    static final String LATE = "only in the log";
    /** Where the bulk imports that never come were said to be: one before the last checkpoint, and one after it. */
    static final Place EARLY_IMPORT = new Place(48.8584, 2.2945);

    static final Place LATE_IMPORT = new Place(-33.8568, 151.2153);

    /** Layers that are dropped, before the last checkpoint and after it. */
    static final List<String> DROPPED = List.of("dropped-early", "dropped-late");

    /** The layer of an item that was due a minute after the kill. */
    static final String BRIEF = "brief";

    /** The layer that was being written at the kill. Each item's value is its id. */
    static final String BUSY = "busy";

    /** The layer that a feed followed while it was imported, half before the last checkpoint and half after it. */
    static final String IMPORTED = "imported";

    static final int IMPORTED_ITEMS = 400;

    private final Set<String> busyAcknowledged = ConcurrentHashMap.newKeySet();
    private final Map<List<String>, Item> items = new LinkedHashMap<>();
    private final SplittableRandom random = new SplittableRandom(1);

    /** Takes the archive to make, an empty folder for the cluster, and its first port. */
    public static void main(String[] args) throws IOException, InterruptedException {
        SampleFolder sample = new SampleFolder();
        LocalCluster cluster = LocalCluster.create(
                Path.of(args[1]), 1, Integer.parseInt(args[2]), Map.of("range.max-items", "40"), false);
        String cursor;
        try {
            cluster.start();
            try (MeanderClient client = cluster.connect()) {
                cursor = client.changes(Feed.of(IMPORTED)).cursor();
                sample.writeEarly(client);
            }
            // Time for the splits, and their checkpoints.
            Thread.sleep(3000);
            try (MeanderClient client = cluster.connect()) {
                client.dropLayer(DROPPED.getFirst());
            }
            Thread.sleep(1500);
            cluster.stop();
            // A server that records a history also checkpoints every ten ticks.
            cluster.configure(Map.of("checkpoint.ms", "60000", "raft.tick-ms", "1000", "range.max-items", "1000"));
            cluster.start();
            try (MeanderClient client = cluster.connect()) {
                sample.writeLate(client);
                System.out.println(client.status().getRangesCount() + " ranges");
                sample.killWhileWriting(client, cluster);
            }
        } finally {
            cluster.kill();
        }
        Files.delete(cluster.folder("n1").resolve("ballast"));
        try (FileSystem zip = FileSystems.newFileSystem(Path.of(args[0]), Map.of("create", true))) {
            copy(cluster.folder("n1"), zip.getPath("folder"));
            Files.write(zip.getPath("items.json"), new JsonMapper().writeValueAsBytes(sample.items.values()));
            Files.write(zip.getPath("busy.json"), new JsonMapper().writeValueAsBytes(sample.busyAcknowledged));
            Files.writeString(zip.getPath("cursor"), cursor);
        }
    }

    private void writeEarly(MeanderClient client) {
        for (int i = 0; i < 200; i++) {
            putAnywhere(client, i < 150 ? "bikes" : "lockers", "b" + i);
        }
        byte[] everyByte = new byte[256];
        for (int i = 0; i < everyByte.length; i++) {
            everyByte[i] = (byte) i;
        }
        put(client, "Orte/ü", "Zürich 😀", 47.3769, 8.5417, everyByte);
        put(client, "Orte/ü", "pole", 90, -180, new byte[0]);
        put(
                client,
                "l".repeat(128),
                "i".repeat(512),
                -0.0,
                180,
                "large ".repeat(10_000).getBytes(UTF_8));
        for (int i = 10; i < 40; i++) {
            putAnywhere(client, "bikes", "b" + i);
        }
        patch(client, "b60");
        fill(client, DROPPED.getFirst());
        fill(client, DROPPED.getLast());
        delete(client, DELETED.getFirst());
        load(client, 0, IMPORTED_ITEMS / 2);
        announceImport(client, EARLY_IMPORT, 160);
    }

    private void writeLate(MeanderClient client) {
        for (int i = 30; i < 50; i++) {
            put(client, "bikes", "b" + i, random.nextDouble(-90, 90), i % 2 == 0 ? 100 : -100, LATE.getBytes(UTF_8));
        }
        for (int i = 0; i < 3; i++) {
            put(client, "late", "b" + i, 1.3048, 103.8744, LATE.getBytes(UTF_8));
        }
        patch(client, "b61");
        client.dropLayer(DROPPED.getLast());
        client.write(Write.put(BRIEF, BRIEF, 5, 5, new byte[0]).ttl(Duration.ofMinutes(1)));
        delete(client, DELETED.getLast());
        load(client, IMPORTED_ITEMS / 2, IMPORTED_ITEMS);
        announceImport(client, LATE_IMPORT, 3500);
    }

    private void killWhileWriting(MeanderClient client, LocalCluster cluster) throws InterruptedException {
        ProcessHandle server = cluster.process("n1").orElseThrow();
        for (int i = 0; i < 400; i++) {
            String id = "w" + i;
            var _ = client.async()
                    .write(Write.put(BUSY, id, random.nextDouble(-90, 90), i % 180, id.getBytes(UTF_8)))
                    .thenRun(() -> busyAcknowledged.add(id));
            Thread.sleep(Duration.ofNanos(200_000));
        }
        server.destroyForcibly();
        Thread.sleep(500);
        System.out.println(busyAcknowledged.size() + " of the last 400 writes were acknowledged");
    }

    /** No double holds the number in it. */
    static Map<String, Object> importedFields(int id) {
        return Map.of("owner", Long.MAX_VALUE - id);
    }

    private static void load(MeanderClient client, int from, int to) {
        List<Write> puts = IntStream.range(from, to)
                .mapToObj(id -> Write.put(IMPORTED, Integer.toString(id), id % 50, id % 100, new byte[0])
                        .fields(importedFields(id)))
                .toList();
        client.async().load(puts).join();
    }

    private void fill(MeanderClient client, String layer) {
        for (int i = 0; i < 20; i++) {
            client.put(layer, "d" + i, random.nextDouble(-90, 90), random.nextDouble(-180, 180), new byte[8]);
        }
    }

    /** Moves it far, and gives it a field. Its value stays. */
    private void patch(MeanderClient client, String id) {
        Item old = items.get(List.of("bikes", id));
        Map<String, Object> fields = Map.of("patched", true);
        long version = client.write(
                        Write.patch("bikes", id).at(-old.lat(), -old.lon()).fields(fields))
                .version();
        items.put(
                List.of("bikes", id),
                new Item("bikes", id, -old.lat(), -old.lon(), old.value(), version, fields, null));
    }

    /** A sample of one point gives nowhere to cut, so no split follows to force a checkpoint. */
    private static void announceImport(MeanderClient client, Place place, long count) {
        client.layOut(List.of(Write.put("bikes", "sample", place.lat(), place.lon(), new byte[0])), count, 0);
    }

    private void putAnywhere(MeanderClient client, String layer, String id) {
        byte[] value = new byte[random.nextInt(24)];
        random.nextBytes(value);
        put(client, layer, id, random.nextDouble(-90, 90), random.nextDouble(-180, 180), value);
    }

    private void put(MeanderClient client, String layer, String id, double lat, double lon, byte[] value) {
        // Some have fields, and some of those a deadline, which is as far off as can be.
        Map<String, Object> fields = id.endsWith("3") ? Map.of("n", 80.0, "x", lat, "ok", true, "s", id) : Map.of();
        Write put = Write.put(layer, id, lat, lon, value).fields(fields);
        long version = client.write(id.endsWith("33") ? put.ttl(RequestLimits.MAX_TTL) : put)
                .version();
        items.put(List.of(layer, id), new Item(layer, id, lat, lon, value, version, fields, null));
    }

    private void delete(MeanderClient client, String id) {
        client.delete("bikes", id);
        items.remove(List.of("bikes", id));
    }

    static void copy(Path from, Path to) throws IOException {
        for (Path file : files(from)) {
            Path target = to.resolve(from.relativize(file).toString());
            Files.createDirectories(target.getParent());
            Files.copy(file, target);
        }
    }

    static List<Path> files(Path folder) throws IOException {
        try (Stream<Path> paths = Files.walk(folder)) {
            return paths.filter(Files::isRegularFile).toList();
        }
    }
}

package dev.meander.transfer.backup;

import dev.meander.client.MeanderClient;
import dev.meander.transfer.Definitions;
import dev.meander.transfer.SealedJson;
import dev.meander.transfer.WholeFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Describes one share of a backup. It is written first, as a plan, and again with its parts once they are all on disk.
 *
 * @param id drawn at random, and part of each part's checksum
 * @param name what the operator has called the backup, the same in all shares; null if nothing
 * @param beside the ids of the other shares that were in its folder when it finished, by their numbers; null in 0.3.0
 * @param servers the ids of the cluster's servers. Clients are not told a cluster's id, but no two clusters share a server.
 * @param slices how many parts it will have
 * @param finished null, and no parts are listed, until it is whole
 * @param definitions those that the cluster had when it finished; null before format 3
 */
record Manifest(
        int format,
        String id,
        Share share,
        @Nullable String name,
        @Nullable Map<Integer, String> beside,
        List<String> servers,
        Instant started,
        @Nullable Instant finished,
        int slices,
        List<Part.Summary> parts,
        @Nullable Definitions definitions) {
    /** Format 2 differs from 1 only in that a field may hold a long, whose bytes a reader of format 1 would misread. Format 3 adds shapes and definitions. */
    private static final int FORMAT = 3;

    private static final SealedJson JSON = new SealedJson("backup", "the manifest of a backup", FORMAT);

    static Manifest plan(Share share, @Nullable String name, List<String> servers, int slices) {
        return new Manifest(
                FORMAT, UUID.randomUUID().toString(), share, name, null, servers, now(), null, slices, List.of(), null);
    }

    static List<String> serversOf(MeanderClient client) {
        return client.readMap(map -> map.servers().stream()
                .map(server -> Long.toHexString(server.getId()))
                .toList());
    }

    static Manifest read(Path dir, Share share) throws IOException {
        Path file = dir.resolve(share.manifestFile());
        Manifest manifest = JSON.read(file, Manifest.class);
        if (!manifest.share.equals(share)) {
            throw new IllegalArgumentException(file + " is the manifest of share " + manifest.share);
        }
        return manifest;
    }

    Manifest finish(List<Part.Summary> written, List<Manifest> inFolder, Definitions defined) {
        Map<Integer, String> others = new TreeMap<>();
        inFolder.forEach(other -> others.put(other.share.number(), other.id));
        others.remove(share.number());
        return new Manifest(format, id, share, name, others, servers, started, now(), slices, written, defined);
    }

    boolean saw(Manifest other) {
        return beside != null && other.id.equals(beside.get(other.share.number()));
    }

    boolean sawAnotherInPlaceOf(Manifest other) {
        return beside != null && beside.containsKey(other.share.number()) && !saw(other);
    }

    boolean isOfCluster(List<String> itsServers) {
        return !Collections.disjoint(servers, itsServers);
    }

    Part part(Path dir, int number) {
        return new Part(dir.resolve(share.partFile(number)), id + "/" + number);
    }

    void write(Path dir) throws IOException {
        byte[] bytes = JSON.encode(this);
        WholeFile.write(dir.resolve(share.manifestFile()), out -> out.write(bytes));
    }

    private static Instant now() {
        return Instant.now().truncatedTo(ChronoUnit.SECONDS);
    }
}

package dev.meander.transfer.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.meander.transfer.Definitions;
import dev.meander.transfer.Row;
import dev.meander.transfer.Sample;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** A folder that has been found to hold a whole, undamaged backup. Its parts are numbered from 0, through all shares. */
public final class Contents implements Source {
    private record Listed(Part part, Part.Summary summary) {
        void check() throws IOException {
            if (!part.check().equals(Optional.of(summary))) {
                throw new IllegalArgumentException(part.file() + " " + fault());
            }
        }

        private String fault() throws IOException {
            if (!Files.isRegularFile(part.file())) {
                return "is missing";
            }
            long bytes = Files.size(part.file());
            return bytes == summary.bytes()
                    ? "is damaged: its checksum does not match"
                    : "is damaged: it has " + bytes + " bytes, not " + summary.bytes();
        }
    }

    private final List<Manifest> manifests;
    private final List<Listed> parts = new ArrayList<>();

    private Contents(Path dir, List<Manifest> manifests) {
        this.manifests = manifests;
        for (Manifest manifest : manifests) {
            for (int number = 0; number < manifest.slices(); number++) {
                parts.add(
                        new Listed(manifest.part(dir, number), manifest.parts().get(number)));
            }
        }
    }

    /**
     * Reads every byte of the backup.
     *
     * @throws IllegalArgumentException naming a file that is missing, unfinished, damaged or of another backup
     */
    public static Contents check(Path dir, int threads) throws IOException {
        return check(dir, threads, false);
    }

    /** With {@code mixedShares}, shares of one cluster may be of different backups. */
    public static Contents check(Path dir, int threads, boolean mixedShares) throws IOException {
        List<Manifest> manifests = manifests(dir, files(dir));
        if (manifests.isEmpty()) {
            throw new IllegalArgumentException(dir + " holds no backup: it has no manifest.json");
        }
        Manifest first = manifests.getFirst();
        for (Manifest manifest : manifests) {
            Path file = dir.resolve(manifest.share().manifestFile());
            if (manifest.share().of() != first.share().of() || !manifest.isOfCluster(first.servers())) {
                throw new IllegalArgumentException(
                        file + " and " + first.share().manifestFile() + " are of different backups");
            }
            if (manifest.finished() == null) {
                throw new IllegalArgumentException(
                        file + " says that the backup was not finished. To resume it, run its command again");
            }
        }
        for (int number = 1; number <= first.share().of(); number++) {
            Share share = new Share(number, first.share().of());
            if (number > manifests.size() || !manifests.get(number - 1).share().equals(share)) {
                throw new IllegalArgumentException(
                        dir + " lacks share " + share + ": " + share.manifestFile() + " is missing");
            }
        }
        Optional<String> mismatch = mixedShares ? Optional.empty() : Siblings.mismatch(manifests);
        if (mismatch.isPresent()) {
            throw new IllegalArgumentException("in " + dir + ", " + mismatch.get()
                    + ". Each item would be as old as its share. If that is what you want, add --mixed-shares");
        }
        Contents contents = new Contents(dir, manifests);
        Workers.each(threads, contents.parts, Listed::check);
        return contents;
    }

    static List<String> files(Path dir) throws IOException {
        if (Files.exists(dir) && !Files.isDirectory(dir)) {
            throw new IllegalArgumentException(dir + " is a file, not a folder");
        }
        try (Stream<Path> files = Files.list(dir)) {
            return files.map(file -> file.getFileName().toString()).sorted().toList();
        }
    }

    /** Those among the folder's files, in the order of their shares. */
    static List<Manifest> manifests(Path dir, List<String> files) throws IOException {
        List<Manifest> manifests = new ArrayList<>();
        for (String file : files) {
            Optional<Share> owner = Share.owning(file).filter(share -> file.equals(share.manifestFile()));
            if (owner.isPresent()) {
                manifests.add(Manifest.read(dir, owner.get()));
            }
        }
        manifests.sort(Comparator.comparingInt(manifest -> manifest.share().number()));
        return manifests;
    }

    public long items() {
        return total(Part.Summary::items);
    }

    public long bytes() {
        return total(Part.Summary::bytes);
    }

    @Override
    public int parts() {
        return parts.size();
    }

    /** Those of the share that finished last. */
    @Override
    public Definitions definitions() {
        Manifest last =
                Collections.max(manifests, Comparator.comparing(manifest -> requireNonNull(manifest.finished())));
        return requireNonNullElse(last.definitions(), Definitions.NONE);
    }

    public Instant started() {
        return Collections.min(manifests.stream().map(Manifest::started).toList());
    }

    public Instant finished() {
        return Collections.max(manifests.stream()
                .map(manifest -> Objects.requireNonNull(manifest.finished()))
                .toList());
    }

    @Override
    public long lasting() {
        return total(Part.Summary::lasting);
    }

    long items(int part) {
        return parts.get(part).summary.items();
    }

    @Override
    public String id() {
        Hasher hasher = Hashing.sha256().newHasher();
        parts.forEach(listed -> hasher.putString(listed.summary.checksum(), UTF_8));
        return hasher.hash().toString();
    }

    /** Checks the part once more, as hours may have passed. */
    @Override
    public void read(int part, Consumer<Row> sink) throws IOException {
        Listed listed = parts.get(part);
        listed.check();
        listed.part.read(listed.summary.items(), sink);
    }

    /** Names are hashed into parts, so the first few are a uniform sample. Every machine draws the same. */
    @Override
    public Sample sample() throws IOException {
        List<Sample.Entry> entries = new ArrayList<>();
        int size = Sample.sizeFor(items());
        for (int part = 0; part < parts() && entries.size() < size; part++) {
            long stride = Math.max(1, items(part) / size);
            read(part, row -> {
                if (row.line() % stride == 0) {
                    entries.add(Sample.Entry.of(row));
                }
            });
        }
        return new Sample(entries, items());
    }

    private long total(ToLongFunction<Part.Summary> figure) {
        return parts.stream().map(Listed::summary).mapToLong(figure).sum();
    }
}

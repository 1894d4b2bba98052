package dev.meander.transfer.archive;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Joiner;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.meander.files.Presence;
import dev.meander.transfer.Definitions;
import dev.meander.transfer.backup.Share;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All shares of an archive, as they were when it was opened. One share lies in the folder itself, and several in folders such as {@code 2-of-4}. */
public final class Archive {
    private static final Pattern SHARE = Pattern.compile("[1-9][0-9]{0,3}-of-([1-9][0-9]{0,3})");

    private static final Duration PATIENCE = Duration.ofSeconds(3);

    /** Times that can be restored, both included. */
    public record Period(Instant from, Instant until) {
        @Override
        public String toString() {
            return "from " + from + " until " + until;
        }
    }

    private final Path dir;
    private final List<ShareFolder> shares = new ArrayList<>();

    /** @throws IllegalArgumentException if it is no archive, or a catalog is missing or damaged */
    public Archive(Path dir) throws IOException {
        this.dir = dir;
        int count = sharesIn(dir);
        if (count == 0) {
            throw new IllegalArgumentException(dir + " holds no archive: it has no " + ShareFolder.CATALOG);
        }
        for (int number = 1; number <= count; number++) {
            Share share = new Share(number, count);
            Path catalog = folderOf(dir, share).resolve(ShareFolder.CATALOG);
            if (Files.notExists(catalog)) {
                throw new IllegalArgumentException(dir + " lacks share " + share + ": " + catalog + " is missing");
            }
            shares.add(ShareFolder.forReading(folderOf(dir, share)));
            if (!shares.getLast().catalog().share().equals(share)) {
                throw new IllegalArgumentException(catalog + " is the catalog of share "
                        + shares.getLast().catalog().share());
            }
        }
        if (catalogs()
                        .mapToLong(Catalog::cluster)
                        .filter(cluster -> cluster != 0)
                        .distinct()
                        .count()
                > 1) {
            throw new IllegalArgumentException("the shares in " + dir + " are of different clusters");
        }
    }

    /** Gives an archive that is being written a moment to reach a time that has only just passed. */
    public static Archive awaiting(Path dir, Instant time) throws IOException {
        Archive archive = new Archive(dir);
        while (archive.latest().isBefore(time)
                && Duration.between(time, Instant.now()).abs().compareTo(PATIENCE) < 0) {
            Uninterruptibles.sleepUninterruptibly(PATIENCE.dividedBy(30));
            archive = new Archive(dir);
        }
        return archive;
    }

    /** Throws {@link IllegalArgumentException} if no time can be restored yet. */
    public Instant latest() {
        List<Period> periods = periods();
        checkArgument(!periods.isEmpty(), "%s has no whole base yet, so no time can be restored", dir);
        return periods.getLast().until;
    }

    public static boolean isIn(Path dir) throws IOException {
        return sharesIn(dir) > 0 || Presence.exists(dir.resolve(Catalog.CHANGES));
    }

    /** Throws {@link IllegalArgumentException} if the folder holds anything else, or another process is writing that share. */
    public static ShareFolder write(Path dir, Share share) throws IOException {
        int count = sharesIn(dir);
        if (count != 0 && count != share.of()) {
            throw new IllegalArgumentException(
                    dir + " holds an archive whose shares are of " + count + ", not " + share.of());
        }
        ShareFolder folder = ShareFolder.forWriting(folderOf(dir, share), share);
        if (!folder.catalog().share().equals(share)) {
            folder.close();
            throw new IllegalArgumentException(
                    folderOf(dir, share) + " holds share " + folder.catalog().share());
        }
        return folder;
    }

    private static Path folderOf(Path dir, Share share) {
        return share.of() == 1 ? dir : dir.resolve(share.number() + "-of-" + share.of());
    }

    private static int sharesIn(Path dir) throws IOException {
        for (String name : Presence.exists(dir) ? ShareFolder.names(dir) : List.<String>of()) {
            Matcher share = SHARE.matcher(name);
            if (share.matches() || name.equals(ShareFolder.CATALOG)) {
                return share.matches() ? Integer.parseInt(share.group(1)) : 1;
            }
        }
        return 0;
    }

    /** Oldest first. A gap in any share divides them. */
    public List<Period> periods() {
        RangeSet<Long> common = TreeRangeSet.create(List.of(Range.all()));
        catalogs().forEach(catalog -> common.removeAll(catalog.times().complement()));
        return common.asRanges().stream()
                .map(times -> new Period(
                        Instant.ofEpochMilli(times.lowerEndpoint()), Instant.ofEpochMilli(times.upperEndpoint())))
                .toList();
    }

    /** The latest that have deleted any item, oldest first. Every share has them all. */
    public List<Catalog.Drop> drops() {
        return shares.getFirst().catalog().drops();
    }

    public long bytes() {
        return catalogs()
                .mapToLong(catalog -> catalog.head().bytes()
                        - catalog.changesFrom()
                        + catalog.bases().stream().mapToLong(Base::bytes).sum())
                .sum();
    }

    /** Reads all of it, and names the files that are not whole. */
    public List<String> check() throws IOException {
        List<String> faults = new ArrayList<>();
        for (ShareFolder share : shares) {
            faults.addAll(share.check());
        }
        return faults;
    }

    /**
     * The items of that time.
     *
     * @param layer null for all
     * @param scratch gets a file with about as many bytes as are restored
     * @throws IllegalArgumentException if it does not have that time
     */
    public Moment at(Instant time, @Nullable String layer, Path scratch) throws IOException {
        Instant millis = time.truncatedTo(ChronoUnit.MILLIS);
        List<Period> periods = periods();
        if (periods.stream().allMatch(period -> millis.isBefore(period.from) || millis.isAfter(period.until))) {
            throw new IllegalArgumentException(dir + " cannot give the state at " + time + ". It has "
                    + (periods.isEmpty()
                            ? "no whole base yet"
                            : "the times " + Joiner.on(", and ").join(periods)));
        }
        List<Replay> replays = shares.stream()
                .map(share -> new Replay(share, millis.toEpochMilli()))
                .toList();
        return new Moment(catalogs().map(Catalog::id).toList(), replays, definitions(), millis, layer, scratch);
    }

    /** From the share that has run last. The grants are from the last that may read them. */
    private Definitions definitions() throws IOException {
        List<Definitions> latestFirst = new ArrayList<>();
        for (ShareFolder share : shares.stream()
                .sorted(Comparator.comparingLong(
                        share -> -share.catalog().head().time()))
                .toList()) {
            latestFirst.add(share.definitions().read());
        }
        return latestFirst
                .getFirst()
                .withGrants(latestFirst.stream()
                        .map(Definitions::grants)
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null));
    }

    private Stream<Catalog> catalogs() {
        return shares.stream().map(ShareFolder::catalog);
    }
}

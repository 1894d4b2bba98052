package dev.meander.transfer.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.math.IntMath;
import dev.meander.client.ErrorCode;
import dev.meander.client.Item;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.files.Durable;
import dev.meander.files.OwnerOnly;
import dev.meander.files.Presence;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.NameSlices;
import dev.meander.transfer.Definitions;
import dev.meander.transfer.Retry;
import dev.meander.wire.ClusterStatus;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes one share of a backup, or the parts that an interrupted run has left to do. An export of one slice has the
 * servers read all the ground, so each <em>pass</em> exports many neighbouring parts together.
 */
public final class Backup {
    /** A part is the most that an interruption of a restore undoes for each thread. */
    private static final long PART_ITEMS = 250_000;

    /** As the servers count them, over all replicas. */
    private static final long PART_STORED_BYTES = 256 << 20;

    private static final int MIN_PARTS = 16;

    /** Those of the passes in progress are all open at once. */
    private static final int MAX_PARTS = 512;

    /** Over all shares. A pass is the most that an interruption of a backup undoes for each thread. */
    private static final int MIN_PASSES = 4;

    /** What the share holds, with the parts of earlier runs. */
    public record Result(long items, long bytes, int parts) {}

    private final Path dir;
    private final Share share;
    private final @Nullable String name;
    private final Supplier<MeanderClient> connect;
    private final Tally tally;
    private final Consumer<String> notes;

    /** @param name the same in all shares of this backup, or null */
    public Backup(
            Path dir,
            Share share,
            @Nullable String name,
            Supplier<MeanderClient> connect,
            Tally tally,
            Consumer<String> notes) {
        this.dir = dir;
        this.share = share;
        this.name = name;
        this.connect = connect;
        this.tally = tally;
        this.notes = notes;
    }

    /** Throws {@link IllegalArgumentException} if the folder holds anything but this backup, unfinished. */
    public Result run(int threads) throws IOException {
        refuseStrangers();
        try (MeanderClient client = connect.get()) {
            List<String> servers = Manifest.serversOf(client);
            Retry retry = new Retry(servers.size());
            if (retry.call(() -> Ledger.isUnderWay(client))) {
                throw new MeanderException(
                        ErrorCode.CONFLICT,
                        "the cluster, or a layer of it, is only partly restored, as its layer " + Ledger.LAYER
                                + " shows. Finish the restore, or drop that layer to back up what is there");
            }
            long items = retry.call(client::layers).values().stream()
                    .mapToLong(Long::longValue)
                    .sum();
            begun(servers);
            OwnerOnly.restrict(
                    Durable.createDirectories(dir), file -> Share.owning(file).isPresent());
            Path lockFile = dir.resolve(share.lockFile());
            try (FileChannel lock = OwnerOnly.open(lockFile, CREATE, WRITE)) {
                if (lock.tryLock() == null) {
                    throw new IllegalArgumentException("another process is writing this backup in " + dir);
                }
                // Again, since another process may have had the lock meanwhile.
                Optional<Manifest> begun = begun(servers);
                Manifest plan = begun.isPresent()
                        ? begun.get()
                        : Manifest.plan(share, name, servers, partsFor(items, retry.call(client::status)));
                removePartialFiles();
                if (begun.isPresent()) {
                    notes.accept("Resuming the backup that began at " + plan.started() + ".");
                } else {
                    plan.write(dir);
                }
                if (name == null && share.of() > 1) {
                    notes.accept("Without a --name, all shares must be written into this one folder.");
                }
                List<Part.Summary> parts = complete(plan, threads, items / share.of(), retry);
                Definitions definitions = retry.call(() -> Retry.await(Definitions.readAllowed(client.async())));
                if (definitions.grants() == null) {
                    notes.accept(Definitions.GRANTS_LEFT_OUT);
                }
                plan.finish(parts, Contents.manifests(dir, Contents.files(dir)), definitions)
                        .write(dir);
                Files.delete(lockFile);
                return new Result(
                        parts.stream().mapToLong(Part.Summary::items).sum(),
                        parts.stream().mapToLong(Part.Summary::bytes).sum(),
                        parts.size());
            }
        }
    }

    private void refuseStrangers() throws IOException {
        if (!Presence.exists(dir)) {
            return;
        }
        for (String file : Contents.files(dir)) {
            Optional<Share> owner = Share.owning(file);
            // The root of a file system has that folder.
            if (owner.isEmpty() && !file.equals("lost+found")) {
                throw refusal("holds other things, such as " + file);
            }
            if (owner.isPresent() && owner.get().of() != share.of()) {
                throw refusal(
                        "holds a backup whose shares are of " + owner.get().of() + ", not " + share.of());
            }
        }
    }

    /** This share's plan, if it has one. Refuses a folder in which this cluster's backup cannot go on. */
    private Optional<Manifest> begun(List<String> servers) throws IOException {
        List<String> files = Presence.exists(dir) ? Contents.files(dir) : List.of();
        List<Manifest> manifests = Contents.manifests(dir, files);
        if (!manifests.stream().allMatch(manifest -> manifest.isOfCluster(servers))) {
            throw refusal("holds a backup of another cluster");
        }
        for (Manifest other : manifests) {
            if (!Objects.equals(other.name(), name)) {
                throw refusal("holds a backup " + (other.name() == null ? "without a name" : "named " + other.name()));
            }
        }
        Optional<Manifest> own =
                manifests.stream().filter(other -> other.share().equals(share)).findAny();
        if (own.isPresent() && own.get().finished() != null) {
            throw refusal("already holds " + (share.of() == 1 ? "a backup" : "share " + share) + ", finished at "
                    + own.get().finished());
        }
        if (own.isEmpty() && files.stream().anyMatch(file -> isOwn(file) && file.contains("part-"))) {
            throw refusal("holds parts without their " + share.manifestFile());
        }
        return own;
    }

    private IllegalArgumentException refusal(String why) {
        return new IllegalArgumentException(dir + " " + why + ". Name a new or empty folder");
    }

    private boolean isOwn(String file) {
        return Share.owning(file).equals(Optional.of(share));
    }

    private void removePartialFiles() throws IOException {
        for (String file : Contents.files(dir)) {
            if (isOwn(file) && file.endsWith(".partial")) {
                Files.delete(dir.resolve(file));
            }
        }
    }

    private int partsFor(long items, ClusterStatus status) {
        long bytes = status.getNodesList().stream()
                .mapToLong(ClusterStatus.Node::getBytes)
                .sum();
        long wanted = Math.max(items / PART_ITEMS, bytes / PART_STORED_BYTES);
        return IntMath.ceilingPowerOfTwo(Math.clamp(wanted / share.of(), MIN_PARTS, MAX_PARTS));
    }

    private List<Part.Summary> complete(Manifest plan, int threads, long items, Retry retry) throws IOException {
        List<Integer> all = IntStream.range(0, plan.slices()).boxed().toList();
        Map<Integer, Part.Summary> done = new ConcurrentSkipListMap<>();
        Workers.each(threads, all, number -> plan.part(dir, number).check().ifPresent(kept -> done.put(number, kept)));
        List<Integer> left =
                all.stream().filter(number -> !done.containsKey(number)).toList();
        tally.expect(items * left.size() / all.size());
        int passes = Math.max(threads, Math.ceilDiv(MIN_PASSES, share.of()));
        int partsPerPass = IntMath.gcd(plan.slices(), Integer.highestOneBit(Math.max(1, plan.slices() / passes)));
        List<List<Integer>> byPass = List.copyOf(left.stream()
                .collect(Collectors.groupingBy(number -> number / partsPerPass))
                .values());
        Workers.each(threads, byPass, connect, (client, numbers) -> {
            retry.call(() -> write(client, plan, numbers, partsPerPass));
            for (int number : numbers) {
                Part part = plan.part(dir, number);
                done.put(
                        number,
                        part.check()
                                .orElseThrow(
                                        () -> new IOException(part.file() + " does not read back as it was written")));
            }
        });
        return List.copyOf(done.values());
    }

    /** Writes these parts of one pass, and gives how many items they have. */
    private long write(MeanderClient client, Manifest plan, List<Integer> numbers, int partsPerPass)
            throws IOException {
        int slices = share.of() * plan.slices();
        int first = (share.number() - 1) * plan.slices();
        AtomicLong counted = new AtomicLong();
        try {
            Part.write(numbers.stream().map(number -> plan.part(dir, number)).toList(), sinks -> {
                Part.@Nullable Sink[] byNumber = new Part.Sink[plan.slices()];
                IntStream.range(0, numbers.size()).forEach(i -> byNumber[numbers.get(i)] = sinks.get(i));
                client.export(List.of(), (first + numbers.getFirst()) / partsPerPass, slices / partsPerPass, page -> {
                    int kept = 0;
                    for (Item item : page) {
                        ItemName name = ItemName.of(
                                item.layer().getBytes(UTF_8), item.id().getBytes(UTF_8));
                        Part.Sink sink = byNumber[NameSlices.of(name, slices) - first];
                        if (sink != null && !item.layer().equals(Ledger.LAYER)) {
                            sink.accept(name, item);
                            kept++;
                        }
                    }
                    counted.addAndGet(kept);
                    tally.add(kept);
                });
            });
        } catch (MeanderException e) {
            tally.add(-counted.get());
            throw new MeanderException(e.code(), e.getMessage() + ". Run the same command again to resume");
        }
        return counted.get();
    }
}

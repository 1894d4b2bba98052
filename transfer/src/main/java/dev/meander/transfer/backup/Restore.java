package dev.meander.transfer.backup;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.meander.transfer.Definitions.lacking;

import dev.meander.client.ErrorCode;
import dev.meander.client.Item;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.Write;
import dev.meander.protocol.AccessGrants;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.IndexEntries;
import dev.meander.transfer.Definitions;
import dev.meander.transfer.Layout;
import dev.meander.transfer.Loader;
import dev.meander.transfer.Retry;
import dev.meander.transfer.Sample;
import dev.meander.wire.AccessGrant;
import dev.meander.wire.AccessTable;
import java.io.IOException;
import java.time.Instant;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Loads a source into an empty cluster, or {@link OneLayer} into an empty layer, or the parts that the cluster's {@link Ledger} still lacks. */
public final class Restore {
    /** Less than this is loaded before its ranges could be laid out. */
    private static final long MIN_LAYOUT_BYTES = 1 << 20;

    private final Source backup;
    private final Share share;
    private final Supplier<MeanderClient> connect;
    private final Tally tally;
    private final Consumer<String> notes;

    /** @param share of the parts, whatever shares they were written in */
    public Restore(Source backup, Share share, Supplier<MeanderClient> connect, Tally tally, Consumer<String> notes) {
        this.backup = backup;
        this.share = share;
        this.connect = connect;
        this.tally = tally;
        this.notes = notes;
    }

    /** Whether this item of the restores' own layer says that the other was loaded only in part. Null stands for all layers. */
    public static boolean closes(Item ledger, @Nullable String layer) {
        return Ledger.closes(ledger, layer);
    }

    /** The time that an unfinished restore from an archive is of. */
    public static Optional<Instant> timeUnderWay(MeanderClient client) {
        return Ledger.timeUnderWay(client);
    }

    /**
     * Gives how many parts the other shares have left to do. With none, the restore is complete.
     *
     * @throws MeanderException with {@code CONFLICT} if the cluster has items that are not from this restore
     */
    public int run(int threads) throws IOException {
        // A share beyond the backup's parts gets an empty one, so that whichever share ends last completes the restore.
        int parts = Math.max(backup.parts(), share.of());
        try (MeanderClient client = connect.get()) {
            int servers = client.readMap(ClusterMap::serverCount);
            Retry retry = new Retry(servers);
            Ledger ledger = new Ledger(client, connect, backup);
            // Preparing may take long, so a cluster that is not empty fails first.
            retry.run(ledger::probe);
            backup.prepare(part -> part == 0 || isOwn(part));
            retry.run(() -> requireRoomForIndexes(client));
            Sample sample = backup.sample();
            Ledger.Progress progress = retry.call(ledger::open);
            long number = progress.number();
            BitSet done = progress.done().get(0, parts);
            List<Integer> own = IntStream.range(0, parts)
                    .filter(part -> isOwn(part) && !done.get(part))
                    .boxed()
                    .toList();
            if (!done.isEmpty()) {
                notes.accept("Resuming: " + done.cardinality() + " of " + parts + " parts are restored.");
            } else if (sample.bytes() >= MIN_LAYOUT_BYTES) {
                layOut(client, sample);
            }
            tally.expect(sample.items() * own.size() / parts);
            AtomicInteger left = new AtomicInteger(parts - done.cardinality());
            Workers.each(threads, own, connect, (sender, part) -> {
                long lasting = part < backup.parts()
                        ? load(
                                sender,
                                servers,
                                new Loader.Portion(slices(), Math.min(threads, own.size())),
                                number,
                                part)
                        : 0;
                left.accumulateAndGet(
                        parts
                                - retry.call(() -> ledger.mark(progress, part, lasting))
                                        .get(0, parts)
                                        .cardinality(),
                        Math::min);
            });
            if (left.get() == 0) {
                retry.run(() -> ledger.check(progress, backup.lasting()));
                Layout.finish(client);
                define(client, retry, number);
                // Those steps may have taken hours.
                retry.run(() -> ledger.check(progress, backup.lasting()));
                retry.run(() -> ledger.close(progress));
            }
            return left.get();
        }
    }

    private void requireRoomForIndexes(MeanderClient client) {
        Set<Definitions.Index> all = new HashSet<>(backup.definitions().indexes());
        if (!all.isEmpty()) {
            Retry.await(client.async().indexes())
                    .forEach(index -> all.add(new Definitions.Index(index.layer(), index.field())));
        }
        if (all.size() > IndexEntries.MAX_INDEXES) {
            throw new MeanderException(
                    ErrorCode.CONFLICT,
                    "a cluster has at most " + IndexEntries.MAX_INDEXES
                            + " indexes, and with those to restore it would have " + all.size()
                            + ". This run has written nothing. Remove some, and run it again");
        }
    }

    private void define(MeanderClient client, Retry retry, long number) throws IOException {
        try {
            buildIndexes(client, retry, number);
            for (String layer : backup.definitions().protectedLayers()) {
                retry.run(() -> Retry.await(client.async().setProtectedAs(number, layer, true)));
            }
        } catch (MeanderException e) {
            throw new MeanderException(
                    e.code(), e.getMessage() + ". If the restore is unfinished, run the same command again to resume");
        }
    }

    /**
     * In place of {@link #run}, for a layer that is in use: adds the items that it lacks, and closes nothing. It keeps no ledger, since it is safe
     * to repeat. Gives how many items it has left as they were.
     */
    public long addMissing(int threads) throws IOException {
        backup.prepare(this::isOwn);
        List<Integer> own =
                IntStream.range(0, backup.parts()).filter(this::isOwn).boxed().toList();
        LongAdder present = new LongAdder();
        Workers.each(threads, own, connect, (client, part) -> {
            LongAdder found = new LongAdder();
            Loader.Sender sender = (writes, _) -> client.async()
                    .batch(writes.stream().map(Write::ifAbsent).toList())
                    .thenApply(outcomes -> outcomes.stream()
                            .map(outcome -> {
                                MeanderException error = outcome.error();
                                if (error == null || error.code() != ErrorCode.CONFLICT) {
                                    return outcome;
                                }
                                found.increment();
                                return new Outcome(0, true, null);
                            })
                            .toList());
            Loader loader = new Loader(
                    List.of(sender),
                    client.readMap(ClusterMap::serverCount),
                    new Loader.Portion(slices(), threads),
                    (_, why) -> why + ". It is safe to run the same command again");
            backup.read(part, loader);
            loader.finish();
            tally.add(loader.saved() - found.sum());
            present.add(found.sum());
        });
        if (isRenamed()) {
            try (MeanderClient client = connect.get()) {
                buildIndexes(client, new Retry(client.readMap(ClusterMap::serverCount)), 0);
            } catch (MeanderException e) {
                if (e.code() != ErrorCode.UNAUTHORIZED && e.code() != ErrorCode.TOO_LARGE) {
                    throw e;
                }
                notes.accept("The layer's indexes are left out: " + e.getMessage());
            }
        }
        return present.sum();
    }

    private void buildIndexes(MeanderClient client, Retry retry, long number) throws IOException {
        for (Definitions.Index index : backup.definitions().indexes()) {
            notes.accept("Building the index of " + index.layer() + " by " + index.field() + ".");
            retry.run(() -> Retry.await(client.async().changeIndexAs(number, index.layer(), index.field(), false)));
        }
    }

    /**
     * In place of {@link #run}: adds the grants whose names the cluster lacks, and gives those names. It is a step of its own, since it brings back
     * any that have been revoked since.
     */
    public List<String> addGrants() throws IOException {
        checkArgument(
                backup.definitions().grants() != null,
                "it holds no grants: it was made without admin credentials, or by an earlier release");
        AccessTable saved = backup.definitions().grantTable();
        try (MeanderClient client = connect.get()) {
            Retry retry = new Retry(client.readMap(ClusterMap::serverCount));
            AccessTable table = retry.call(() -> Retry.await(Definitions.readGrants(client.async())));
            List<String> added = lacking(AccessGrants.all(saved), table).stream()
                    .map(AccessGrant::getName)
                    .toList();
            while (!lacking(AccessGrants.all(saved), table).isEmpty()) {
                AccessTable old = table;
                AccessTable next = old.toBuilder()
                        .addAllGrants(lacking(saved.getGrantsList(), old))
                        .addAllEnded(lacking(saved.getEndedList(), old))
                        .build();
                long random = ThreadLocalRandom.current().nextLong();
                table = retry.call(() -> Retry.await(Definitions.replaceGrants(client.async(), old, next, random)));
            }
            return added;
        }
    }

    private boolean isOwn(int part) {
        return part % share.of() == share.number() - 1;
    }

    /** In another layer, the names of one part have any hash. */
    private int slices() {
        return isRenamed() ? 1 : backup.parts();
    }

    private boolean isRenamed() {
        return backup instanceof OneLayer one && !one.layer().equals(one.into());
    }

    private void layOut(MeanderClient client, Sample sample) {
        try {
            Layout.prepare(client, sample);
        } catch (MeanderException e) {
            if (e.code() == ErrorCode.UNAUTHORIZED) {
                throw e;
            }
            notes.accept("The ranges could not be laid out, so the restore may be slow: " + e.getMessage());
        }
    }

    /** Gives how many of its items never expire. */
    private long load(MeanderClient client, int servers, Loader.Portion portion, long number, int part)
            throws IOException {
        Loader.Sender sender = (writes, packed) -> Loader.Sender.of(client.async())
                .send(writes.stream().map(write -> write.restoring(number)).toList(), packed);
        Loader loader = new Loader(
                List.of(sender),
                servers,
                portion,
                (_, why) -> why + ". If the restore is unfinished, run the same command again to resume");
        LongAdder lasting = new LongAdder();
        backup.read(part, loader.andThen(row -> lasting.add(row.ttl() == null ? 1 : 0)));
        loader.finish();
        tally.add(loader.saved());
        return lasting.sum();
    }
}

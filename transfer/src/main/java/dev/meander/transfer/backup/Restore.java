package dev.meander.transfer.backup;

import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.protocol.ClusterMap;
import dev.meander.transfer.Layout;
import dev.meander.transfer.Loader;
import dev.meander.transfer.Retry;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Loads a backup into an empty cluster, or the parts that the cluster's {@link Ledger} still lacks. */
public final class Restore {
    /** Less than this is loaded before its ranges could be laid out. */
    private static final long MIN_LAYOUT_BYTES = 1 << 20;

    private final Contents backup;
    private final Share share;
    private final Supplier<MeanderClient> connect;
    private final Tally tally;
    private final Consumer<String> notes;

    /** @param share of the parts, whatever shares they were written in */
    public Restore(Contents backup, Share share, Supplier<MeanderClient> connect, Tally tally, Consumer<String> notes) {
        this.backup = backup;
        this.share = share;
        this.connect = connect;
        this.tally = tally;
        this.notes = notes;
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
            Ledger ledger = new Ledger(client, backup.id());
            Ledger.Progress progress = retry.call(ledger::open);
            long number = progress.number();
            BitSet done = progress.done().get(0, parts);
            List<Integer> own = IntStream.range(0, parts)
                    .filter(part -> part % share.of() == share.number() - 1 && !done.get(part))
                    .boxed()
                    .toList();
            if (!done.isEmpty()) {
                notes.accept("Resuming: " + done.cardinality() + " of " + parts + " parts are restored.");
            } else if (backup.bytes() >= MIN_LAYOUT_BYTES) {
                layOut(client);
            }
            tally.expect(own.stream()
                    .filter(part -> part < backup.parts())
                    .mapToLong(backup::items)
                    .sum());
            AtomicInteger left = new AtomicInteger(parts - done.cardinality());
            Workers.each(threads, own, connect, (sender, part) -> {
                if (part < backup.parts()) {
                    load(
                            sender,
                            servers,
                            new Loader.Portion(backup.parts(), Math.min(threads, own.size())),
                            number,
                            part);
                }
                left.accumulateAndGet(
                        parts
                                - retry.call(() -> ledger.mark(progress, part))
                                        .get(0, parts)
                                        .cardinality(),
                        Math::min);
            });
            if (left.get() == 0) {
                retry.run(() -> ledger.check(progress, backup.lasting()));
                Layout.finish(client);
                retry.run(() -> ledger.close(number));
            }
            return left.get();
        }
    }

    private void layOut(MeanderClient client) throws IOException {
        try {
            Layout.prepare(client, backup.sample());
        } catch (MeanderException e) {
            if (e.code() == ErrorCode.UNAUTHORIZED) {
                throw e;
            }
            notes.accept("The ranges could not be laid out, so the restore may be slow: " + e.getMessage());
        }
    }

    private void load(MeanderClient client, int servers, Loader.Portion portion, long number, int part)
            throws IOException {
        Loader.Sender sender = (writes, packed) -> Loader.Sender.of(client.async())
                .send(writes.stream().map(write -> write.restoring(number)).toList(), packed);
        Loader loader = new Loader(
                List.of(sender),
                servers,
                portion,
                (_, why) -> why + ". If the restore is unfinished, run the same command again to resume");
        backup.read(part, loader);
        loader.finish();
        tally.add(loader.saved());
    }
}

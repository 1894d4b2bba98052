package dev.meander.transfer.mirror;

import com.google.common.collect.Lists;
import dev.meander.client.AsyncClient;
import dev.meander.client.Feed;
import dev.meander.client.Outcome;
import dev.meander.client.RecordPage;
import dev.meander.client.Write;
import dev.meander.protocol.HistoryRecord;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.Protocol;
import dev.meander.transfer.backup.Source;
import dev.meander.transfer.stream.Batch;
import dev.meander.transfer.stream.PatientCalls;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Writes to a standby, as the mirror of one number. For one loop. */
final class PageApplier {
    private static final int CALL_WRITES = 4000;
    private static final int CALLS_AT_ONCE = 8;
    private static final Feed ALL_ROWS = Feed.ofAllLayers().beforeSnapshot().limit(Feed.MAX_LIMIT);
    private static final byte[] RESTORE = LayerNames.prefix(LayerNames.RESTORE);

    private final PatientCalls calls;
    private final AsyncClient standby;
    private final long number;
    private final Runnable refused;

    /** By layer. Each range gives a record of a drop, and the layer has no change between the first and the last. */
    private final Map<String, Long> lastCuts = new HashMap<>();

    /** @param refused runs in place of any further step if the standby no longer takes that number */
    PageApplier(PatientCalls calls, AsyncClient standby, long number, Runnable refused) {
        this.refused = refused;
        this.calls = calls;
        this.standby = standby;
        this.number = number;
    }

    void apply(Batch batch, Runnable done) {
        applyFrom(batch, batch.page().records().iterator(), done);
    }

    /** Deletes the standby's rows whose own versions are below this one, unless that is 0. */
    void deleteBelow(long version, Runnable done) {
        if (version == 0) {
            done.run();
        } else {
            deleteFrom(ALL_ROWS, version, done);
        }
    }

    private void deleteFrom(Feed rows, long version, Runnable done) {
        calls.call(
                () -> standby.clusterVersion()
                        .thenCompose(known ->
                                known < Protocol.SINCE_0_8 ? standby.records(rows) : standby.recordsAsMirror(rows)),
                page -> {
                    List<HistoryRecord> stale = page.records().stream()
                            .filter(row -> row.time() == 0 && row.version() < version)
                            .toList();
                    Runnable next =
                            page.newest() != 0 ? done : () -> deleteFrom(ALL_ROWS.after(page.cursor()), version, done);
                    // The source's deletion had at least this version.
                    new Writes(stale, row -> deletion(row, row.shownVersion() + 1), false, next).sendMore();
                },
                _ -> deleteFrom(ALL_ROWS, version, done));
    }

    /** Up to the next drop, only an item's last change is written. */
    private void applyFrom(Batch batch, Iterator<HistoryRecord> rest, Runnable done) {
        Map<ItemName, HistoryRecord> last = new LinkedHashMap<>();
        Runnable next = done;
        while (rest.hasNext()) {
            HistoryRecord record = rest.next();
            if (record.isOfLayer(RESTORE)) {
                continue;
            }
            if (record.isOfItem()) {
                last.put(record.name(), record);
            } else if (!Objects.equals(lastCuts.put(record.layer(), record.version()), record.version())) {
                next = () -> write(() -> drop(record), () -> applyFrom(batch, rest, done));
                break;
            }
        }
        new Writes(
                        List.copyOf(last.values()),
                        record -> writeOf(record, batch),
                        batch.page().newest() == 0,
                        next)
                .sendMore();
    }

    private void write(Supplier<CompletableFuture<?>> call, Runnable then) {
        calls.call(() -> Standby.isTaken(call.get()), taken -> (taken ? then : refused).run());
    }

    /** The source's policy allowed it then, whatever the standby's copy says now. Only from cluster version 6 on do the servers know that. */
    private CompletableFuture<Long> drop(HistoryRecord record) {
        Supplier<CompletableFuture<Long>> drop =
                () -> standby.dropAsMirror(record.layer(), number, record.shownVersion());
        return standby.clusterVersion()
                .thenCompose(version -> version >= Protocol.SINCE_0_8
                        ? drop.get()
                        : Standby.isTaken(drop.get())
                                .thenCompose(taken -> taken
                                        ? CompletableFuture.completedFuture(null)
                                        : standby.setProtected(record.layer(), false)
                                                .thenCompose(_ -> drop.get())));
    }

    /** Made anew for each attempt, since a time to live counts from then. */
    private Write writeOf(HistoryRecord record, Batch batch) {
        if (record.kind() != HistoryRecord.Kind.PUT) {
            return deletion(record, record.shownVersion());
        }
        long nowMillis = batch.clusterMillisAt(calls.loop.nanos());
        return Source.row(0, record.layer(), RecordPage.item(record, nowMillis))
                .write()
                .mirrored(number, record.shownVersion());
    }

    private Write deletion(HistoryRecord record, long version) {
        return Write.delete(record.layer(), record.name().id()).mirrored(number, version);
    }

    /** They have no item in common, so any may overtake another. */
    private final class Writes {
        final Iterator<List<HistoryRecord>> unsent;
        final Function<HistoryRecord, Write> toWrite;
        final boolean ofSnapshot;
        final Runnable done;
        int away;

        Writes(List<HistoryRecord> records, Function<HistoryRecord, Write> toWrite, boolean ofSnapshot, Runnable done) {
            this.unsent = Lists.partition(records, CALL_WRITES).iterator();
            this.toWrite = toWrite;
            this.ofSnapshot = ofSnapshot;
            this.done = done;
        }

        void sendMore() {
            for (; away < CALLS_AT_ONCE && unsent.hasNext(); away++) {
                write(new Call(unsent.next(), toWrite, ofSnapshot)::attempt, () -> {
                    away--;
                    sendMore();
                });
            }
            if (away == 0) {
                done.run();
            }
        }
    }

    private final class Call {
        final Function<HistoryRecord, Write> toWrite;
        volatile List<HistoryRecord> unsaved;
        boolean packs;

        Call(List<HistoryRecord> records, Function<HistoryRecord, Write> toWrite, boolean packs) {
            this.unsaved = records;
            this.toWrite = toWrite;
            this.packs = packs;
        }

        CompletableFuture<Void> attempt() {
            List<HistoryRecord> sent = unsaved;
            List<Write> writes = sent.stream().map(toWrite).toList();
            CompletableFuture<List<Outcome>> call = packs ? standby.load(writes) : standby.batch(writes);
            // Only an ordinary write outranks one that is in doubt.
            packs = false;
            return call.thenAccept(outcomes -> {
                unsaved = IntStream.range(0, sent.size())
                        .filter(i -> !outcomes.get(i).saved())
                        .mapToObj(sent::get)
                        .toList();
                outcomes.stream()
                        .map(Outcome::error)
                        .filter(Objects::nonNull)
                        .findAny()
                        .ifPresent(error -> {
                            throw error;
                        });
            });
        }
    }
}

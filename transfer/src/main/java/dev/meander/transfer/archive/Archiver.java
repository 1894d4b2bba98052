package dev.meander.transfer.archive;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.RangeSet;
import dev.meander.client.AsyncClient;
import dev.meander.client.Feed;
import dev.meander.client.MeanderException;
import dev.meander.client.RecordPage;
import dev.meander.geo.Span;
import dev.meander.protocol.HistoryRecord;
import dev.meander.transfer.stream.Batch;
import dev.meander.transfer.stream.PatientCalls;
import dev.meander.transfer.stream.StreamReader;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Keeps one share of an archive up to date: appends the stream, reads a new base when one is due, and prunes. For one loop. */
public final class Archiver implements StreamReader.Sink {
    /** What the loss of the cluster may cost, beyond the time of one call. */
    private static final Duration PERIOD = Duration.ofMillis(200);

    /**
     * A restore of the servers' disks may undo the change for which a base has left an item out, and no cursor would tell. The causal
     * clock then leaps by at least twice this.
     */
    private static final long LEAP_NANOS = Duration.ofHours(6).toNanos();

    /** A wall clock may be set back by so much, and the times stay within what a restore promises. */
    private static final long CLOCK_STEP_MILLIS = 500;

    /** A clock that leaps by more was far off, before or after. */
    private static final long CLOCK_LEAP_MILLIS = 10_000;

    /**
     * When bases are made and deleted.
     *
     * @param baseEvery from the end of one base to the start of the next
     * @param keep how far back times can be restored, at least
     */
    public record Schedule(Duration baseEvery, Duration keep) {}

    /** @param cuts of the drops that were under way just after it */
    private record Opening(RecordPage page, Map<String, Long> cuts) {}

    private final PatientCalls calls;
    private final AsyncClient client;
    private final Shelf shelf;
    private final Schedule schedule;
    private final Feed feed;
    private Catalog catalog;
    private boolean baseWanted;

    /** As of the last batch. */
    private long clusterMillis;

    private long lastMillis;
    private long lastNanos;

    /** Whether a call for a base is under way. */
    private boolean reading;

    /** Rises when a base is given up, so that its calls are ignored. */
    private int basesGivenUp;

    public Archiver(PatientCalls calls, AsyncClient client, Shelf shelf, Schedule schedule) {
        this.calls = calls;
        this.client = client;
        this.shelf = shelf;
        this.schedule = schedule;
        this.catalog = shelf.catalog();
        this.feed = Feed.ofAllLayers()
                .slice(catalog.share().number() - 1, catalog.share().of())
                .limit(Feed.MAX_LIMIT);
    }

    /** From any thread. It runs until its calls have {@linkplain PatientCalls#ended ended}. */
    public void start(boolean withNewBase) {
        calls.begin(() -> {
            baseWanted = withNewBase;
            if (withNewBase) {
                commit(catalog.withUnfinished(null));
            }
            new StreamReader(calls, client, catalog.reader(), feed, PERIOD, this)
                    .read(catalog.head().cursor());
        });
    }

    @Override
    public void take(Batch batch, Runnable saved) {
        RecordPage page = batch.page();
        catalog.checkIsOf(page.cluster());
        if (catalog.unfinished() != null && page.time() - catalog.head().time() > LEAP_NANOS) {
            giveUpBase("all servers have been restarted");
        }
        followClock(batch);
        // Before the append, which a full disk refuses.
        clusterMillis = page.clusterMillis();
        Catalog pruned = catalog.pruned(clusterMillis - schedule.keep.toMillis());
        if (!pruned.equals(catalog)) {
            commit(pruned);
        }
        Frame frame = new Frame(
                batch.receivedMillis(),
                batch.completeUntilMillis(),
                batch.clusterMillisAt(calls.loop.nanos()),
                page.records());
        shelf.append(Catalog.CHANGES, catalog.head().bytes(), frame);
        Catalog next = catalog.extended(frame, page);
        Base base = next.unfinished();
        boolean passes = base != null && base.cursor() == null && base.endTime() <= page.time();
        if (base != null && passes) {
            // After every time that could be restored so far, so that a restore which resumes finds the same base.
            next = next.withUnfinished(base.passed(
                    next.head().bytes(),
                    Math.max(batch.receivedMillis(), catalog.head().untilMillis() + 1),
                    page.clusterMillis()));
        }
        commit(next);
        if (base != null && passes) {
            calls.note("Base " + base.number() + " is whole, with " + base.items() + " items.");
        }
        advanceBase();
        saved.run();
    }

    /** No base may serve times that the clock has shown twice, or has leapt over. */
    private void followClock(Batch batch) {
        long latest = Math.max(catalog.head().untilMillis(), completeUntilMillis());
        long now = batch.receivedMillis();
        long nanos = calls.loop.nanos();
        // Each stands still in some pauses, but hardly both.
        long elapsed = Math.max((nanos - lastNanos) / 1_000_000, batch.page().clusterMillis() - clusterMillis);
        if (now < latest - CLOCK_STEP_MILLIS) {
            rewind(now, "gone back from " + Instant.ofEpochMilli(latest));
        } else if (lastMillis != 0 && now - lastMillis > 2 * elapsed + CLOCK_LEAP_MILLIS) {
            rewind(latest, "leapt from " + Instant.ofEpochMilli(lastMillis));
        }
        lastMillis = now;
        lastNanos = nanos;
    }

    private void rewind(long millis, String how) {
        calls.note("This machine's clock has " + how + ". No later time can be restored until a new base is whole.");
        basesGivenUp++;
        catalog = catalog.rewound(millis);
        shelf.commitWithLoss(catalog);
    }

    @Override
    public void gap(MeanderException expired, Runnable saved) {
        long until = catalog.head().untilMillis();
        calls.note("The changes have a gap" + (until == 0 ? "" : " after " + Instant.ofEpochMilli(until)) + ", as "
                + StreamReader.causeOf(expired) + ". No later time can be restored until a new base is whole.");
        basesGivenUp++;
        commit(catalog.broken());
        saved.run();
    }

    @Override
    public long needsAfter() {
        Base base = catalog.unfinished();
        return Math.min(
                catalog.head().time(), base == null || base.cursor() == null ? Long.MAX_VALUE : base.startTime());
    }

    @Override
    public long completeUntilMillis() {
        RangeSet<Long> times = catalog.times();
        return times.isEmpty() ? 0 : times.span().upperEndpoint();
    }

    private void advanceBase() {
        Base base = catalog.unfinished();
        if (reading || catalog.head().cursor() == null) {
            return;
        }
        if (base == null && isBaseDue()) {
            long changesFrom = catalog.head().bytes();
            ask(this::open, opening -> begin(opening, changesFrom));
        } else if (base != null) {
            readOn(base);
        }
    }

    private CompletableFuture<Opening> open() {
        return client.records(feed.beforeSnapshot())
                .thenCompose(page -> client.survey().thenApply(homes -> new Opening(page, homes.cuts())));
    }

    /** Some ranges may have erased a drop before the base's changes begin, and others only after a time that it serves. So it has the cuts. */
    private void begin(Opening opening, long changesFrom) {
        baseWanted = false;
        Catalog next = catalog.withNewBase(opening.page, changesFrom);
        Base base = requireNonNull(next.unfinished());
        Frame cuts = new Frame(
                0,
                0,
                opening.page.clusterMillis(),
                opening.cuts.entrySet().stream()
                        .map(cut -> HistoryRecord.drop(0, Span.GROUND, cut.getKey(), cut.getValue(), true, 0))
                        .toList());
        shelf.append(base.series(), 0, cuts);
        commit(next.withUnfinished(base.extended(cuts, opening.page)));
        calls.note("Reading base " + catalog.basesBegun() + ".");
    }

    private void readOn(Base base) {
        if (base.cursor() != null) {
            Feed rest = feed.after(base.cursor());
            ask(() -> client.records(rest), page -> extend(base, page));
        }
    }

    private boolean isBaseDue() {
        Base last = catalog.current();
        return baseWanted || last == null || clusterMillis - last.fromClusterMillis() >= schedule.baseEvery.toMillis();
    }

    private void extend(Base base, RecordPage page) {
        // Its last page goes on with changes, which the stream has too.
        Frame rows = new Frame(
                0,
                0,
                page.clusterMillis(),
                page.records().stream().filter(record -> record.time() == 0).toList());
        Base extended = base.extended(rows, page);
        // The servers read the next page while this one is saved.
        readOn(extended);
        shelf.append(base.series(), base.bytes(), rows);
        commit(catalog.withUnfinished(extended));
    }

    private <T> void ask(Supplier<CompletableFuture<T>> question, Consumer<T> then) {
        int givenUp = basesGivenUp;
        reading = true;
        calls.call(
                question,
                page -> answered(givenUp, () -> then.accept(page)),
                expired -> answered(givenUp, () -> giveUpBase(StreamReader.causeOf(expired))));
    }

    private void answered(int givenUp, Runnable step) {
        reading = false;
        if (givenUp == basesGivenUp) {
            step.run();
        }
        advanceBase();
    }

    private void giveUpBase(String cause) {
        calls.note("The base begins again, as " + cause + ".");
        basesGivenUp++;
        baseWanted = true;
        commit(catalog.withUnfinished(null));
    }

    private void commit(Catalog next) {
        shelf.commit(next);
        catalog = next;
    }
}

package dev.meander.storage;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoint's rows, as a stack of sorted {@link Run}s to which each checkpoint adds one. It is used on one thread,
 * which never waits for a read or a merge: those run elsewhere, on runs that they hold. While it waits for space, it
 * goes on with all that can {@link #makeRoom make room}.
 */
final class Store {
    private static final long PAUSE_WHEN_FULL_NANOS = 10_000_000_000L;

    /** Long enough for work that waits for space to have its turn. */
    private static final long THINNING_PAUSE_NANOS = 1_000_000_000L;

    private static final long ROOMY_BYTES = 4 * Sweep.SLACK_BYTES;

    /** For so much that is stored, a server may be a second at loading it and warming up. */
    private static final long BYTES_PER_STARTING_SECOND = 256 << 20;

    private static final long MOST_STARTING_SECONDS = 30;

    /** A larger merge can wait for the end of a start. */
    private static final long SMALL_MERGE_BYTES = 32 << 20;

    private record Merging(Merge merge, MergePace pace) {}

    private final RunFiles files;
    private final Manifest manifest;
    private final Space space;
    private final Reporter reporter;
    private final Workers workers;
    private final Sweep sweep;
    private final Thinning thinning = new Thinning(System.nanoTime());
    private final Scrub scrub = new Scrub(System.nanoTime());
    private final long startedByNanos;

    /** By the level of the result, so that small merges go on beside a large one. */
    private final Map<Integer, Merging> merging = new HashMap<>();

    private Runs runs;

    /** The same runs, for other threads. */
    private volatile CommittedRuns committed;

    private volatile Thinning.GivenUp givenUp = Thinning.GivenUp.NONE;

    private Consumer<Span> onDamage = span -> {};
    private SpanSet reportedDamage = new SpanSet();
    private long nextMergeNanos = System.nanoTime();
    private long nextThinningNanos = System.nanoTime();
    private boolean largerThanMemory;
    private boolean makingRoom;
    private boolean scrubbing;
    private boolean counting;
    private @Nullable Run beingThinned;

    /** The runs are those of the manifest's latest commit. */
    Store(
            RunFiles files,
            Runs runs,
            Manifest manifest,
            long leastSliceBytes,
            Space space,
            Reporter reporter,
            Workers workers) {
        this.files = files;
        this.runs = runs;
        this.manifest = manifest;
        this.space = space;
        this.reporter = reporter;
        this.workers = workers;
        this.committed = publish(runs);
        this.startedByNanos = System.nanoTime()
                + TimeUnit.SECONDS.toNanos(Math.min(MOST_STARTING_SECONDS, runs.bytes() / BYTES_PER_STARTING_SECOND));
        this.sweep = new Sweep(runs, leastSliceBytes, Sweep.SLACK_BYTES, new SplittableRandom(), System.nanoTime());
    }

    long storedBytes() {
        return runs.bytes();
    }

    /** The listener runs on the loop. */
    void onDamage(Consumer<Span> listener) {
        onDamage = listener;
        reportedDamage = new SpanSet();
        reportDamage();
    }

    /** On any thread. */
    void giveUp(BiPredicate<Key, byte[]> rows, long ageNanos) {
        givenUp = new Thinning.GivenUp(rows, OptionalLong.of(System.nanoTime() - ageNanos));
    }

    /** To be called over and over by work that holds up the store's thread for lack of space. It commits nothing. */
    void makeRoom() throws IOException {
        makingRoom = true;
        workers.runChores();
        makingRoom = false;
        startThinning();
    }

    /** Atomic and durable. */
    void write(Changes changes, Checkpoint checkpoint) throws IOException {
        sweep.estimateLive(changes.liveBytes());
        largerThanMemory = changes.isLargerThanMemory();
        NetChanges net = NetChanges.of(changes);
        Runs next = runs;
        if (net.touchesRows()) {
            Run run = writeRun(out -> {
                net.writeRows(out);
                return Optional.of(out.finish(0, net.erased.spans(), net.culls));
            });
            next = runs.inserting(runs.list().size(), run);
            merging.values().forEach(running -> running.pace.runAdded(run.bytes()));
        }
        for (StagedRun staged : changes.staged) {
            next = next.inserting(next.list().size(), staged.run());
        }
        commit(next, new Commit(manifest.latest().sequence(), checkpoint, false, List.of()), net.records);
        changes.staged.forEach(StagedRun::discard);
    }

    /** One of the callbacks runs on the loop. */
    void read(Span span, Disk.RowReader reader, Runnable done, Runnable damaged) {
        read(runs, span, reader, done, damaged);
    }

    /** On any thread. */
    Disk.Stage stage(Span span) {
        return new StagedRun(span, files, space, reporter, workers);
    }

    /** On any thread. It is of the runs as they are when the store's thread has done all that it has been asked so far. */
    Disk.View view() {
        return new Disk.View() {
            private final Queue<Consumer<Runs>> asked = new ConcurrentLinkedQueue<>();
            private @Nullable Runs held;

            {
                workers.onStoreThread(() -> {
                    held = files.hold(runs);
                    serve();
                });
            }

            @Override
            public <T extends Disk.RowReader> void read(Span span, T reader, Consumer<T> done, Runnable damaged) {
                ask(stack -> Store.this.read(stack, span, reader, () -> done.accept(reader), damaged));
            }

            @Override
            public void close() {
                ask(files::release);
            }

            // Not behind a later checkpoint, which may be waiting for the space of these very runs.
            private void ask(Consumer<Runs> work) {
                asked.add(work);
                workers.chore(this::serve);
            }

            private void serve() {
                while (held != null && !asked.isEmpty()) {
                    asked.remove().accept(held);
                }
            }
        };
    }

    private void read(Runs stack, Span span, Disk.RowReader reader, Runnable done, Runnable damaged) {
        Runs held = files.hold(stack);
        workers.read(
                () -> {
                    boolean whole =
                            held.read(List.of(span), reader, reader.salvages()).isEmpty();
                    if (whole) {
                        // From here, since the store's thread may be busy with a checkpoint.
                        reporter.deliver(List.of(done));
                    }
                    return whole;
                },
                whole -> {
                    files.release(held);
                    if (!whole) {
                        reportDamage();
                        reporter.deliver(List.of(damaged));
                    }
                });
    }

    /** On any thread. Its files may be gone by now, so only its indexes may be used. */
    Runs latest() {
        return committed.runs;
    }

    /** As {@link #read}, but on any thread, and of whichever commit is the latest when the read begins. */
    void readStored(List<Span> spans, Disk.RowReader reader, Runnable done, Runnable damaged) {
        workers.readBlocks(() -> {
            spans.stream().filter(Span.GROUND::overlaps).forEach(_ -> sweep.countRead());
            readAndLeave(enterLatest(), spans, reader, done, damaged);
        });
    }

    /** As {@link #read}, but on any thread, and of the commit that is the latest now. */
    void readDurable(Span span, Disk.RowReader reader, Runnable done, Runnable damaged) {
        CommittedRuns held = enterLatest();
        workers.read(() -> readAndLeave(held, List.of(span), reader, done, damaged));
    }

    private CommittedRuns enterLatest() {
        CommittedRuns held = committed;
        while (!held.enter()) {
            held = committed;
        }
        return held;
    }

    private void readAndLeave(
            CommittedRuns held, List<Span> spans, Disk.RowReader reader, Runnable done, Runnable damaged)
            throws IOException {
        boolean whole = held.runs.read(spans, reader, false).isEmpty();
        held.leave();
        if (whole) {
            reporter.deliver(List.of(done));
        } else {
            workers.onStoreThread(() -> {
                reportDamage();
                reporter.deliver(List.of(damaged));
            });
        }
    }

    /** Takes the scrub's next step, unless the last one is still under way. */
    void scrub() {
        if (!scrubbing) {
            scrubbing = true;
            Runs held = files.hold(runs);
            workers.inBackground(() -> scrub.step(held, System.nanoTime()), decayed -> {
                scrubbing = false;
                files.release(held);
                reportDamage();
                if (decayed) {
                    sweep.demand();
                }
            });
        }
    }

    /** On any thread. */
    long scrubRead() {
        return scrub.readUnderWay();
    }

    /** Starts the merges that are due and fit on the disk. */
    void startMerges() throws IOException {
        startThinning();
        if (makingRoom || System.nanoTime() - nextMergeNanos < 0) {
            return;
        }
        boolean roomy = space.fits(ROOMY_BYTES);
        boolean starting = roomy && System.nanoTime() - startedByNanos < 0;
        if (!starting
                && sweep.isDue(runs, roomy && !largerThanMemory, System.nanoTime())
                && space.fits(sweep.roomNeeded(runs))) {
            Optional<Merge> substitute =
                    sweep.substitute(runs).filter(merge -> merge.bytes() <= sweep.roomNeeded(runs));
            if (substitute.isEmpty()) {
                Run first = writeRun(out -> Optional.of(out.finish(Run.SLICE, List.of())));
                commit(runs.inserting(runs.list().size(), first), manifest.latest(), Map.of());
                sweep.begun(System.nanoTime());
            } else if (merging.isEmpty() && beingThinned == null) {
                start(substitute.get());
            }
        }
        List<Merge> due = Merge.due(runs, largerThanMemory, this::isBeingMerged);
        if (starting) {
            due.removeIf(merge -> merge.bytes() > SMALL_MERGE_BYTES);
        } else if (!merging.containsKey(Run.SLICE)) {
            sweep.nextSlice(runs).ifPresent(due::add);
        }
        for (Merge merge : due) {
            if (!merging.containsKey(merge.level()) && hasRoomFor(merge)) {
                start(merge);
            }
        }
    }

    /** Checkpoints go on below the reserve, and each adds a file. A merge of a level frees all that it takes when it ends. */
    private boolean hasRoomFor(Merge merge) throws IOException {
        return space.fits(merge.bytes()) || (merge.level() != Run.SLICE && space.fitsInReserve(2 * merge.bytes()));
    }

    /** Once begun, it goes on until all that the census found is done. */
    private void startThinning() throws IOException {
        long now = System.nanoTime();
        if (!counting
                && beingThinned == null
                && now - nextThinningNanos >= 0
                && runs.damage().isEmpty()) {
            Optional<Thinning.Candidate> next = thinning.next(runs, this::isBeingMerged);
            if (next.isPresent() && space.fitsInReserve(next.get().bytes())) {
                thin(next.get().run());
            } else if (thinning.isCensusDue(runs, givenUp, now) && needsThinning()) {
                takeCensus();
            }
        }
        space.setBeingMade(beingThinned != null || files.isFreeing());
    }

    private boolean needsThinning() throws IOException {
        return !space.hasRoom() || (sweep.isMostlyDead(runs) && !space.fits(sweep.roomNeeded(runs)));
    }

    private void takeCensus() {
        counting = true;
        long begunNanos = System.nanoTime();
        Runs held = files.hold(runs);
        Thinning.GivenUp known = givenUp;
        workers.inBackground(() -> Thinning.census(held, known, reporter::checkRunning), found -> {
            counting = false;
            thinning.counted(held, known, found, begunNanos, System.nanoTime());
            files.release(held);
            reportDamage();
            startMerges();
        });
    }

    private void thin(Run run) {
        beingThinned = run;
        Runs held =
                files.hold(runs.between(runs.list().indexOf(run), runs.list().size()));
        List<Run> result = new ArrayList<>();
        Space.Attempt attempt =
                () -> files.rewrite(run, out -> Thinning.thin(held, givenUp, out, reporter::checkRunning))
                        .ifPresent(result::add);
        workers.inBackground(() -> space.unlessFull(attempt), hadRoom -> {
            beingThinned = null;
            // A commit that was waiting for space may have dropped the run.
            Runs thinned = files.hold(new Runs(result));
            adopt(runs.updatedBy(thinned));
            files.release(thinned);
            files.release(held);
            nextThinningNanos = System.nanoTime() + (hadRoom ? 0 : THINNING_PAUSE_NANOS);
            startMerges();
        });
    }

    /** Whether a merge or a thinning is about to replace it. */
    private boolean isBeingMerged(Run run) {
        return run.equals(beingThinned)
                || merging.values().stream()
                        .anyMatch(running -> running.merge.level() != Run.SLICE
                                && running.merge.inputs().list().contains(run));
    }

    private void start(Merge merge) {
        MergePace pace = new MergePace(spareRuns(merge), System.nanoTime());
        merging.put(merge.level(), new Merging(merge, pace));
        Runs held = files.hold(merge.inputs());
        long id = files.newId();
        List<Run> result = new ArrayList<>();
        Space.Attempt attempt = () ->
                files.write(id, out -> merge.run(out, read -> rest(pace, read))).ifPresent(result::add);
        workers.inBackground(() -> space.unlessFull(attempt), hadRoom -> {
            merging.remove(merge.level());
            // A commit that waits for space must not keep the inputs from being freed once they are thinned.
            files.release(held);
            for (Run run : result) {
                if (makingRoom) {
                    files.discard(run);
                } else {
                    commit(merged(merge, run), manifest.latest(), Map.of());
                }
            }
            reportDamage();
            nextMergeNanos = System.nanoTime() + (hadRoom ? 0 : PAUSE_WHEN_FULL_NANOS);
            startMerges();
        });
    }

    private Runs merged(Merge merge, Run result) {
        if (merge.level() != Run.SLICE) {
            return runs.replacing(merge.inputs(), result);
        }
        sweep.swept(merge, System.nanoTime());
        return runs.inserting(Sweep.top(runs), result);
    }

    /** How many runs may be added before the merge hurries. They pile up only behind one of the checkpoints' own. */
    private int spareRuns(Merge merge) {
        if (merge.level() == Run.SLICE && sweep.isBehind(runs)) {
            return 0;
        }
        return merge.level() == 1 ? 2 * Merge.WIDTH : Integer.MAX_VALUE;
    }

    private void rest(MergePace pace, long readBytes) {
        reporter.checkRunning();
        LockSupport.parkNanos(pace.restNanos(readBytes, System.nanoTime()));
    }

    private Run writeRun(RunFiles.Filler filler) throws IOException {
        long id = files.newId();
        List<Run> result = new ArrayList<>();
        space.retryWhileFull(() -> files.write(id, filler).ifPresent(result::add), this::makeRoom);
        return result.getFirst();
    }

    /** Commits the stack, without the runs that no longer matter, as the successor of {@code previous}. */
    private void commit(Runs stack, Commit previous, Map<Long, Optional<RecordValue>> records) throws IOException {
        List<Run> hidden = stack.hidden();
        // The newest slice says how far the sweep is.
        int top = Sweep.top(stack);
        hidden.removeIf(run -> isBeingMerged(run) || stack.list().indexOf(run) == top - 1);
        Runs next = stack.without(hidden);
        Commit commit = previous.withRuns(next.ids());
        space.retryWhileFull(() -> manifest.write(commit, records), this::makeRoom);
        // Runs may have been thinned meanwhile. A new one may be hidden from the start, and is deleted by being let go.
        Runs all = files.hold(stack.updatedBy(runs));
        adopt(next.updatedBy(runs));
        files.release(all);
    }

    private void adopt(Runs next) {
        files.hold(next);
        files.release(runs);
        runs = next;
        CommittedRuns former = committed;
        committed = publish(next);
        former.leave();
        // Keys that have been erased are news again if another block of theirs goes bad.
        reportDamage();
    }

    private CommittedRuns publish(Runs stack) {
        files.hold(stack);
        return new CommittedRuns(stack, () -> workers.chore(() -> files.release(stack)));
    }

    private void reportDamage() {
        SpanSet damage = runs.damage();
        List<Span> news = damage.spans().stream()
                .filter(span -> !reportedDamage.covers(span))
                .toList();
        reportedDamage = damage;
        Consumer<Span> listener = onDamage;
        if (!news.isEmpty()) {
            reporter.deliver(List.of(() -> news.forEach(listener)));
        }
    }
}

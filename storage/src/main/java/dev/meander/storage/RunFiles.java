package dev.meander.storage;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * The lives of the runs' files. A run is held by the committed stack, and by each read or merge that uses it; its file
 * is deleted when the last lets go. Only {@link #write}, its parts and {@link #rewrite} may be called from another thread than the store's.
 */
final class RunFiles {
    interface Filler {
        /** Empty if it gives up. */
        Optional<Run> fill(RunWriter out) throws IOException;
    }

    private final Path dir;
    private final Space space;
    private final Reporter reporter;
    private final Workers workers;
    private final Multiset<Run> holds = HashMultiset.create();
    private final Set<Run> open = ConcurrentHashMap.newKeySet();
    private final Map<RunWriter, ByteBuffer> writers = new ConcurrentHashMap<>();
    private final Queue<ByteBuffer> spareBuffers = new ConcurrentLinkedQueue<>();

    /** Their names have gone to other files. */
    private final Set<Run> nameless = ConcurrentHashMap.newKeySet();

    /** The first is being freed. */
    private final Queue<Run> unheld = new ArrayDeque<>();

    private long lastId;

    /** Takes over the committed runs. */
    RunFiles(Path dir, Runs committed, Space space, Reporter reporter, Workers workers) {
        this.dir = dir;
        this.space = space;
        this.reporter = reporter;
        this.workers = workers;
        lastId = committed.ids().stream().max(Long::compare).orElse(0L);
        open.addAll(committed.list());
        hold(committed);
    }

    /** Deletes what a crash has left beside the committed runs. The commit must be known to be durable. */
    void deleteStrays() throws IOException {
        List<Path> live = open.stream().map(run -> Run.path(dir, run.id)).toList();
        try (Stream<Path> files = Files.list(dir)) {
            for (Path stray : files.filter(file -> !live.contains(file)).toList()) {
                Files.delete(stray);
            }
        }
    }

    long newId() {
        return ++lastId;
    }

    /** The run, if there is one, is durable. May be repeated after a failure. */
    Optional<Run> write(long id, Filler filler) throws IOException {
        return fill(begin(id), filler);
    }

    /**
     * As {@link #write}, but the new file takes the name of a held run's, which can still be read. So it needs no commit,
     * and must be as good as the old one in every stack that may be on the disk.
     */
    Optional<Run> rewrite(Run old, Filler filler) throws IOException {
        Optional<Run> run = fill(begin(old.id, dir.resolve(old.id + ".tmp")), filler);
        run.ifPresent(_ -> nameless.add(old));
        return run;
    }

    private Optional<Run> fill(RunWriter out, Filler filler) throws IOException {
        try {
            Optional<Run> run = filler.fill(out);
            run.ifPresent(this::add);
            return run;
        } finally {
            end(out);
        }
    }

    /** The parts of {@link #write}: it must be {@link #end}ed, and its run, if it is finished, {@link #add}ed. */
    RunWriter begin(long id) throws IOException {
        return begin(id, Run.path(dir, id));
    }

    private RunWriter begin(long id, Path path) throws IOException {
        ByteBuffer buffer = Optional.ofNullable(spareBuffers.poll()).orElseGet(RunWriter::newBuffer);
        RunWriter out = new RunWriter(dir, id, path, buffer);
        writers.put(out, buffer);
        return out;
    }

    void end(RunWriter out) throws IOException {
        spareBuffers.add(Objects.requireNonNull(writers.remove(out)));
        out.close();
    }

    Runs add(Run run) {
        open.add(run);
        return new Runs(List.of(run));
    }

    Runs hold(Runs runs) {
        holds.addAll(runs.list());
        return runs;
    }

    void release(Runs runs) {
        for (Run run : runs.list()) {
            if (holds.remove(run, 1) == 1) {
                unheld.add(run);
                if (unheld.size() == 1) {
                    freeNext();
                }
            }
        }
    }

    /** Deletes a new run that is not wanted after all. */
    void discard(Run run) {
        release(hold(new Runs(List.of(run))));
    }

    boolean isFreeing() {
        return !unheld.isEmpty();
    }

    /** No other thread runs by now. */
    void close() throws IOException {
        new Runs(List.copyOf(open)).close();
        for (RunWriter staged : writers.keySet()) {
            staged.close();
        }
    }

    private void freeNext() {
        Run run = unheld.peek();
        if (run != null) {
            workers.inBackground(() -> space.unlessFull(() -> free(run)), _ -> {
                open.remove(unheld.remove());
                freeNext();
            });
        }
    }

    private void free(Run run) throws IOException {
        if (nameless.remove(run)) {
            run.close();
            return;
        }
        MergePace pace = new MergePace(1, System.nanoTime());
        try (DeletedFile deleted = run.delete()) {
            deleted.shrink(() -> {
                reporter.checkRunning();
                LockSupport.parkNanos(pace.restNanos(0, System.nanoTime()));
            });
        }
    }
}

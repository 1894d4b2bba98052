package dev.meander.storage;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import dev.meander.geo.Span;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Disk.Stage} in a folder: a run that erases its span, and that no commit lists until a checkpoint takes it.
 * Until then a crash leaves a stray, which the next start deletes.
 */
final class StagedRun implements Disk.Stage {
    private final Span span;
    private final RunFiles files;
    private final Space space;
    private final Reporter reporter;
    private final Workers workers;

    // The store's thread's own, but for one step at a time in the background.
    private long id;
    private @Nullable RunWriter out;
    private @Nullable PackedRow last;
    private @Nullable Run run;
    private boolean busy;
    private boolean discarded;

    StagedRun(Span span, RunFiles files, Space space, Reporter reporter, Workers workers) {
        this.span = span;
        this.files = files;
        this.space = space;
        this.reporter = reporter;
        this.workers = workers;
    }

    @Override
    public void add(Changes rows, Runnable written, Runnable full) {
        step(
                () -> {
                    RunWriter writer = writer();
                    for (PackedRow row : rows.packedRows()) {
                        checkArgument(
                                span.contains(row.key()) && (last == null || last.compareTo(row) < 0),
                                "a staged row is out of order");
                        writer.add(row);
                        last = row;
                    }
                },
                written,
                full);
    }

    @Override
    public void finish(Runnable durable, Runnable full) {
        step(() -> run = writer().finish(0, List.of(span)), durable, full);
    }

    @Override
    public void commitWith(Changes changes) {
        changes.staged.add(this);
    }

    @Override
    public void discard() {
        workers.onStoreThread(() -> {
            discarded = true;
            clearUp();
        });
    }

    /** On the store's thread. It is held until {@link #discard}. */
    Run run() {
        return requireNonNull(run, "the stage is not finished");
    }

    private RunWriter writer() throws IOException {
        if (out == null) {
            out = files.begin(id);
        }
        return out;
    }

    private void step(Space.Attempt attempt, Runnable done, Runnable full) {
        workers.onStoreThread(() -> {
            id = id == 0 ? files.newId() : id;
            busy = true;
            workers.inBackground(() -> space.unlessFull(attempt), hadRoom -> {
                space.measure();
                busy = false;
                if (run != null) {
                    files.hold(files.add(run));
                }
                clearUp();
                reporter.deliver(List.of(hadRoom ? done : full));
            });
        });
    }

    private void clearUp() throws IOException {
        if (out != null && !busy && (discarded || run != null)) {
            files.end(out);
            out = null;
        }
        if (run != null && !busy && discarded) {
            files.release(new Runs(List.of(run)));
            run = null;
        }
    }
}

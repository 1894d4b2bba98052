package dev.meander.transfer;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Some of a {@link Loader}'s names. It fills one batch while a thread of its own saves the one before, retries included,
 * so no row overtakes an earlier one of its id. The loader asks how a batch went only after it has ended.
 */
final class Lane {
    private static final long MAX_PAUSE_MILLIS = 1000;

    private record Queued(Write write, long line) {}

    private record Name(String layer, String id) {}

    private final Loader.Sender sender;
    private final Duration patience;
    private final AtomicLong saved = new AtomicLong();
    private final AtomicLong retried = new AtomicLong();
    private List<Queued> filling = new ArrayList<>();
    private long fillingBytes;
    private int fullRows;

    // Of the batch that was sent last.
    private List<Queued> unsaved = List.of();
    private boolean hasRetried;
    private long tookNanos;
    private @Nullable Throwable failure;

    Lane(Loader.Sender sender, Duration patience, int firstRows) {
        this.sender = sender;
        this.patience = patience;
        this.fullRows = firstRows;
    }

    void add(Row row) {
        filling.add(new Queued(row.write(), row.line()));
        fillingBytes += row.bytes();
    }

    boolean hasRows() {
        return !filling.isEmpty();
    }

    boolean isFull(long bytes) {
        return filling.size() >= fullRows || fillingBytes >= bytes;
    }

    /** The last batch must have ended. {@code ended} runs on another thread. */
    void send(int nextRows, Runnable ended) {
        unsaved = filling;
        filling = new ArrayList<>();
        fillingBytes = 0;
        fullRows = nextRows;
        Thread.startVirtualThread(() -> {
            long sentNanos = System.nanoTime();
            try {
                save();
            } catch (Throwable e) {
                failure = e;
            }
            tookNanos = System.nanoTime() - sentNanos;
            ended.run();
        });
    }

    long saved() {
        return saved.get();
    }

    long retried() {
        return retried.get();
    }

    boolean hasRetried() {
        return hasRetried;
    }

    long tookNanos() {
        return tookNanos;
    }

    /** Why it has given up, or null. */
    @Nullable
    Throwable failure() {
        return failure;
    }

    long firstUnsavedLine() {
        return Stream.concat(unsaved.stream(), filling.stream())
                .mapToLong(Queued::line)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private void save() {
        hasRetried = false;
        boolean inDoubt = false;
        long progressNanos = System.nanoTime();
        for (long pauseMillis = 10; ; pauseMillis = Math.min(MAX_PAUSE_MILLIS, pauseMillis * 2)) {
            // Only an ordinary write outranks one that is in doubt.
            List<Outcome> outcomes = attempt(!inDoubt);
            inDoubt |= outcomes.stream()
                    .map(Outcome::error)
                    .anyMatch(error -> error != null && error.code() == ErrorCode.OUTCOME_UNKNOWN);
            Optional<MeanderException> worst = outcomes.stream()
                    .map(Outcome::error)
                    .filter(Objects::nonNull)
                    .min(Comparator.comparing(error -> Loader.isPassing(error.code())));
            unsaved = worst.isEmpty() ? List.of() : failed(outcomes);
            saved.addAndGet(outcomes.size() - unsaved.size());
            if (unsaved.isEmpty()) {
                return;
            }
            progressNanos = unsaved.size() < outcomes.size() ? System.nanoTime() : progressNanos;
            MeanderException error = worst.orElseThrow();
            if (!Loader.isPassing(error.code()) || System.nanoTime() - progressNanos > patience.toNanos()) {
                throw error;
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(pauseMillis));
            retried.addAndGet(unsaved.size());
            hasRetried = true;
        }
    }

    private List<Outcome> attempt(boolean packed) {
        try {
            return sender.send(Lists.transform(unsaved, Queued::write), packed).join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof MeanderException error) {
                return Collections.nCopies(unsaved.size(), new Outcome(0, false, error));
            }
            throw e;
        }
    }

    /** The rows that have failed, but for those that a later one has replaced. */
    private List<Queued> failed(List<Outcome> outcomes) {
        Set<Name> replaced = new HashSet<>();
        List<Queued> failed = new ArrayList<>();
        for (int i = outcomes.size() - 1; i >= 0; i--) {
            Queued row = unsaved.get(i);
            Name name = new Name(row.write.layer(), row.write.id());
            if (outcomes.get(i).saved()) {
                replaced.add(name);
            } else if (!replaced.contains(name)) {
                failed.add(row);
            }
        }
        return List.copyOf(failed.reversed());
    }
}

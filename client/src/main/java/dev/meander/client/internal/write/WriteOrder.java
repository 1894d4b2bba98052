package dev.meander.client.internal.write;

import static java.util.Objects.requireNonNull;

import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.internal.call.Errors;
import dev.meander.client.internal.call.Usage;
import dev.meander.client.internal.routing.Stamps;
import dev.meander.protocol.ItemName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Holds every write that has no outcome yet, and releases those of one name one at a time, in order.
 *
 * <p>Invariant: no keyed write passes an earlier one of its name and batch whose key has no recorded outcome. A repeat of the batch would
 * apply the earlier one, and only replay the later.
 */
final class WriteOrder {

    /** The writes that wait behind the released one of their name. */
    private static final class Line {
        final ArrayDeque<PendingWrite> waiting = new ArrayDeque<>(2);
        final LineLimit limit = new LineLimit();
    }

    private static final Line NOBODY = new Line();

    /** The errors that every repeat under the same key gets too. */
    private static final Set<ErrorCode> RECORDED = Set.of(ErrorCode.CONFLICT, ErrorCode.NOT_FOUND, ErrorCode.TOO_LARGE);

    private final Map<ItemName, Line> lines = new HashMap<>();
    private final Consumer<PendingWrite> release;
    private final Usage usage;
    private final Stamps stamps;
    private final LongSupplier nanos;

    /** Its part of {@link #usage}. */
    private int heldWrites;

    private long heldBytes;

    WriteOrder(Usage usage, Stamps stamps, LongSupplier nanos, Consumer<PendingWrite> release) {
        this.nanos = nanos;
        this.usage = usage;
        this.stamps = stamps;
        this.release = release;
    }

    /** Whether writes of this name come faster than it takes them, and enough are waiting. */
    boolean isSwamped(ItemName name) {
        Line line = lines.getOrDefault(name, NOBODY);
        return !line.limit.admits(line.waiting.size());
    }

    /** False, with nothing done, if the client has too many writes already. */
    boolean addAll(List<WriteSpec> writes, PendingWrite.Caller caller, long deadlineNanos, int maxWrites) {
        if (usage.writes.addAndGet(writes.size()) > maxWrites || usage.writeBytes.get() >= Usage.MAX_WRITE_BYTES) {
            usage.writes.addAndGet(-writes.size());
            return false;
        }
        heldWrites += writes.size();
        long bytes = 0;
        long now = nanos.getAsLong();
        for (int i = 0; i < writes.size(); i++) {
            PendingWrite pending = new PendingWrite(writes.get(i), caller, i, now, deadlineNanos);
            bytes += pending.bytes();
            add(pending);
        }
        heldBytes += bytes;
        usage.writeBytes.addAndGet(bytes);
        return true;
    }

    void abandon() {
        if (!lines.isEmpty()) {
            stamps.doubtAll();
        }
        giveBack(heldWrites, heldBytes);
        lines.clear();
    }

    private void giveBack(int writes, long bytes) {
        heldWrites -= writes;
        heldBytes -= bytes;
        usage.writes.addAndGet(-writes);
        usage.writeBytes.addAndGet(-bytes);
    }

    boolean isEmpty() {
        return lines.isEmpty();
    }

    private void add(PendingWrite pending) {
        Line line = lines.putIfAbsent(pending.write.name, NOBODY);
        if (line == null) {
            release.accept(pending);
            return;
        }
        if (line == NOBODY) {
            line = new Line();
            lines.put(pending.write.name, line);
        }
        if (!line.waiting.isEmpty() && pending.supersedes(line.waiting.getLast())) {
            pending.absorb(line.waiting.removeLast());
        }
        line.waiting.add(pending);
    }

    /** The write that this released one's outcome will release, if any. */
    @Nullable
    PendingWrite behind(PendingWrite pending) {
        return lines.getOrDefault(pending.write.name, NOBODY).waiting.peek();
    }

    /** Reports the outcome of a released write, unless it has one, and releases the next of its name. */
    void finish(PendingWrite pending, Outcome outcome) {
        if (pending.done) {
            return;
        }
        // A replay leaves no receipt of its stamp, and so stops no earlier write.
        if (pending.stamp != 0 && !pending.shed && !outcome.replayed()) {
            tellStamps(pending, outcome.error());
        }
        end(pending);
        Line line = pending.shed ? null : lines.remove(pending.write.name);
        List<PendingWrite> stopped = line == null ? List.of() : stopFollowers(line, pending, outcome);
        List<PendingWrite> late = line == null || line.waiting.isEmpty() ? List.of() : advance(line, pending, outcome);
        pending.report(outcome);
        for (PendingWrite each : stopped) {
            each.report(stoppedBy(requireNonNull(outcome.error())));
        }
        for (PendingWrite each : late) {
            each.report(isInDoubt(outcome) ? heldUp(each.write.name) : swamped(each.write.name));
        }
    }

    /** Gives the keyed writes of its batch that may not go on after this outcome, which have ended. */
    @SuppressWarnings("ReferenceEquality") // the very same call
    private List<PendingWrite> stopFollowers(Line line, PendingWrite ended, Outcome outcome) {
        MeanderException error = outcome.error();
        if (error == null || RECORDED.contains(error.code()) || !ended.caller.isBulk() || !hasKey(ended)) {
            return List.of();
        }
        Predicate<PendingWrite> follows = each -> each.caller == ended.caller && hasKey(each);
        List<PendingWrite> stopped = line.waiting.stream().filter(follows).toList();
        if (!stopped.isEmpty()) {
            line.waiting.removeIf(follows);
            stopped.forEach(this::end);
        }
        return stopped;
    }

    private static boolean hasKey(PendingWrite pending) {
        return !pending.write.extras.key().isEmpty();
    }

    /** With the earlier write's code, which tells whether a repeat can help. */
    private static Outcome stoppedBy(MeanderException earlier) {
        ErrorCode code = earlier.code() == ErrorCode.OUTCOME_UNKNOWN ? ErrorCode.UNAVAILABLE : earlier.code();
        String reason = "not sent, since a keyed write of its item before it in the batch has failed: ";
        return new Outcome(0, false, Errors.onLoop(code, reason + earlier.getMessage()));
    }

    private void end(PendingWrite pending) {
        pending.done = true;
        long bytes = pending.bytes();
        for (PendingWrite earlier : pending.superseded) {
            bytes += earlier.bytes();
        }
        giveBack(1 + pending.superseded.size(), bytes);
    }

    /** Releases the first write that has the time to be answered. Gives those before it, which have ended. */
    private List<PendingWrite> advance(Line line, PendingWrite ended, Outcome outcome) {
        long now = nanos.getAsLong();
        MeanderException error = outcome.error();
        List<PendingWrite> late = new ArrayList<>(0);
        // An outage says nothing of the item's pace.
        if (ended.stamp != 0 && (error == null || error.code() != ErrorCode.UNAVAILABLE)) {
            line.limit.moved(line.waiting.size(), line.waiting.getLast().deadlineNanos - now, now);
            while (!line.waiting.isEmpty() && line.limit.sheds(line.waiting.element().ownDeadlineNanos - now)) {
                late.add(line.waiting.remove());
            }
            late.forEach(this::end);
            if (!late.isEmpty() && !isInDoubt(outcome)) {
                line.limit.overflow();
            }
        }
        if (!line.waiting.isEmpty()) {
            lines.put(ended.write.name, line);
            line.limit.released(now);
            release.accept(line.waiting.remove());
        }
        return late;
    }

    private static boolean isInDoubt(Outcome outcome) {
        MeanderException error = outcome.error();
        return error != null && error.code() == ErrorCode.OUTCOME_UNKNOWN;
    }

    private static Outcome heldUp(ItemName name) {
        String reason = "its time ran out behind an earlier write of " + name + ", which had no answer";
        return new Outcome(0, false, Errors.onLoop(ErrorCode.UNAVAILABLE, reason));
    }

    static Outcome swamped(ItemName name) {
        String reason = "this client's writes of " + name + " come faster than one item takes them";
        return new Outcome(0, false, Errors.onLoop(ErrorCode.OVERLOADED, reason));
    }

    private void tellStamps(PendingWrite pending, @Nullable MeanderException error) {
        ErrorCode code = error == null ? null : error.code();
        if (code == ErrorCode.OUTCOME_UNKNOWN) {
            stamps.doubted(pending.write.name, pending.client, pending.stamp);
        } else if (code == null) {
            stamps.saved(pending.write.name);
        }
    }

    /** Gives up: the write is refused for this reason, unless an attempt may yet take effect. */
    void fail(PendingWrite pending, ErrorCode code, String reason) {
        MeanderException error = pending.inDoubt
                ? Errors.onLoop(
                        ErrorCode.OUTCOME_UNKNOWN,
                        "the write of " + pending.write.name + " may or may not happen: " + reason)
                : Errors.onLoop(code, reason);
        finish(pending, new Outcome(0, false, error));
    }
}

package dev.meander.server.home.write;

import static dev.meander.server.base.Counters.Event.WRITES;
import static dev.meander.server.base.Counters.Event.WRITES_REFUSED;
import static java.util.Objects.requireNonNullElse;

import dev.meander.protocol.Link;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Caller;
import dev.meander.server.base.Services;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.RangeHint;
import dev.meander.wire.WriteReply;
import dev.meander.wire.WriteResult;
import dev.meander.wire.WritesSaved;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the results of each request into its reply. Unrelated writes share a request, so those that are saved are also
 * reported ahead of the reply if that has to wait for others. And no reply waits until its client would doubt all its writes.
 */
final class WriteReplies {
    /** A shorter wait than this is not worth a timer. */
    private static final long MIN_PATIENCE_NANOS = 1_000_000;

    private static final long MAX_PATIENCE_NANOS = 50_000_000;

    /** For a tick, and the way to the client and back. */
    private static final long MARGIN_NANOS = 300_000_000;

    private static final WriteResult UNFINISHED = WriteResult.newBuilder()
            .setFailure(Wire.failure(Failure.Code.IN_DOUBT, "its home has yet to finish it"))
            .build();

    /** Beside these, a reply has room for the most writes that a request may have, each with a small result. */
    private static final int MAX_RESULT_BYTES = Link.MAX_MESSAGE_BYTES / 2;

    /** The client repeats it, and gets its result from the receipt. */
    private static final WriteResult NO_ROOM = WriteResult.newBuilder()
            .setFailure(Wire.failure(Failure.Code.IN_DOUBT, "the reply had no room for its result"))
            .build();

    private final Services services;
    private final Executor beforeFlush;

    /** The ends of a list of those that are unanswered. */
    private @Nullable Outcomes oldest;

    private @Nullable Outcomes newest;

    private final ArrayDeque<Outcomes> withNews = new ArrayDeque<>();

    WriteReplies(Services services, Executor beforeFlush) {
        this.beforeFlush = beforeFlush;
        this.services = services;
    }

    /** Nothing is reported ahead if the tag is 0. {@code ended} runs once each write has its result. */
    Outcomes begin(int writes, long tag, Caller caller, Runnable ended) {
        Outcomes outcomes = new Outcomes(writes, tag, caller, ended);
        outcomes.older = newest;
        if (newest == null) {
            oldest = outcomes;
        } else {
            newest.newer = outcomes;
        }
        newest = outcomes;
        return outcomes;
    }

    /** A little less than a client waits for a reply. */
    long dueNanos() {
        return services.map().failover().stallNanos() - MARGIN_NANOS;
    }

    /** Answers the requests that are due, so that only their unfinished writes are in doubt. */
    void tick(long nowNanos) {
        for (Outcomes next = oldest; next != null && nowNanos - next.caller.arrivedNanos() >= dueNanos(); ) {
            Outcomes due = next;
            next = due.newer;
            if (due.missing < due.results.length) {
                due.answer();
            }
        }
    }

    private void unlink(Outcomes outcomes) {
        if (outcomes.older == null) {
            oldest = outcomes.newer;
        } else {
            outcomes.older.newer = outcomes.newer;
        }
        if (outcomes.newer == null) {
            newest = outcomes.older;
        } else {
            outcomes.newer.older = outcomes.older;
        }
        outcomes.older = null;
        outcomes.newer = null;
    }

    private void reportSaved() {
        while (!withNews.isEmpty()) {
            withNews.remove().reportSaved();
        }
    }

    /** The reply leaves once each result is set, and {@link #countDown} has been called. */
    final class Outcomes {
        private final WriteResult[] results;
        private final long tag;
        private final Caller caller;
        private final Runnable ended;
        private @Nullable BitSet unreported;
        private @Nullable Set<RangeHint> hinted;
        private int missing;
        private int resultBytes;
        private boolean answered;
        private @Nullable Outcomes older;
        private @Nullable Outcomes newer;

        private Outcomes(int count, long tag, Caller caller, Runnable ended) {
            this.results = new WriteResult[count];
            this.tag = tag;
            this.caller = caller;
            this.ended = ended;
            this.missing = count + 1;
        }

        void set(int position, WriteResult result) {
            services.counters().count(result.hasFailure() ? WRITES_REFUSED : WRITES);
            results[position] = fit(mayLackHint(result.getFailure()) ? withoutRepeatedHint(result) : result);
            countDown();
            if (missing > 0 && tag != 0 && !results[position].hasFailure() && !answered) {
                reportSoon(position);
            }
        }

        /** A conflict may name many zones, and an add gives its item's fields. */
        private WriteResult fit(WriteResult result) {
            int size = result.getSerializedSize();
            if (resultBytes + size > MAX_RESULT_BYTES && size > NO_ROOM.getSerializedSize()) {
                return NO_ROOM;
            }
            resultBytes += size;
            return result;
        }

        void countDown() {
            if (--missing == 0) {
                ended.run();
                answer();
            }
        }

        private void answer() {
            unreported = null;
            if (!answered) {
                answered = true;
                unlink(this);
                WriteReply.Builder reply = WriteReply.newBuilder();
                for (WriteResult result : results) {
                    reply.addResults(requireNonNullElse(result, UNFINISHED));
                }
                caller.accept(Message.newBuilder().setWriteReply(reply));
            }
        }

        private void reportSoon(int position) {
            if (unreported == null) {
                unreported = new BitSet();
                withNews.add(this);
                if (withNews.size() == 1) {
                    // A saved write waits for an eighth of the time that it has taken, so that reports share packets.
                    long patienceNanos = (services.loop().nanos() - caller.arrivedNanos()) / 8;
                    if (patienceNanos < MIN_PATIENCE_NANOS) {
                        beforeFlush.execute(WriteReplies.this::reportSaved);
                    } else {
                        services.loop()
                                .schedule(Math.min(patienceNanos, MAX_PATIENCE_NANOS), WriteReplies.this::reportSaved);
                    }
                }
            }
            unreported.set(position);
        }

        private void reportSaved() {
            if (unreported != null) {
                WritesSaved.Builder saved = WritesSaved.newBuilder().setTag(tag);
                unreported.stream()
                        .forEach(position -> saved.addPositions(position).addResults(results[position]));
                unreported = null;
                caller.sendEarly(Message.newBuilder().setWritesSaved(saved));
            }
        }

        /** Without its hint, a client takes "unavailable" for the word of the home's leader, which is final. */
        private static boolean mayLackHint(Failure failure) {
            return failure.getHintsCount() > 0 && failure.getCode() != Failure.Code.UNAVAILABLE;
        }

        /** A hint is larger than most writes, and one copy in a reply is enough. */
        private WriteResult withoutRepeatedHint(WriteResult result) {
            hinted = hinted == null ? new HashSet<>() : hinted;
            return hinted.addAll(result.getFailure().getHintsList())
                    ? result
                    : result.toBuilder()
                            .setFailure(result.getFailure().toBuilder().clearHints())
                            .build();
        }
    }
}

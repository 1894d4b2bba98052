package dev.meander.server.home.write;

import static dev.meander.server.base.Counters.Event.WRITES;
import static dev.meander.server.base.Counters.Event.WRITES_REFUSED;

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
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the results of each request into its reply. Unrelated writes share a request, so those that are saved are also
 * reported ahead of the reply if that has to wait for others.
 */
final class WriteReplies {
    private static final long MIN_PATIENCE_NANOS = 1_000_000;
    private static final long MAX_PATIENCE_NANOS = 50_000_000;

    private final Services services;
    private final ArrayDeque<Outcomes> withNews = new ArrayDeque<>();

    WriteReplies(Services services) {
        this.services = services;
    }

    /** Nothing is reported ahead if the tag is 0. {@code ended} runs just before the reply leaves. */
    Outcomes begin(int writes, long tag, Caller caller, Runnable ended) {
        return new Outcomes(writes, tag, caller, ended);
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

        private Outcomes(int count, long tag, Caller caller, Runnable ended) {
            this.results = new WriteResult[count];
            this.tag = tag;
            this.caller = caller;
            this.ended = ended;
            this.missing = count + 1;
        }

        void set(int position, WriteResult result) {
            services.counters().count(result.hasFailure() ? WRITES_REFUSED : WRITES);
            results[position] = mayLackHint(result.getFailure()) ? withoutRepeatedHint(result) : result;
            countDown();
            if (missing > 0 && tag != 0 && !result.hasFailure()) {
                reportSoon(position);
            }
        }

        void countDown() {
            if (--missing == 0) {
                unreported = null;
                ended.run();
                caller.accept(Message.newBuilder()
                        .setWriteReply(WriteReply.newBuilder().addAllResults(List.of(results))));
            }
        }

        private void reportSoon(int position) {
            if (unreported == null) {
                unreported = new BitSet();
                withNews.add(this);
                if (withNews.size() == 1) {
                    // A saved write waits for half as long as it has taken. Most requests end by then, and the reports
                    // of the rest share packets.
                    long tookNanos = services.loop().nanos() - caller.arrivedNanos();
                    long patienceNanos = Math.clamp(tookNanos / 2, MIN_PATIENCE_NANOS, MAX_PATIENCE_NANOS);
                    services.loop().schedule(patienceNanos, WriteReplies.this::reportSaved);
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

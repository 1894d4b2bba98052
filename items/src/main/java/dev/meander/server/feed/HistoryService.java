package dev.meander.server.feed;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Caller;
import dev.meander.server.base.Counters;
import dev.meander.server.base.Services;
import dev.meander.server.range.Replicas;
import dev.meander.server.range.core.Leadership;
import dev.meander.server.range.core.Replica;
import dev.meander.server.range.history.Lineage;
import dev.meander.server.reconfig.Barriers;
import dev.meander.wire.Command;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.Failure;
import dev.meander.wire.HistoryMark;
import dev.meander.wire.HistoryReply;
import dev.meander.wire.HistoryRequest;
import dev.meander.wire.Message;
import dev.meander.wire.Report;
import dev.meander.wire.StepRequest;
import dev.meander.wire.WireSpan;
import java.util.ArrayDeque;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers requests for the history. On the loop. */
public final class HistoryService {
    /** Each holds a page in memory. Others wait their turn. */
    private static final int MAX_SCANS = 8;

    private static final int MAX_READS = 2048;

    /** Of the requests of all those. */
    private static final int MAX_REQUEST_BYTES = 16 << 20;

    /** For how long a read waits for its ranges to close the time that it asks for. */
    private static final long PATIENCE_NANOS = 200_000_000;

    private static final long RETRY_NANOS = 500_000;

    /** Attempts are so far apart, but for a burst. Many feeds then get larger pages, and leave the loop to the writes. */
    private static final long TURN_NANOS = 200_000;

    private static final int BURST_TURNS = 32;

    private static final Command MILESTONE = Command.newBuilder()
            .setSteps(StepRequest.getDefaultInstance())
            .setHistory(HistoryMark.newBuilder().setMilestone(true))
            .build();

    private final Services services;
    private final Replicas replicas;
    private final Waiters waiters;
    private final Backfill backfill;
    private final Timelines timelines;
    private final ArrayDeque<Read> queued = new ArrayDeque<>();
    private long nextTurnNanos;
    private int scans;
    private int reads;
    private long requestBytes;

    /** @param control calls the control range */
    public HistoryService(Services services, Replicas replicas, BiConsumer<ControlRequest, Consumer<Message>> control) {
        this.timelines = new Timelines(services, control);
        this.services = services;
        this.replicas = replicas;
        this.backfill = new Backfill(services, replicas);
        this.waiters = new Waiters(services.loop(), replicas);
    }

    public void handle(HistoryRequest request, Caller reply) {
        if (!isWellFormed(request)) {
            reply.accept(Wire.failed(Failure.Code.INVALID, "the request for the history is malformed"));
        } else if (request.getWaitMs() != 0) {
            waiters.add(request, reply);
        } else if (reads >= MAX_READS || requestBytes > MAX_REQUEST_BYTES) {
            reply.accept(Wire.failed(Failure.Code.OVERLOADED, "too many feeds are reading from this server"));
        } else {
            reads++;
            requestBytes += request.getSerializedSize();
            new Read(request, reply).awaitTurn();
        }
    }

    public void tick(long nowNanos) {
        waiters.tick(nowNanos);
        backfill.tick(nowNanos);
        services.counters().history = replicas.history.use(waiters.size());
    }

    /** Says what drains must wait for. */
    public void describe(Report.Builder report) {
        report.addAllHistorySources(backfill.sources()).setHasHistory(replicas.history.bytes() > 0);
    }

    /** Spans must be in order and apart, so that a request meets each replica about once. */
    private static boolean isWellFormed(HistoryRequest request) {
        Key last = Key.FIRST;
        for (WireSpan wire : request.getSpansList()) {
            Span span = Wire.span(wire);
            if (span.isEmpty()
                    || span.start().isBefore(last)
                    || (span.start().hash() | span.end().hash()) < 0) {
                return false;
            }
            last = span.end();
        }
        return !Span.GROUND.end().isBefore(last)
                && request.getAfter() >= 0
                && request.getAfter() < request.getUntil()
                && request.getLimit() > 0;
    }

    private final class Read {
        private final HistoryRequest request;
        private final Caller caller;

        /** The range that has logged the milestone which the request asks for. */
        private @Nullable Replica logger;

        Read(HistoryRequest request, Caller caller) {
            this.request = request;
            this.caller = caller;
        }

        void awaitTurn() {
            long now = services.loop().nanos();
            nextTurnNanos = Math.max(nextTurnNanos, now - BURST_TURNS * TURN_NANOS) + TURN_NANOS;
            if (nextTurnNanos <= now) {
                attempt();
            } else {
                services.loop().schedule(nextTurnNanos - now, this::attempt);
            }
        }

        void attempt() {
            if (scans >= MAX_SCANS) {
                queued.add(this);
                return;
            }
            if (!caller.link().writable()) {
                end(Wire.linkFull());
                return;
            }
            Extent extent = new Extent(services, replicas, request, caller.arrivedNanos());
            if (extent.isUndone()) {
                endAsUndone();
                return;
            }
            long waited = services.loop().nanos() - caller.arrivedNanos();
            if (extent.isEarly() && waited < PATIENCE_NANOS) {
                long ahead =
                        request.getAtLeast() - services.calls().causalClock().now();
                services.loop()
                        .schedule(
                                Math.clamp(Math.max(ahead, waited / 8), RETRY_NANOS, PATIENCE_NANOS / 8),
                                this::awaitTurn);
                return;
            }
            Replica range = extent.answering();
            if (request.getAddMilestone() && range != null && !range.equals(logger) && !isMarked(range)) {
                addMilestone(range);
                return;
            }
            Lineage lineage = timelines.known();
            if (!lineage.has(request.getTimeline()) || !lineage.covers(extent.reached)) {
                timelines.fetch(extent.reached, this::fetched);
                return;
            }
            extent.reply.setTimeline(lineage.last().getId());
            scans++;
            Runnable done = () -> {
                scanned();
                services.counters().count(Counters.Event.HISTORY_READS);
                services.counters()
                        .add(
                                Counters.Event.HISTORY_BYTES_SENT,
                                extent.reply.getRecords().size());
                end(services.clusterTime().tell(Message.newBuilder()).setHistoryReply(extent.reply));
            };
            // The coverage now leaves out the block that was lost.
            Runnable lost = () -> {
                scanned();
                attempt();
            };
            new HistoryScan(services.loop(), replicas.history, request, extent.keys, extent.reply, done, lost).resume();
        }

        /** It may use the disks' reserve, so that full disks stop no feed. */
        private void addMilestone(Replica range) {
            Leadership leader = range.leadership().orElseThrow();
            Failure obstacle = leader.obstacleBesideRoom();
            Consumer<@Nullable Object> logged = _ -> services.loop().execute(() -> {
                logger = range;
                attempt();
            });
            Runnable lost = () -> end(Wire.failed(Failure.Code.UNAVAILABLE, "the range cannot log a milestone now"));
            if (obstacle != null || !leader.propose(MILESTONE, logged, lost)) {
                lost.run();
            }
        }

        /** No write is under way in a barrier, so the timeline that begins with it stands for all changes, and needs no milestone. */
        private static boolean isMarked(Replica range) {
            return Barriers.markOf(range.descriptor()) != 0;
        }

        private void fetched(boolean answered) {
            if (!answered) {
                end(Wire.failed(
                        Failure.Code.UNAVAILABLE, "the control range cannot say whether disks have been restored"));
            } else if (timelines.known().has(request.getTimeline())) {
                awaitTurn();
            } else {
                endAsUndone();
            }
        }

        private void endAsUndone() {
            end(Message.newBuilder().setHistoryReply(HistoryReply.newBuilder().setUndone(true)));
        }

        private void scanned() {
            scans--;
            if (!queued.isEmpty()) {
                services.loop().executeLast(() -> {
                    while (scans < MAX_SCANS && !queued.isEmpty()) {
                        queued.remove().attempt();
                    }
                });
            }
        }

        private void end(Message.Builder reply) {
            reads--;
            requestBytes -= request.getSerializedSize();
            caller.accept(reply);
        }
    }
}

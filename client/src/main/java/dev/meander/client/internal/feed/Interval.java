package dev.meander.client.internal.feed;

import com.google.common.math.IntMath;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.meander.client.ClientOptions;
import dev.meander.client.MeanderException;
import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.routing.Peer;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.HistoryRecord;
import dev.meander.wire.FeedPosition;
import dev.meander.wire.HistoryReply;
import dev.meander.wire.HistoryRequest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The records of some ground from one time to another, as the replies of one round give them. */
final class Interval {
    /** Of all replies together. */
    private static final int MAX_BYTES = 32 << 20;

    /** In order, once it is finished. */
    final List<HistoryRecord> records = new ArrayList<>();

    /** The servers at which to wait for news, and of which keys. */
    final Map<Peer, SpanSet> leaders = new LinkedHashMap<>();

    long through;

    /** No change that was acknowledged before the round is later. */
    long newest;

    long epoch;

    /** Whether some server had more than a page. */
    boolean full;

    /** The latest of its ground, or 0 if the cluster's version has none. */
    long milestone;

    private boolean keepsBreaks;
    private boolean ofAllGround;
    private boolean wasSilent = true;
    private long lastRecord;
    private final Scope scope;
    private final HistoryRequest question;
    private final FeedPosition.Builder position;

    /** @param position the call fails if a recovery or a restore has ended it. Otherwise its timeline is kept up to date. */
    Interval(Scope scope, HistoryRequest question, FeedPosition.Builder position) {
        this.scope = scope;
        this.question = question;
        this.position = position;
        this.through = question.getUntil();
    }

    /** For a reader of several cursors, of which a break ends only some. */
    @CanIgnoreReturnValue
    Interval keepingBreaks() {
        keepsBreaks = true;
        return this;
    }

    /** For a round of all the position's ground, where some range must have had its last record. That is then kept up to date. */
    @CanIgnoreReturnValue
    Interval ofAllGround() {
        ofAllGround = true;
        return this;
    }

    private static MeanderException undone() {
        return FeedCursor.undone("the cluster has been restored or recovered since");
    }

    static MeanderException gap() {
        return FeedCursor.expired(
                "the history has a gap since, as from a recovery, or a time in which no feed read it");
    }

    /** Nobody waits for a backlog by the millisecond, so its pages are larger than a search's. */
    static int pageBytes(ClientOptions options) {
        return IntMath.saturatedMultiply(options.pageBytes(), 4);
    }

    /** For one of so many servers. It has no spans yet. */
    HistoryRequest.Builder request(int servers) {
        int share = (int) Math.min(MAX_BYTES, scope.options.maxAnswerBytes() / 4) / servers;
        return question.toBuilder()
                .setTimeline(position.getTimeline())
                .setDropTimes(true)
                .setLastRecord(ofAllGround ? position.getLastRecord() : 0)
                .setUntil(through)
                .setAtLeast(Math.min(through, question.getAtLeast()))
                .setPageBytes(Math.min(pageBytes(scope.options), share));
    }

    /** May fail the call. */
    void add(HistoryReply reply) {
        if (reply.getUndone()) {
            scope.fail(undone());
        } else if (reply.getEpoch() > position.getEpoch()) {
            scope.fail(FeedCursor.undone("a range has been recovered since"));
        }
        position.setTimeline(Math.max(position.getTimeline(), reply.getTimeline()));
        through = Math.min(through, reply.getThrough());
        newest = Math.max(newest, reply.getNewest());
        epoch = Math.max(epoch, reply.getEpoch());
        full |= reply.getFull();
        milestone = Math.max(milestone, reply.getMilestone());
        wasSilent &= reply.getWasSilent();
        lastRecord = Math.max(lastRecord, reply.getLastRecord());
        scope.hold(reply.getRecords().size());
        records.addAll(HistoryRecord.listOf(reply.getRecords().toByteArray()));
    }

    /** Where a milestone goes: to a range that has just taken a write, or else to the first of this ground. */
    long cellForMilestone(List<Span> ground) {
        return (records.isEmpty()
                        ? ground.get(0).start()
                        : records.get(records.size() - 1).key())
                .cell();
    }

    /** It then ends where it began. */
    void discard() {
        records.clear();
        through = question.getAfter();
        full = false;
    }

    /** Once the replies cover the ground. */
    void finish(Consumer<Interval> done) {
        records.removeIf(record -> record.time() > through);
        records.sort(HistoryRecord.ORDER);
        if (wasSilent) {
            scope.fail(undone());
        } else if (!keepsBreaks && records.stream().anyMatch(record -> record.kind() == HistoryRecord.Kind.BREAK)) {
            scope.fail(gap());
        } else {
            position.setLastRecord(Math.max(position.getLastRecord(), ofAllGround ? lastRecord : 0));
            done.accept(this);
        }
    }
}

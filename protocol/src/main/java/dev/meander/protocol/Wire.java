package dev.meander.protocol;

import com.google.common.collect.Iterables;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.wire.Failure;
import dev.meander.wire.Members;
import dev.meander.wire.Message;
import dev.meander.wire.Place;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.StepRequest;
import dev.meander.wire.WireKey;
import dev.meander.wire.WireSpan;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.LongPredicate;

/** Conversions between messages and the types that code works with. */
public final class Wire {
    /** The {@code Failure.cause} of a request that came after its {@code latest_clock}. */
    public static final String LATE = "late";

    /** The cause of a {@code NOT_SENT} whose address has led to a server of another cluster. */
    public static final String OTHER_CLUSTER = "other_cluster";

    /** That of a read which found its link full of other answers. It passes as the client reads those. */
    public static final String LINK_FULL = "link_full";

    /** The cause of a refusal of a gateway's write or drop: a later one of another caller has been saved while it waited. */
    public static final String OVERTAKEN = "overtaken";

    /** The cause of the conflict of a write's {@code inside} or {@code outside}. */
    public static final String ZONES = "zones";

    /** The cause of an {@code IN_DOUBT} that no retry will settle: a recovery may have lost the receipt of the write's key. */
    public static final String KEY_IN_DOUBT = "key_in_doubt";

    /** The cause of a refusal by a range whose replicas do not hear each other in time, or cannot save. */
    public static final String NO_MAJORITY = "no_majority";

    /** The cause of a write's return, once its request's patience has run out. */
    public static final String GROUND_SILENT = "ground_silent";

    /** That of a whole request which a server has had no time for. */
    public static final String SERVER_BUSY = "server_busy";

    /** That of a whole request whose {@code timeout_ms} passed before its turn. */
    public static final String PAST_DEADLINE = "past_deadline";

    /** That of a request whose grant has used what it is allowed. No other server would take it. */
    public static final String GRANT_LIMIT = "grant_limit";

    private Wire() {}

    public static Key key(WireKey key) {
        return new Key(key.getCell(), key.getHash());
    }

    public static WireKey of(Key key) {
        return WireKey.newBuilder().setCell(key.cell()).setHash(key.hash()).build();
    }

    public static Span span(WireSpan span) {
        return new Span(
                new Key(span.getStartCell(), span.getStartHash()), new Key(span.getEndCell(), span.getEndHash()));
    }

    public static Span span(RangeDescriptor range) {
        return span(range.getSpan());
    }

    /** The span that holds only this place's key. */
    public static Span keySpan(Place place) {
        Key key = ItemName.of(place.getName()).groundKey(place.getCell());
        return new Span(key, keyAfter(key));
    }

    public static Key keyAfter(Key key) {
        return key.hash() == Long.MAX_VALUE ? new Key(key.cell() + 1, 0) : new Key(key.cell(), key.hash() + 1);
    }

    public static WireSpan of(Span span) {
        return WireSpan.newBuilder()
                .setStartCell(span.start().cell())
                .setStartHash(span.start().hash())
                .setEndCell(span.end().cell())
                .setEndHash(span.end().hash())
                .build();
    }

    /** Every replica id of a group: voters first, learners last. */
    public static Set<Long> replicas(Members members) {
        Set<Long> all = new LinkedHashSet<>(members.getVotersList());
        all.addAll(members.getOldVotersList());
        all.addAll(members.getLearnersList());
        return all;
    }

    /** For how long the range now keeps notes and receipts. */
    public static int retentionMs(RangeDescriptor range) {
        return range.getLoweredRetentionMs() == 0 ? range.getRetentionMs() : range.getLoweredRetentionMs();
    }

    /** The descriptor goes on showing the highest that it has had, since a client's map may be that old. */
    public static RangeDescriptor.Builder withRetention(RangeDescriptor range, int millis) {
        return range.toBuilder()
                .setRetentionMs(Math.max(range.getRetentionMs(), millis))
                .setLoweredRetentionMs(millis < range.getRetentionMs() ? millis : 0);
    }

    public static boolean isMember(RangeDescriptor range, long replica) {
        Members members = range.getMembers();
        return members.getVotersList().contains(replica)
                || members.getOldVotersList().contains(replica)
                || members.getLearnersList().contains(replica);
    }

    /** The range's replica on this node, or 0. */
    public static long replicaOn(RangeDescriptor range, long node) {
        Members members = range.getMembers();
        for (long replica :
                Iterables.concat(members.getVotersList(), members.getOldVotersList(), members.getLearnersList())) {
            if (Ids.nodeOf(replica) == node) {
                return replica;
            }
        }
        return 0;
    }

    /** The reply's failure. A link that was closed for its credentials makes it {@code UNAUTHORIZED}. */
    public static Failure failureOf(Message reply) {
        Failure failure = reply.getFailure();
        return reply.getCall() == 0 && failure.getMessage().contains(": unauthorized: ")
                ? failure.toBuilder().setCode(Failure.Code.UNAUTHORIZED).build()
                : failure;
    }

    public static Failure failure(Failure.Code code, String message) {
        return Failure.newBuilder().setCode(code).setMessage(message).build();
    }

    /** {@code cause} is a constant, by which metrics count it. */
    public static Failure failure(Failure.Code code, String cause, String message) {
        return failure(code, message).toBuilder().setCause(cause).build();
    }

    public static Message.Builder linkFull() {
        return Message.newBuilder()
                .setFailure(failure(Failure.Code.OVERLOADED, LINK_FULL, "the client is not reading its answers"));
    }

    public static Message.Builder failed(Failure.Code code, String message) {
        return Message.newBuilder().setFailure(failure(code, message));
    }

    /** Whether the test holds for the request's sender, or for any server whose steps that passes on. */
    public static boolean anySender(StepRequest request, LongPredicate test) {
        boolean found = test.test(request.getSender());
        for (int i = 0; i < request.getCombinedSendersCount(); i++) {
            found |= test.test(request.getCombinedSenders(i));
        }
        return found;
    }

    /** Whether it is a history from that disk, and not from another at its address. A reply that names none is believed. */
    public static boolean isHistoryFrom(long node, Message reply) {
        long answering = reply.getHistoryReply().getNode();
        return reply.hasHistoryReply() && (answering == 0 || answering == node);
    }
}

package dev.meander.protocol;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import dev.meander.wire.Message;
import dev.meander.wire.Ping;
import dev.meander.wire.QueryRequest;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A ping, or a <em>plain search</em>: the first request of a search, which its client expects one server to answer whole. The frame is
 * the kind (1 byte), the timeout (4), the call (8), the cluster (8), the grant and the request id, each after its length (1), and any query.
 *
 * @param query null for a ping
 * @param understood false if the query has fields of a later release
 */
public record FlatRequest(
        long call,
        long cluster,
        int timeoutMs,
        Origin origin,
        @Nullable QueryRequest query,
        boolean understood) implements Flat {
    /** The window of notes that a client asks for when it expects no other reply. */
    public static final long SOLE_WINDOW = 1;

    private static final int HEADER_BYTES = 23;

    /** So that it needs no account of its memory, and its polygon is quick to build. */
    private static final int MAX_QUERY_BYTES = Areas.SMALL_POLYGON_BYTES;

    private static final UnknownFields<QueryRequest> QUERIES = new UnknownFields<>(QueryRequest.parser());

    /** Null if a flat frame cannot say all that the message does. */
    public static @Nullable FlatRequest of(Message message) {
        boolean search = message.hasQuery() && isPlain(message.getQuery());
        if (!search && !(message.hasPing() && message.getPing().getSerializedSize() == 0)) {
            return null;
        }
        String requestId = message.getRequestIdsCount() == 0 ? "" : message.getRequestIds(0);
        int carried = CodedOutputStream.computeUInt64Size(Message.CALL_FIELD_NUMBER, message.getCall())
                + CodedOutputStream.computeFixed64Size(Message.CLUSTER_FIELD_NUMBER, message.getCluster())
                + (message.getTimeoutMs() == 0
                        ? 0
                        : CodedOutputStream.computeUInt32Size(Message.TIMEOUT_MS_FIELD_NUMBER, message.getTimeoutMs()))
                + (message.getGrant().isEmpty()
                        ? 0
                        : CodedOutputStream.computeStringSize(Message.GRANT_FIELD_NUMBER, message.getGrant()))
                + (Origin.isRequestId(requestId)
                        ? CodedOutputStream.computeStringSize(Message.REQUEST_IDS_FIELD_NUMBER, requestId)
                        : 0)
                + CodedOutputStream.computeMessageSize(
                        message.getBodyCase().getNumber(), search ? message.getQuery() : message.getPing());
        return message.getCall() != 0 && message.getCluster() != 0 && carried == message.getSerializedSize()
                ? new FlatRequest(
                        message.getCall(),
                        message.getCluster(),
                        message.getTimeoutMs(),
                        new Origin(message.getGrant(), requestId),
                        search ? message.getQuery() : null,
                        true)
                : null;
    }

    public static boolean isPlain(QueryRequest query) {
        return query.getWindowMicros() == SOLE_WINDOW
                && query.getSpansCount() == 0
                && query.getReadUpToCount() == 0
                && !query.getLaterPage()
                && !query.hasGridZoom()
                && query.getSerializedSize() <= MAX_QUERY_BYTES;
    }

    static FlatRequest read(ByteBuffer in, boolean search) {
        int timeoutMs = in.getInt();
        long call = in.getLong();
        long cluster = in.getLong();
        Origin origin = new Origin(readText(in), readText(in));
        if (in.remaining() > (search ? MAX_QUERY_BYTES : 0)) {
            throw new IllegalArgumentException("a flat request is too long");
        }
        if (!search) {
            return new FlatRequest(call, cluster, timeoutMs, origin, null, true);
        }
        try {
            ByteString bytes =
                    UnsafeByteOperations.unsafeWrap(in.array(), in.arrayOffset() + in.position(), in.remaining());
            QueryRequest query = QUERIES.parseWithout(bytes);
            boolean understood = QUERIES.dropped(query, bytes) == null;
            return new FlatRequest(
                    call, cluster, timeoutMs, origin, understood ? query : QueryRequest.parseFrom(bytes), understood);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("a flat frame holds no valid query: " + e.getMessage());
        }
    }

    private static String readText(ByteBuffer in) {
        int length = Byte.toUnsignedInt(in.get());
        if (length == 0) {
            return "";
        }
        byte[] text = new byte[length];
        in.get(text);
        return new String(text, US_ASCII);
    }

    private static void writeText(String text, ByteBuffer out) {
        out.put((byte) text.length());
        if (!text.isEmpty()) {
            out.put(text.getBytes(US_ASCII));
        }
    }

    public int bytes() {
        return HEADER_BYTES
                + origin.grant().length()
                + origin.requestId().length()
                + (query == null ? 0 : query.getSerializedSize());
    }

    public void sendOn(Link link) {
        ByteBuffer out = link.beginFlat(bytes());
        out.put(query == null ? PING : SEARCH).putInt(timeoutMs).putLong(call).putLong(cluster);
        writeText(origin.grant(), out);
        writeText(origin.requestId(), out);
        if (query != null) {
            out.put(query.toByteArray());
        }
        link.endFlat(out);
    }

    @Override
    public Message toMessage() {
        Message.Builder message = origin.addTo(Message.newBuilder())
                .setCall(call)
                .setCluster(cluster)
                .setTimeoutMs(timeoutMs);
        return (query == null ? message.setPing(Ping.getDefaultInstance()) : message.setQuery(query)).build();
    }
}

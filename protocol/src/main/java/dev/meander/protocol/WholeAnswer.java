package dev.meander.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.wire.Message;
import dev.meander.wire.QueryReply;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The flat reply that holds all the answer to a plain search; see the fields of {@link QueryReply}. After its header come the flags
 * (1 byte), the load (1), the cluster time (8), the time of reading (8), the number of spans (4), their keys (32 each), any claim, and the rows.
 *
 * @param answered those of the ranges that were read, in order
 * @param rowGroups empty at the server, which copies them straight into the link
 */
public record WholeAnswer(
        Header header,
        int load,
        long timeMs,
        boolean timeIsGuessed,
        long readAtNanos,
        List<Span> answered,
        @Nullable Claim claim,
        boolean mayRepeat,
        ByteString rowGroups)
        implements FlatReply {
    private static final int FIXED_BYTES = Header.BYTES + 22;
    private static final int SPAN_BYTES = 32;

    private static final int TIME_IS_GUESSED = 1;
    private static final int MAY_REPEAT = 2;
    private static final int HAS_CLAIM = 4;

    static WholeAnswer read(ByteBuffer in) {
        Header header = Header.read(in);
        int flags = in.get();
        int load = in.get();
        long timeMs = in.getLong();
        long readAtNanos = in.getLong();
        int spans = Claim.readLength(in);
        List<Span> answered = new ArrayList<>(spans);
        for (int i = 0; i < spans; i++) {
            answered.add(new Span(new Key(in.getLong(), in.getLong()), new Key(in.getLong(), in.getLong())));
        }
        Claim claim = (flags & HAS_CLAIM) == 0 ? null : Claim.read(in);
        return new WholeAnswer(
                header,
                load,
                timeMs,
                (flags & TIME_IS_GUESSED) != 0,
                readAtNanos,
                answered,
                claim,
                (flags & MAY_REPEAT) != 0,
                UnsafeByteOperations.unsafeWrap(in.array(), in.arrayOffset() + in.position(), in.remaining()));
    }

    /** Begins the frame, and leaves it where row groups of so many bytes go. */
    public ByteBuffer beginOn(Link link, int rowBytes) {
        ByteBuffer out = link.beginFlat(
                FIXED_BYTES + SPAN_BYTES * answered.size() + (claim == null ? 0 : claim.bytes()) + rowBytes);
        header.write(WHOLE_ANSWER, out);
        int flags =
                (timeIsGuessed ? TIME_IS_GUESSED : 0) | (mayRepeat ? MAY_REPEAT : 0) | (claim == null ? 0 : HAS_CLAIM);
        out.put((byte) flags).put((byte) load).putLong(timeMs).putLong(readAtNanos);
        out.putInt(answered.size());
        for (int i = 0; i < answered.size(); i++) {
            Span span = answered.get(i);
            out.putLong(span.start().cell()).putLong(span.start().hash());
            out.putLong(span.end().cell()).putLong(span.end().hash());
        }
        if (claim != null) {
            claim.write(out);
        }
        return out;
    }

    @Override
    public Message toMessage() {
        QueryReply.Builder rows = QueryReply.newBuilder()
                .setWhole(true)
                .setLoad(load)
                .setReadAtNanos(readAtNanos)
                .setMayRepeat(mayRepeat)
                .setRowGroups(rowGroups);
        answered.forEach(span -> rows.addAnswered(Wire.of(span)));
        Message.Builder message = header.toMessage()
                .setTimeMs(timeMs)
                .setTimeIsGuessed(timeIsGuessed)
                .setQueryReply(rows);
        return (claim == null ? message : message.setLease(claim.toWire())).build();
    }
}

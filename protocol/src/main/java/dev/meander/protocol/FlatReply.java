package dev.meander.protocol;

import static java.util.Objects.requireNonNullElse;

import dev.meander.wire.Message;
import dev.meander.wire.Warmth;
import java.nio.ByteBuffer;

/** The usual reply to a {@link FlatRequest}. Any other comes as a {@link Message}. */
public sealed interface FlatReply extends Flat permits WholeAnswer, Pong {
    /** What a server says in every reply; see the fields of {@link Message}. It follows the kind. */
    record Header(
            long call,
            long cluster,
            int version,
            Warmth warmth,
            int queuedMs,
            long clock,
            long causalNanos,
            int waitedMicros,
            int searchMicros) {
        /** With the kind. */
        static final int BYTES = 48;

        public Header(long call, long cluster, int version, Warmth warmth, int queuedMs, long clock, long causalNanos) {
            this(call, cluster, version, warmth, queuedMs, clock, causalNanos, 0, 0);
        }

        static Header read(ByteBuffer in) {
            Warmth warmth = requireNonNullElse(Warmth.forNumber(in.get()), Warmth.COLD);
            int version = in.getChar();
            int queuedMs = in.getInt();
            return new Header(
                    in.getLong(),
                    in.getLong(),
                    version,
                    warmth,
                    queuedMs,
                    in.getLong(),
                    in.getLong(),
                    in.getInt(),
                    in.getInt());
        }

        public Header afterSearch(long laterCausalNanos, long waitedNanos, long searchNanos) {
            return new Header(
                    call, cluster, version, warmth, queuedMs, clock, laterCausalNanos, (int) (waitedNanos / 1000), (int)
                            (searchNanos / 1000));
        }

        void write(byte kind, ByteBuffer out) {
            out.put(kind).put((byte) warmth.getNumber()).putChar((char) version).putInt(queuedMs);
            out.putLong(call).putLong(cluster).putLong(clock).putLong(causalNanos);
            out.putInt(waitedMicros).putInt(searchMicros);
        }

        Message.Builder toMessage() {
            return Message.newBuilder()
                    .setCall(call)
                    .setCluster(cluster)
                    .setVersion(version)
                    .setWarmth(warmth)
                    .setQueuedMs(queuedMs)
                    .setClock(clock)
                    .setCausalNanos(causalNanos)
                    .setWaitedMicros(waitedMicros)
                    .setSearchMicros(searchMicros);
        }
    }

    Header header();

    @Override
    default long call() {
        return header().call();
    }
}

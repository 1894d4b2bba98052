package dev.meander.protocol;

import dev.meander.wire.Message;
import java.nio.ByteBuffer;

/** One connection. Messages arrive in order and once, until it closes. Used only on its loop. */
public interface Link {
    /** Sending a larger message closes the link. */
    int MAX_MESSAGE_BYTES = (1 << 24) - 1;

    /** What the other end has proved that it may do; each includes those before it. */
    enum Access {
        /** Only what its {@link #principal} has been granted. */
        GRANT,
        READ,
        WRITE,
        ADMIN,
        PEER
    }

    /** Encodes the message before it returns, so the message may wrap a reused buffer. Does nothing once closed. */
    void send(Message message);

    /** Whether both ends know {@link Flat} frames. */
    default boolean carriesFlatFrames() {
        return false;
    }

    /**
     * A little-endian buffer with room for a flat frame of up to so many bytes, to be filled and given to {@link #endFlat}
     * before anything else is sent. It writes nothing to the socket, so it may be filled under a lock.
     */
    default ByteBuffer beginFlat(int mostBytes) {
        throw new UnsupportedOperationException("this link carries no flat frames");
    }

    /** Sends what is before the buffer's position. */
    default void endFlat(ByteBuffer frame) {
        throw new UnsupportedOperationException("this link carries no flat frames");
    }

    /** False while too much waits to be sent. A link that was accepted reads nothing more meanwhile. */
    boolean writable();

    /** How long ago the last bytes came of a message that is not whole yet, or the greatest long if there is none. */
    default long quietNanos() {
        return Long.MAX_VALUE;
    }

    Access access();

    /** Who is at the other end, as of now. */
    default Principal principal() {
        return Principal.of(access());
    }

    /** False where there are no credentials, so that everyone has a node's access. */
    default boolean isAuthenticated() {
        return true;
    }

    /** Of the caller's {@link Protocol}: the newest that both ends have. A link within one process has no limit. */
    default int version() {
        return Integer.MAX_VALUE;
    }

    /** Where the other end is, for a log. */
    default String remoteAddress() {
        return "unknown";
    }

    /** Lets an accepted link hold as much unsent as a dialled one, because this end makes requests on it too. */
    default void widen() {}

    void close();

    /** Called on the loop, and never from inside a call to the link or the network. */
    interface Handler {
        default void opened(Link link) {}

        void received(Link link, Message message);

        default void receivedFlat(Link link, Flat frame) {
            received(link, frame.toMessage());
        }

        /** On an accepted link, in the place of {@link #received}. The message may be parsed later, or never. */
        default void arrived(Link link, Arrival arrival) {
            Message message = arrival.parser().get();
            if (message != null) {
                received(link, message);
            }
        }

        /** Called once, also for a link that never opened. */
        default void closed(Link link, String reason) {}
    }
}

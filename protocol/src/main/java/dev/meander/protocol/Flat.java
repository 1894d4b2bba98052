package dev.meander.protocol;

import dev.meander.wire.Message;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * A frame of the usual search or ping, in a fixed layout. It is only a cheaper encoding of a {@link Message}, and whoever has no
 * use for the saving is given that. Its fields are little-endian, and its first byte says which kind it is.
 */
public sealed interface Flat permits FlatRequest, FlatReply {
    byte SEARCH = 1;
    byte PING = 2;
    byte WHOLE_ANSWER = 3;
    byte PONG = 4;

    long call();

    Message toMessage();

    /** What it keeps of the payload is not copied. Throws {@link IllegalArgumentException} if that is no flat frame. */
    static Flat parse(byte[] payload) {
        ByteBuffer in = ByteBuffer.wrap(payload).order(ByteOrder.LITTLE_ENDIAN);
        try {
            return switch (in.get()) {
                case SEARCH -> FlatRequest.read(in, true);
                case PING -> FlatRequest.read(in, false);
                case WHOLE_ANSWER -> WholeAnswer.read(in);
                case PONG -> Pong.read(in);
                default -> throw new IllegalArgumentException("unknown kind of flat frame " + payload[0]);
            };
        } catch (BufferUnderflowException e) {
            throw new IllegalArgumentException("a flat frame is cut short", e);
        }
    }
}

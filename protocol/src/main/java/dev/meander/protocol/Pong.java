package dev.meander.protocol;

import dev.meander.wire.Message;
import dev.meander.wire.Ping;
import java.nio.ByteBuffer;

/** The flat answer to a ping; see the fields of {@link Ping}. */
public record Pong(Header header, long witness, long token, int unloaded) implements FlatReply {
    static Pong read(ByteBuffer in) {
        return new Pong(Header.read(in), in.getLong(), in.getLong(), in.getChar());
    }

    public void sendOn(Link link) {
        ByteBuffer out = link.beginFlat(Header.BYTES + 2 * Long.BYTES + Character.BYTES);
        header.write(PONG, out);
        link.endFlat(out.putLong(witness).putLong(token).putChar((char) unloaded));
    }

    @Override
    public Message toMessage() {
        return header.toMessage()
                .setPing(Ping.newBuilder().setWitness(witness).setToken(token).setUnloaded(unloaded))
                .build();
    }
}

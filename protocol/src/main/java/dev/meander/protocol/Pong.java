package dev.meander.protocol;

import dev.meander.wire.Message;
import dev.meander.wire.Ping;
import java.nio.ByteBuffer;

/** The flat answer to a ping; see the fields of {@link Ping}. */
public record Pong(Header header, long witness, long token) implements FlatReply {
    static Pong read(ByteBuffer in) {
        return new Pong(Header.read(in), in.getLong(), in.getLong());
    }

    public void sendOn(Link link) {
        ByteBuffer out = link.beginFlat(Header.BYTES + 2 * Long.BYTES);
        header.write(PONG, out);
        link.endFlat(out.putLong(witness).putLong(token));
    }

    @Override
    public Message toMessage() {
        return header.toMessage()
                .setPing(Ping.newBuilder().setWitness(witness).setToken(token))
                .build();
    }
}

package dev.meander.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.UnsafeByteOperations;
import dev.meander.testkit.StillLoop;
import dev.meander.wire.Message;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OpeningLinkTest extends StillLoop implements Loop, Network, Link {
    private final List<Handler> opening = new ArrayList<>();
    private final List<String> sent = new ArrayList<>();

    /** A write that times out meanwhile gives its array back to its caller. */
    @Test
    void aRequestThatWaitsForItsLinkKeepsTheBytesThatItHad() {
        byte[] value = {'x'};
        Message.Builder request = Message.newBuilder();
        request.getWriteBuilder().addWritesBuilder().setValue(UnsafeByteOperations.unsafeWrap(value));
        new Calls(this, this).call("n1:1", request, 1, reply -> {});

        value[0] = 'y';
        opening.forEach(handler -> handler.opened(this));

        assertThat(sent).containsExactly("x");
    }

    @Override
    public Link connect(String address, Handler handler) {
        opening.add(handler);
        return this;
    }

    @Override
    public void send(Message message) {
        sent.add(message.getWrite().getWrites(0).getValue().toStringUtf8());
    }

    @Override
    public boolean writable() {
        return true;
    }

    @Override
    public Access access() {
        return Access.WRITE;
    }

    @Override
    public void close() {}

    @Override
    public void listen(String address, Handler handler) {}
}

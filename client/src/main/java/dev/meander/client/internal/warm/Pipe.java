package dev.meander.client.internal.warm;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.meander.protocol.Flat;
import dev.meander.protocol.Link;
import dev.meander.protocol.Loop;
import dev.meander.wire.Message;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** One end of a link within a loop. It encodes and parses all that it carries, as a socket's link does. */
final class Pipe implements Link {
    private final Loop loop;
    private final Handler handler;
    private final Pipe other;

    /** The caller's end. */
    Pipe(Loop loop, Handler caller, Handler server) {
        this.loop = loop;
        this.handler = caller;
        this.other = new Pipe(this, server);
        loop.execute(() -> caller.opened(this));
    }

    private Pipe(Pipe other, Handler handler) {
        this.loop = other.loop;
        this.handler = handler;
        this.other = other;
    }

    @Override
    public void send(Message message) {
        try {
            Message copy = Message.parseFrom(message.toByteArray());
            loop.execute(() -> other.handler.received(other, copy));
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public boolean carriesFlatFrames() {
        return true;
    }

    @Override
    public ByteBuffer beginFlat(int mostBytes) {
        return ByteBuffer.allocate(mostBytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    @Override
    public void endFlat(ByteBuffer frame) {
        byte[] payload = new byte[frame.position()];
        frame.get(0, payload);
        Flat copy = Flat.parse(payload);
        loop.execute(() -> other.handler.receivedFlat(other, copy));
    }

    @Override
    public boolean writable() {
        return true;
    }

    @Override
    public Access access() {
        return Access.PEER;
    }

    /** Its loop ends with it. */
    @Override
    public void close() {}
}

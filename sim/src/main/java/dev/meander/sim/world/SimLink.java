package dev.meander.sim.world;

import com.google.common.hash.Hashing;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.TextFormat;
import dev.meander.protocol.Arrival;
import dev.meander.protocol.Flat;
import dev.meander.protocol.Link;
import dev.meander.protocol.Principal;
import dev.meander.protocol.StepBundle;
import dev.meander.wire.Message;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One end of a connection, with all that is on its way to it. */
final class SimLink implements Link {
    /** Without a message, the end of the stream. {@code flat} is that message, if it was sent as a flat frame. */
    private record Packet(
            long due, @Nullable Message message, @Nullable Flat flat, int bytes) {}

    final SimLoop loop;
    final Computer remote;
    private final SimNetwork network;
    private final World world;
    private final Handler handler;
    private final boolean accepted;
    private final Deque<Packet> incoming = new ArrayDeque<>();
    private @Nullable SimLink peer;
    private long incomingBytes;
    private long sentAt;
    private long receivedAt;
    private boolean opened;
    private boolean closed;
    /** Whether a pump is scheduled, or this end waits for the network to heal. */
    private boolean pumping;

    SimLink(SimNetwork network, SimLoop loop, Handler handler, Computer remote, boolean accepted) {
        this.network = network;
        this.world = network.world;
        this.loop = loop;
        this.handler = handler;
        this.remote = remote;
        this.accepted = accepted;
        network.links.add(this);
        loop.computer.openLinks++;
    }

    @Override
    public void send(Message original) {
        if (!closed && loop.alive()) {
            byte[] bytes = original.toByteArray();
            // A thousand copies of a large map fit in one heap only if they share their descriptors.
            send(bytes, original.hasMapReply() ? original : decode(bytes), null);
        }
    }

    @Override
    public boolean carriesFlatFrames() {
        return network.flatFrames;
    }

    @Override
    public ByteBuffer beginFlat(int mostBytes) {
        return ByteBuffer.allocate(mostBytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Taps and the censor see it as a message, and what the censor changes arrives as one. */
    @Override
    public void endFlat(ByteBuffer frame) {
        if (!closed && loop.alive()) {
            byte[] bytes = new byte[frame.position()];
            frame.get(0, bytes);
            Flat flat = Flat.parse(bytes);
            world.count("flat." + flat.getClass().getSimpleName());
            send(bytes, flat.toMessage(), flat);
        }
    }

    /** Taps and the censor see the messages that a bundle stands for. If the censor changes any, those are sent in its place. */
    private void send(byte[] bytes, Message sent, @Nullable Flat flat) {
        if (!opened) {
            throw new Violation("network", loop.computer + " sent on a link that had not opened");
        }
        if (bytes.length > MAX_MESSAGE_BYTES) {
            throw new Violation("network", loop.computer + " sent a " + sent.getBodyCase() + " that no frame can hold");
        }
        boolean bundle = !sent.getStep().getBundle().isEmpty()
                || !sent.getStepReply().getBundle().isEmpty();
        if (!bundle) {
            Message message = network.censor.apply(sent);
            carry(bytes, message, flat != null && message.equals(sent) ? flat : null);
            return;
        }
        world.count("flat.StepBundle");
        List<Message> parts = StepBundle.spellOut(sent);
        List<Message> censored = parts.stream().map(network.censor).toList();
        if (censored.equals(parts)) {
            carry(bytes, sent, null);
        } else {
            censored.forEach(part -> carry(part.toByteArray(), part, null));
        }
    }

    private void carry(byte[] bytes, Message message, @Nullable Flat flat) {
        world.witness(Hashing.crc32c().hashBytes(bytes).asInt());
        world.trace(() -> loop.computer + " > " + remote + " " + text(message));
        loop.computer.sentMessages++;
        SimNetwork.Weight weight = network.weight.apply(message);
        loop.processor.charge(weight, bytes.length, sentAt == world.now());
        loop.computer.tunnel.charge(weight, bytes.length, sentAt == world.now());
        remote.tunnel.charge(weight, bytes.length, sentAt == world.now());
        sentAt = world.now();
        if (!network.taps.isEmpty()) {
            for (Message readable : StepBundle.spellOut(network.unframed.of(message))) {
                network.taps.forEach(tap -> tap.sent(loop.computer, remote, readable));
            }
        }
        if (peer == null) {
            return;
        }
        if ((message.hasPeer() || message.hasStep())
                && world.chance(network.weather().mangling())) {
            if (world.chance(0.6)) {
                network.deliverLate(loop.computer, remote, message);
            }
            if (world.chance(0.6)) {
                world.trace(() -> "that message is lost");
                return;
            }
            peer.enqueue(message, null, bytes.length);
        }
        peer.enqueue(message, flat, bytes.length);
    }

    @Override
    public boolean writable() {
        return !closed && (peer == null || peer.incomingBytes < network.bufferBytes);
    }

    @Override
    public Access access() {
        return principal().access();
    }

    @Override
    public Principal principal() {
        return remote.principal;
    }

    @Override
    public void close() {
        end("closed");
    }

    boolean isClosed() {
        return closed;
    }

    void join(SimLink other) {
        peer = other;
        other.peer = this;
        other.loop.at(world.now(), other::open);
        loop.at(world.now() + network.delay(remote, loop.computer), this::open);
    }

    void deliverAlone(Message message) {
        loop.at(world.now(), () -> {
            world.trace(() -> remote + " > " + loop.computer + " LATE " + text(message));
            open();
            if (!closed) {
                handler.received(this, message);
            }
            close();
        });
    }

    /** Closes, and loses the last of what this end has sent. */
    void reset() {
        while (peer != null && !peer.incoming.isEmpty() && world.chance(0.7)) {
            peer.incomingBytes -= peer.incoming.removeLast().bytes;
        }
        end("connection reset");
    }

    void end(String reason) {
        if (closed) {
            return;
        }
        closed = true;
        incoming.clear();
        incomingBytes = 0;
        network.links.remove(this);
        loop.computer.openLinks--;
        loop.execute(() -> handler.closed(this, reason));
        if (peer != null) {
            peer.enqueue(null, null, 0);
        }
    }

    void pumpAt(long time) {
        pumping = true;
        loop.at(time, this::pump);
    }

    private void open() {
        if (!closed && !opened) {
            opened = true;
            handler.opened(this);
        }
    }

    private void enqueue(@Nullable Message message, @Nullable Flat flat, int bytes) {
        if (!closed) {
            long delay = (peer == null ? 0 : peer.loop.processor.backlogNanos())
                    + remote.tunnel.backlogNanos()
                    + loop.computer.tunnel.backlogNanos()
                    + network.delay(remote, loop.computer);
            incoming.add(new Packet(world.now() + delay, message, flat, bytes));
            incomingBytes += bytes;
            wake();
        }
    }

    private void wake() {
        if (!pumping && !incoming.isEmpty()) {
            pumpAt(incoming.element().due);
        }
    }

    private void pump() {
        while (!incoming.isEmpty() && incoming.element().due <= world.now() && loop.alive()) {
            if (!network.passes(remote, loop.computer)) {
                network.block(this);
                return;
            }
            open();
            if (closed || (accepted && !writable())) {
                // The other end wakes this one when it has read something.
                pumping = false;
                return;
            }
            Packet packet = incoming.remove();
            incomingBytes -= packet.bytes;
            if (packet.message == null) {
                end("closed by " + remote);
            } else if (loop.computer.metered && packet.message.hasMapReply()) {
                // A server that is being timed pays for a copy of its own.
                handler.received(this, decode(packet.message.toByteArray()));
            } else {
                loop.processor.charge(network.weight.apply(packet.message), packet.bytes, receivedAt == world.now());
                receivedAt = world.now();
                if (packet.flat != null) {
                    handler.receivedFlat(this, packet.flat);
                } else if (accepted) {
                    handler.arrived(this, Arrival.of(packet.message, packet.bytes));
                } else {
                    handler.received(this, packet.message);
                }
            }
        }
        pumping = false;
        wake();
        if (peer != null) {
            peer.wake();
        }
    }

    private static Message decode(byte[] bytes) {
        try {
            return Message.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException(e);
        }
    }

    private String text(Message message) {
        return StepBundle.spellOut(network.unframed.of(message)).stream()
                .map(TextFormat.printer().emittingSingleLine(true)::printToString)
                .collect(Collectors.joining(" + "));
    }
}

package dev.meander.server.home.write;

import dev.meander.server.base.Services;
import dev.meander.wire.Message;
import dev.meander.wire.UptimeReply;
import dev.meander.wire.UptimeRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads servers' uptimes for all the homes that this one leads, with one call to each server at a time. */
final class Uptimes {
    private static final long CALL_NANOS = 1_500_000_000;
    private static final long PROMPT_NANOS = 300_000_000;
    private static final long QUICK_NANOS = 50_000_000;

    interface Listener {
        /** Null if the server has not answered. */
        void read(@Nullable UptimeReply reading);
    }

    private final Services services;
    private final Map<Long, Line> lines = new HashMap<>();

    Uptimes(Services services) {
        this.services = services;
    }

    /** Gives a reading that is taken after this call, in a later task. The node may be this one. */
    void read(long node, Listener listener) {
        Line line = lines.computeIfAbsent(node, Line::new);
        line.next.add(listener);
        line.sendSoon();
    }

    /** Whether the server's answer is worth waiting for, where one can do without. */
    boolean isPrompt(long node) {
        Line line = lines.get(node);
        return line != null && !line.failed && services.loop().nanos() - line.busyNanos < PROMPT_NANOS;
    }

    /** Whether it is even worth keeping a write waiting. */
    boolean isQuick(long node) {
        Line line = lines.get(node);
        return line != null && line.tookNanos < QUICK_NANOS && isPrompt(node);
    }

    private final class Line {
        final long node;
        List<Listener> next = new ArrayList<>();
        boolean busy;
        long busyNanos;
        long tookNanos;
        boolean failed;

        Line(long node) {
            this.node = node;
        }

        void sendSoon() {
            if (!busy && !next.isEmpty()) {
                busy = true;
                busyNanos = services.loop().nanos();
                services.loop().execute(this::send);
            }
        }

        void send() {
            List<Listener> listeners = next;
            next = new ArrayList<>();
            String address = services.addressOf(node);
            if (node == services.node()) {
                answered(listeners, services.clusterTime().read());
            } else if (address == null) {
                answered(listeners, null);
            } else {
                services.calls()
                        .call(
                                address,
                                Message.newBuilder().setUptime(UptimeRequest.getDefaultInstance()),
                                Math.max(CALL_NANOS, services.map().failover().callNanos()),
                                reply -> answered(listeners, reply.hasUptimeReply() ? reply.getUptimeReply() : null));
            }
        }

        void answered(List<Listener> listeners, @Nullable UptimeReply reading) {
            failed = reading == null;
            tookNanos = services.loop().nanos() - busyNanos;
            busy = false;
            sendSoon();
            listeners.forEach(listener -> listener.read(reading));
        }
    }
}

package dev.meander.check.fault;

import static java.util.Objects.requireNonNull;

import com.google.common.net.HostAndPort;
import dev.meander.check.fault.Sockets.Ports;
import dev.meander.check.history.Event.BrokenLink;
import dev.meander.check.load.Tasks;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A loopback proxy in front of each server. A cut holds back the bytes that flow one way between two parties, and the
 * end of their connection too, so that neither is told. All callers that are no server are one party, {@link
 * BrokenLink#CLIENTS}.
 */
final class Switchboard implements AutoCloseable {
    private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");

    private record Cut(Map<String, Long> pids, BiPredicate<String, String> blocks) {}

    private final List<ServerSocket> listeners = new CopyOnWriteArrayList<>();
    private final Set<Line> lines = ConcurrentHashMap.newKeySet();
    private final Map<String, Integer> targets = new ConcurrentHashMap<>();
    private volatile @Nullable Cut cut;

    /** Reading {@code /proc} would hold a carrier of virtual threads, and many new lines at once would stall the load. */
    private final ExecutorService inspector =
            Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());

    /** Gives the proxy's address. Port 0 takes any. */
    String front(String server, String address, int port) {
        try {
            ServerSocket listener = new ServerSocket(port, 200, LOOPBACK);
            listeners.add(listener);
            divert(server, address);
            Thread.startVirtualThread(() -> accept(listener, server));
            return LOOPBACK.getHostAddress() + ":" + listener.getLocalPort();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot listen on port " + port, e);
        }
    }

    /** New connections to the server's proxy go to this address. */
    void divert(String server, String address) {
        targets.put(server, HostAndPort.fromString(address).getPort());
    }

    /** From its return, nothing passes from one party to another if the test holds for them, in that order. */
    void cut(Map<String, Long> pids, BiPredicate<String, String> blocks) {
        identifyLines(pids);
        cut = new Cut(pids, blocks);
    }

    private void identifyLines(Map<String, Long> pids) {
        List<Line> unknown = lines.stream().filter(line -> line.caller == null).toList();
        if (!unknown.isEmpty()) {
            Map<Ports, String> owners = Sockets.of(pids);
            unknown.forEach(line -> line.identify(owners));
        }
    }

    /** What was held back arrives late or, with {@code drop}, is lost with its connection. */
    void heal(boolean drop) {
        if (drop) {
            lines.stream().filter(line -> line.held(true) || line.held(false)).forEach(Line::close);
        }
        cut = null;
    }

    private void accept(ServerSocket listener, String server) {
        try {
            while (true) {
                Line line = new Line(listener.accept(), server);
                lines.add(line);
                Thread.startVirtualThread(() -> line.run(requireNonNull(targets.get(server))));
            }
        } catch (IOException e) {
            if (!listener.isClosed()) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private final class Line {
        private final Socket front;
        private final String callee;
        private volatile @Nullable Socket back;
        private volatile @Nullable String caller;

        Line(Socket front, String callee) {
            this.front = front;
            this.callee = callee;
        }

        void run(int target) {
            try {
                Socket server = new Socket(LOOPBACK, target);
                back = server;
                Thread.startVirtualThread(() -> pump(server, front, false));
                pump(front, server, true);
            } catch (IOException down) {
                close();
            }
        }

        private void pump(Socket from, Socket to, boolean inbound) {
            byte[] buffer = new byte[16 << 10];
            try {
                to.setTcpNoDelay(true);
                for (int count; (count = from.getInputStream().read(buffer)) > 0; ) {
                    awaitPassage(inbound);
                    to.getOutputStream().write(buffer, 0, count);
                }
            } catch (IOException ended) {
                // Either end may go at any time.
            }
            awaitPassage(inbound);
            close();
        }

        private void awaitPassage(boolean inbound) {
            while (!front.isClosed() && held(inbound)) {
                Tasks.sleep(Duration.ofMillis(20));
            }
        }

        void identify(Map<Ports, String> owners) {
            caller = owners.getOrDefault(new Ports(front.getPort(), front.getLocalPort()), BrokenLink.CLIENTS);
        }

        boolean held(boolean inbound) {
            Cut now = cut;
            if (now == null) {
                return false;
            }
            if (caller == null) {
                CompletableFuture.runAsync(() -> identifyLines(now.pids), inspector)
                        .join();
            }
            // A line that has been closed meanwhile is still unknown.
            String other = caller;
            return other != null
                    && !other.equals(callee)
                    && (inbound ? now.blocks.test(other, callee) : now.blocks.test(callee, other));
        }

        void close() {
            lines.remove(this);
            closeQuietly(front);
            closeQuietly(back);
        }
    }

    private static void closeQuietly(@Nullable Closeable socket) {
        try {
            if (socket != null) {
                socket.close();
            }
        } catch (IOException gone) {
            // It is closed either way.
        }
    }

    @Override
    public void close() {
        listeners.forEach(Switchboard::closeQuietly);
        cut = null;
        lines.forEach(Line::close);
        inspector.shutdown();
    }
}

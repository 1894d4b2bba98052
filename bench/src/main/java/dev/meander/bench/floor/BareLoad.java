package dev.meander.bench.floor;

import static com.google.common.base.Preconditions.checkState;

import dev.meander.bench.report.Tally;
import dev.meander.bench.report.Tally.Count;
import dev.meander.bench.report.Tally.Spread;
import dev.meander.bench.traffic.Operation;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/** Open-loop load on bare servers. The operations that are due together go to one server, in one system call. */
final class BareLoad extends Bare {
    private static final int MAX_GATHERED = 32;
    private static final long PATIENCE_NANOS = 30_000_000_000L;

    private record Call(long dueNanos, int answerBytes) {}

    private final List<InetSocketAddress> servers;
    private final int[] answerSizes;
    private final List<Line> lines = new ArrayList<>();

    /** One connection, whose answers a thread of its own counts off. */
    private final class Line {
        final Role role;
        final SocketChannel link;
        final ByteBuffer unsent = ByteBuffer.allocateDirect(MAX_GATHERED * REQUEST_BYTES);
        final Queue<Call> calls = new ConcurrentLinkedQueue<>();
        final Tally tally = new Tally();

        Line(InetSocketAddress server, Role role, long originNanos) throws IOException {
            this.role = role;
            link = dial(server, role);
            lines.add(this);
            spawn(() -> receive(originNanos));
        }

        void add(Call call) {
            calls.add(call);
            unsent.putInt(unsent.position(), call.answerBytes).position(unsent.position() + REQUEST_BYTES);
        }

        void flush() throws IOException {
            write(link, unsent.flip());
            unsent.clear();
        }

        private void receive(long originNanos) throws IOException {
            ByteBuffer in = ByteBuffer.allocateDirect(256 << 10);
            for (long bytes = 0; ; ) {
                bytes += read(link, in.clear());
                long now = System.nanoTime() - originNanos;
                for (Call call; (call = calls.peek()) != null && bytes >= call.answerBytes; calls.remove()) {
                    bytes -= call.answerBytes;
                    if (call.dueNanos >= 0) {
                        tally.add(role == Role.QUERIES ? Count.QUERIES : Count.WRITES, 1);
                        tally.record(role == Role.QUERIES ? Spread.QUERY : Spread.WRITE, (now - call.dueNanos) / 1000);
                    }
                }
            }
        }
    }

    BareLoad(List<InetSocketAddress> servers, int[] answerSizes) {
        this.servers = servers;
        this.answerSizes = answerSizes;
    }

    /** Starts one lane. Time 0 is {@code originNanos} of {@link System#nanoTime}. */
    void start(Iterator<Operation> operations, long originNanos) throws IOException {
        List<Line> own = new ArrayList<>();
        for (InetSocketAddress server : servers) {
            own.add(new Line(server, Role.QUERIES, originNanos));
            own.add(new Line(server, Role.WRITES, originNanos));
        }
        spawn(() -> {
            send(operations, own, originNanos);
            // Its CPU time can be read only while it lives.
            while (!Thread.currentThread().isInterrupted()) {
                LockSupport.park();
            }
        });
    }

    /** The servers' CPU time so far. */
    long serverCpuNanos() throws IOException {
        long sum = 0;
        for (InetSocketAddress server : servers) {
            try (SocketChannel link = dial(server, Role.METER)) {
                ByteBuffer reading = ByteBuffer.allocate(Long.BYTES);
                while (reading.hasRemaining()) {
                    read(link, reading);
                }
                sum += reading.getLong(0);
            }
        }
        return sum;
    }

    /** Waits for the last answers. */
    Tally finish() throws InterruptedException {
        Tally sum = new Tally();
        long deadline = System.nanoTime() + PATIENCE_NANOS;
        do {
            checkState(System.nanoTime() < deadline, "the bare servers have left calls unanswered");
            Thread.sleep(200);
        } while (lines.stream().anyMatch(line -> !line.calls.isEmpty()));
        lines.forEach(line -> sum.add(line.tally));
        return sum;
    }

    private void send(Iterator<Operation> operations, List<Line> own, long originNanos) throws IOException {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        for (Operation next = operations.hasNext() ? operations.next() : null; next != null; ) {
            LockSupport.parkNanos(originNanos + next.atNanos() - System.nanoTime());
            int server = random.nextInt(servers.size());
            Line queries = own.get(2 * server);
            Line writes = own.get(2 * server + 1);
            long now = System.nanoTime() - originNanos;
            for (int i = 0; i < MAX_GATHERED && next != null && next.atNanos() <= now; i++) {
                if (next instanceof Operation.Query) {
                    queries.add(new Call(next.atNanos(), answerSizes[random.nextInt(answerSizes.length)]));
                } else {
                    writes.add(new Call(next.atNanos(), ACK_BYTES));
                }
                next = operations.hasNext() ? operations.next() : null;
            }
            queries.flush();
            writes.flush();
        }
    }
}

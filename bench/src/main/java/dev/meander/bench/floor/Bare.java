package dev.meander.bench.floor;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedSelectorException;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * One end of the bare protocol, with its sockets and threads. A connection's first byte is its {@link Role}. Then come
 * requests of one size, each beginning with the size of its answer, and the answers come back in order.
 */
abstract class Bare implements AutoCloseable {
    /** About what a write of the mix takes. */
    static final int REQUEST_BYTES = 192;

    static final int ACK_BYTES = 16;
    static final int MAX_ANSWER_BYTES = 32 << 20;

    enum Role {
        QUERIES('q'),
        WRITES('w'),
        /** A leader's appends. */
        LEADER('l'),
        /** Is told the server's CPU time in nanoseconds. */
        METER('m');

        final byte code;

        Role(char code) {
            this.code = (byte) code;
        }
    }

    interface Work {
        void run() throws IOException;
    }

    private final List<Thread> threads = new CopyOnWriteArrayList<>();
    private final List<AutoCloseable> owned = new CopyOnWriteArrayList<>();

    /** User and system time of its live threads, so without the compiler's and the collector's. */
    final long cpuNanos() {
        return threads.stream()
                .mapToLong(thread ->
                        Math.max(0, ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId())))
                .sum();
    }

    /** The work ends, quietly, with the connection that it serves. */
    final void spawn(Work work) {
        threads.add(Thread.ofPlatform().name("floor").daemon().start(() -> {
            try {
                work.run();
            } catch (IOException | ClosedSelectorException closed) {
                // Whoever waits at the other end reports it.
            }
        }));
    }

    final <T extends AutoCloseable> T own(T resource) {
        owned.add(resource);
        return resource;
    }

    final SocketChannel dial(InetSocketAddress address, Role role) throws IOException {
        SocketChannel link = own(SocketChannel.open(address)).setOption(StandardSocketOptions.TCP_NODELAY, true);
        write(link, ByteBuffer.wrap(new byte[] {role.code}));
        return link;
    }

    static int read(SocketChannel link, ByteBuffer into) throws IOException {
        int bytes = link.read(into);
        if (bytes < 0) {
            throw new EOFException("the other end closed the connection");
        }
        return bytes;
    }

    static void write(SocketChannel link, ByteBuffer... buffers) throws IOException {
        while (buffers.length > 0 && buffers[buffers.length - 1].hasRemaining()) {
            link.write(buffers);
        }
    }

    @Override
    public final void close() {
        threads.forEach(Thread::interrupt);
        for (AutoCloseable resource : owned) {
            try {
                resource.close();
            } catch (Exception e) {
                throw new UncheckedIOException(new IOException(e));
            }
        }
    }
}

package dev.meander.bench.floor;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A server that searches nothing and survives nothing. A thread for each connection answers queries with bytes from
 * anywhere in memory. One more commits: it syncs the writes and appends that have come, sends the writes to two
 * followers, and acknowledges them once both have synced.
 */
final class BareServer extends Bare {
    private static final int LOG_BYTES = 16 << 20;

    /** One connection of the thread that commits. {@code bytes} counts what has been read and not yet dealt with. */
    private static final class Party {
        final SocketChannel link;
        final Role role;
        long bytes;

        Party(SocketChannel link, Role role) {
            this.link = link;
            this.role = role;
        }
    }

    private record Acks(SocketChannel link, int count) {}

    /** Larger than the processor's caches. */
    private final ByteBuffer memory = ByteBuffer.allocateDirect(4 * MAX_ANSWER_BYTES);

    private final ServerSocketChannel listener;
    private final Selector selector = own(Selector.open());
    private final FileChannel log;

    BareServer(InetSocketAddress address, Path folder) throws IOException {
        listener = own(ServerSocketChannel.open()).bind(address);
        log = own(FileChannel.open(Files.createTempFile(folder, "floor", ".log"), WRITE, DELETE_ON_CLOSE));
        log.write(memory.slice(0, LOG_BYTES));
        log.force(true);
    }

    InetSocketAddress address() throws IOException {
        return (InetSocketAddress) listener.getLocalAddress();
    }

    /** The followers are dialled at the first write, so servers may start in any order. */
    void start(List<InetSocketAddress> followers) {
        spawn(() -> commit(followers));
        spawn(() -> {
            while (true) {
                SocketChannel link = listener.accept().setOption(StandardSocketOptions.TCP_NODELAY, true);
                spawn(() -> serve(own(link)));
            }
        });
    }

    private void serve(SocketChannel link) throws IOException {
        ByteBuffer in = ByteBuffer.allocateDirect(256 * REQUEST_BYTES);
        read(link, in.limit(1));
        if (in.get(0) == Role.METER.code) {
            write(link, ByteBuffer.allocate(Long.BYTES).putLong(0, cpuNanos()));
        } else if (in.get(0) == Role.QUERIES.code) {
            answer(link, in.clear());
        } else {
            watch(new Party(link, in.get(0) == Role.LEADER.code ? Role.LEADER : Role.WRITES));
        }
    }

    private void answer(SocketChannel link, ByteBuffer in) throws IOException {
        while (true) {
            read(link, in);
            ByteBuffer[] answers = new ByteBuffer[in.flip().remaining() / REQUEST_BYTES];
            for (int i = 0; i < answers.length; i++) {
                int bytes = Math.clamp(in.getInt(i * REQUEST_BYTES), 1, MAX_ANSWER_BYTES);
                answers[i] = memory.slice(ThreadLocalRandom.current().nextInt(memory.capacity() - bytes), bytes);
            }
            in.position(answers.length * REQUEST_BYTES).compact();
            write(link, answers);
        }
    }

    private Party watch(Party party) throws IOException {
        party.link.configureBlocking(false).register(selector, SelectionKey.OP_READ, party);
        selector.wakeup();
        return party;
    }

    private void commit(List<InetSocketAddress> addresses) throws IOException {
        List<Party> followers = new ArrayList<>();
        ArrayDeque<Acks> unacknowledged = new ArrayDeque<>();
        ByteBuffer in = ByteBuffer.allocateDirect(1 << 20);
        while (!Thread.currentThread().isInterrupted()) {
            selector.select();
            List<Acks> appends = new ArrayList<>();
            int writes = 0;
            for (SelectionKey key : selector.selectedKeys()) {
                Party party = (Party) key.attachment();
                int bytes = party.link.read(in.clear());
                if (bytes < 0) {
                    key.cancel();
                    continue;
                }
                party.bytes += bytes;
                if (!followers.contains(party)) {
                    Acks acks = new Acks(party.link, (int) party.bytes / REQUEST_BYTES);
                    party.bytes %= REQUEST_BYTES;
                    (party.role == Role.LEADER ? appends : unacknowledged).add(acks);
                    writes += party.role == Role.LEADER ? 0 : acks.count;
                }
            }
            selector.selectedKeys().clear();
            sync(writes + appends.stream().mapToInt(Acks::count).sum());
            for (Acks acks : appends) {
                send(acks.link, acks.count * ACK_BYTES);
            }
            while (writes > 0 && followers.size() < addresses.size()) {
                followers.add(watch(new Party(dial(addresses.get(followers.size()), Role.LEADER), Role.LEADER)));
            }
            for (Party follower : followers) {
                send(follower.link, writes * REQUEST_BYTES);
            }
            acknowledge(unacknowledged, followers);
        }
    }

    private void acknowledge(ArrayDeque<Acks> waiting, List<Party> followers) throws IOException {
        while (!waiting.isEmpty()) {
            int bytes = waiting.element().count * ACK_BYTES;
            if (followers.stream().anyMatch(follower -> follower.bytes < bytes)) {
                return;
            }
            followers.forEach(follower -> follower.bytes -= bytes);
            send(waiting.remove().link, bytes);
        }
    }

    private void sync(int entries) throws IOException {
        if (entries > 0) {
            int bytes = Math.min(LOG_BYTES, entries * REQUEST_BYTES);
            log.position(log.position() + bytes > LOG_BYTES ? 0 : log.position());
            log.write(memory.slice(0, bytes));
            log.force(false);
        }
    }

    private void send(SocketChannel link, int bytes) throws IOException {
        write(link, memory.slice(0, bytes));
    }
}

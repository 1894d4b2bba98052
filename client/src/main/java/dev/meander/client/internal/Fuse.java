package dev.meander.client.internal;

import dev.meander.protocol.Flat;
import dev.meander.protocol.Link;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Network;
import dev.meander.wire.Message;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A loop and its network, as one {@link Session} sees them. It reports whatever a task or a link's handler throws. Once
 * it is cut, none of them runs again, so nothing acts on the state that a throw has left half changed.
 */
final class Fuse implements Loop {
    private final Loop loop;
    private final Consumer<Throwable> onThrow;
    private final Set<Link> links = new LinkedHashSet<>();
    private boolean cut;

    /** What {@code onThrow} is given is then thrown on, for the loop's owner to see. */
    Fuse(Loop loop, Consumer<Throwable> onThrow) {
        this.loop = loop;
        this.onThrow = onThrow;
    }

    /** Takes no memory. */
    void cut() {
        cut = true;
    }

    boolean isCut() {
        return cut;
    }

    void closeLinks() {
        links.forEach(Link::close);
        links.clear();
    }

    void run(Runnable task) {
        if (!cut) {
            try {
                task.run();
            } catch (RuntimeException | Error e) {
                onThrow.accept(e);
                throw e;
            }
        }
    }

    @Override
    public void execute(Runnable task) {
        loop.execute(() -> run(task));
    }

    @Override
    public void executeLast(Runnable task) {
        loop.executeLast(() -> run(task));
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        loop.schedule(delayNanos, () -> run(task));
    }

    @Override
    public Runnable scheduleCancellable(long delayNanos, Runnable task) {
        return loop.scheduleCancellable(delayNanos, () -> run(task));
    }

    @Override
    public long nanos() {
        return loop.nanos();
    }

    @Override
    public long wallMicros() {
        return loop.wallMicros();
    }

    @Override
    public RandomGenerator random() {
        return loop.random();
    }

    Network around(Network network) {
        return new Network() {
            @Override
            public Link connect(String address, Link.Handler handler) {
                Link link = network.connect(address, around(handler));
                links.add(link);
                return link;
            }

            @Override
            public void resolve(String address, Consumer<List<String>> then) {
                network.resolve(address, found -> run(() -> then.accept(found)));
            }

            @Override
            public Network forReads() {
                return around(network.forReads());
            }

            @Override
            public void listen(String address, Link.Handler handler) {
                throw new UnsupportedOperationException("a client does not listen");
            }
        };
    }

    private Link.Handler around(Link.Handler handler) {
        return new Link.Handler() {
            @Override
            public void opened(Link link) {
                run(() -> handler.opened(link));
            }

            @Override
            public void received(Link link, Message message) {
                run(() -> handler.received(link, message));
            }

            @Override
            public void receivedFlat(Link link, Flat frame) {
                run(() -> handler.receivedFlat(link, frame));
            }

            @Override
            public void closed(Link link, String reason) {
                links.remove(link);
                run(() -> handler.closed(link, reason));
            }
        };
    }
}

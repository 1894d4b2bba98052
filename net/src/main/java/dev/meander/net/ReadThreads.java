package dev.meander.net;

import dev.meander.protocol.Link;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The threads that take over a listener's read links. A link goes to the one that has the fewest. */
final class ReadThreads {
    /** One thread, and the handler of its links. */
    record Reader(PassLoop loop, Link.Handler handler, AtomicInteger links) {}

    private final int most;
    private final IntFunction<Reader> starter;
    private final List<Reader> started = new ArrayList<>();

    /** {@code starter} is given the number of the thread to start. */
    ReadThreads(int most, IntFunction<Reader> starter) {
        this.most = most;
        this.starter = starter;
    }

    /** Counts the link against its thread until it closes. Null if there are no threads. On the listener's loop. */
    @Nullable
    Reader assign(Channel link) {
        Reader chosen = started.stream()
                .min(Comparator.comparingInt(reader -> reader.links.get()))
                .orElse(null);
        if ((chosen == null || chosen.links.get() > 0) && started.size() < most) {
            chosen = starter.apply(started.size() + 1);
            started.add(chosen);
        }
        if (chosen != null) {
            AtomicInteger links = chosen.links;
            links.incrementAndGet();
            link.closeFuture().addListener(closed -> links.decrementAndGet());
        }
        return chosen;
    }
}

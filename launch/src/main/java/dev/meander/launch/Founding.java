package dev.meander.launch;

import dev.meander.net.NettyRuntime;
import dev.meander.protocol.Link;
import dev.meander.wire.Message;
import dev.meander.wire.Ping;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a server given {@code --init} really founds a cluster. It does only if its folder has never been in
 * one, and every other listed server says that it is in none: silence is no such answer. The server does not listen
 * meanwhile, so two that were both given the flag wait for each other rather than found two clusters.
 */
final class Founding {
    private static final Logger LOG = LoggerFactory.getLogger(Founding.class);
    private static final String MARKER = "joined";
    private static final long RETRY_NANOS = 300_000_000;
    private static final int RETRIES_PER_WARNING = 30;

    private final NettyRuntime runtime;
    private final Set<String> silent;
    private final Set<String> asking = new TreeSet<>();
    private final CompletableFuture<Boolean> found = new CompletableFuture<>();

    private Founding(NettyRuntime runtime, Collection<String> others) {
        this.runtime = runtime;
        this.silent = new TreeSet<>(others);
    }

    static CompletableFuture<Boolean> decide(Path dir, Collection<String> others, NettyRuntime runtime) {
        if (Files.exists(dir.resolve(MARKER))) {
            return CompletableFuture.completedFuture(false);
        }
        Founding founding = new Founding(runtime, others);
        runtime.execute(() -> founding.ask(1));
        return founding.found;
    }

    /** The marker outlasts a rebuild of the data beside it. */
    static void markJoined(Path dir) throws IOException {
        if (!Files.exists(dir.resolve(MARKER))) {
            Files.writeString(dir.resolve(MARKER), "This folder has been in a cluster, so --init founds no other.\n");
        }
    }

    private void ask(int round) {
        if (silent.isEmpty()) {
            found.complete(true);
        }
        if (found.isDone()) {
            return;
        }
        if (round % RETRIES_PER_WARNING == 0) {
            LOG.warn("Waiting to hear from {} before founding a cluster. Start them, without --init", silent);
        }
        silent.stream().filter(asking::add).forEach(this::ping);
        runtime.schedule(RETRY_NANOS, () -> ask(round + 1));
    }

    private void ping(String address) {
        runtime.connect(address, new Link.Handler() {
            @Override
            public void opened(Link link) {
                link.send(Message.newBuilder()
                        .setCall(1)
                        .setPing(Ping.getDefaultInstance())
                        .build());
            }

            @Override
            public void received(Link link, Message reply) {
                if (reply.getCluster() == 0) {
                    silent.remove(address);
                } else if (found.complete(false)) {
                    LOG.info("{} is in a cluster already, so this server joins it", address);
                }
                link.close();
            }

            @Override
            public void closed(Link link, String reason) {
                asking.remove(address);
            }
        });
    }
}

package dev.meander.client.internal.warm;

import static java.util.Objects.requireNonNull;

import dev.meander.client.AsyncClient;
import dev.meander.client.ClientOptions;
import dev.meander.client.Search;
import dev.meander.client.Write;
import dev.meander.geo.Geo;
import dev.meander.geo.Key;
import dev.meander.net.NettyRuntime;
import dev.meander.net.Security;
import dev.meander.protocol.Link;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Network;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Takes a client of its own through the usual calls to a {@link MadeUpCluster}, so that the JVM loads and compiles their code. Nothing
 * leaves the process.
 */
final class Rehearsal implements Network {
    /** Enough for the quick compiler. Five times as many gain nothing more. */
    static final int CALLS = 4000;

    private static final int CALLERS = 16;
    private static final int SERVERS = 24;
    private static final int RANGES = 400;
    private static final long READ_NANOS = 100_000;

    private static final AtomicBoolean PLAYED = new AtomicBoolean();

    private final Loop loop;
    private final BooleanSupplier wanted;
    private final Map<String, Link.Handler> servers = new HashMap<>();
    private final Random random = new Random(1);
    private final CompletableFuture<Integer> ended = new CompletableFuture<>();
    private int begun;
    private int succeeded;

    private Rehearsal(Loop loop, BooleanSupplier wanted) {
        this.loop = loop;
        this.wanted = wanted;
    }

    /** On a thread of its own, for as long as it is wanted, unless this JVM has had one. If it fails, the code is only colder. */
    @SuppressWarnings("FutureReturnValueIgnored") // Nobody is told how it ends.
    static void playOnce(BooleanSupplier wanted) {
        if (wanted.getAsBoolean() && PLAYED.compareAndSet(false, true)) {
            CompletableFuture<Object> over = new CompletableFuture<>();
            NettyRuntime runtime = NettyRuntime.start("meander-rehearsal", Security.none(), over::complete);
            over.thenRun(runtime::close);
            runtime.execute(() -> play(runtime, wanted).handle((calls, failure) -> over.complete(calls)));
        }
    }

    /** On the loop. Gives how many calls have succeeded. */
    static CompletableFuture<Integer> play(Loop loop, BooleanSupplier wanted) {
        return new Rehearsal(loop, wanted).play();
    }

    private CompletableFuture<Integer> play() {
        MadeUpCluster cluster = new MadeUpCluster(loop, READ_NANOS);
        IntStream.rangeClosed(1, SERVERS)
                .mapToObj(number -> "made-up:" + number)
                .forEach(address -> servers.put(address, cluster.addServer(address)));
        cluster.layOut(
                Stream.generate(() -> new Key(Geo.cell(degrees(), degrees()), 0))
                        .limit(RANGES),
                RANGES);
        AsyncClient client = AsyncClient.on(loop, this, ClientOptions.of("made-up:1"), () -> false);
        IntStream.range(0, CALLERS).forEach(caller -> keepCalling(client));
        return ended;
    }

    private void keepCalling(AsyncClient client) {
        if (begun < CALLS && wanted.getAsBoolean()) {
            var unused = call(client, begun++).whenComplete((result, failure) -> {
                if (failure != null) {
                    ended.completeExceptionally(failure);
                } else {
                    succeeded++;
                    keepCalling(client);
                }
            });
        } else if (succeeded == begun) {
            ended.complete(succeeded);
        }
    }

    private CompletableFuture<?> call(AsyncClient client, int number) {
        String id = Integer.toString(number);
        Search circle =
                Search.circle(degrees(), degrees(), 100 + random.nextInt(900)).layers(MadeUpCluster.LAYER);
        return switch (number % 16) {
            case 0 -> client.delete(MadeUpCluster.LAYER, id);
            case 1, 2, 3, 4, 5 -> client.write(Write.put(MadeUpCluster.LAYER, id, degrees(), degrees(), new byte[100]));
            case 6, 7, 8, 9, 10 -> client.search(circle);
            default -> client.search(circle.nearest(MadeUpCluster.NEAREST));
        };
    }

    /** Within a town, so that some searches cross ranges. */
    private double degrees() {
        return 10 + random.nextDouble(0.2);
    }

    @Override
    public Link connect(String address, Link.Handler handler) {
        return new Pipe(loop, handler, requireNonNull(servers.get(address)));
    }

    @Override
    public void listen(String address, Link.Handler handler) {
        throw new UnsupportedOperationException("a client does not listen");
    }
}

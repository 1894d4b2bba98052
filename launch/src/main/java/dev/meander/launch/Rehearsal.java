package dev.meander.launch;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.meander.client.AsyncClient;
import dev.meander.client.MeanderClient;
import dev.meander.client.Search;
import dev.meander.client.Write;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine;

/**
 * Takes three servers in one process through what a real one meets: a first start, calls, a restart of all with data, and the
 * loss of a peer. Java records the code that this uses, for the {@link AotCache}. The items are made up, and the servers listen
 * on loopback.
 */
final class Rehearsal {
    private static final Duration PATIENCE = Duration.ofMinutes(10);
    private static final int ITEMS = 20_000;
    private static final int CALLS = 6000;
    private static final int CALLERS = 32;
    private static final List<String> LAYERS = List.of("bikes", "lockers", "places");

    private final Path dir;
    private final List<String> addresses =
            Stream.generate(Ports::anyFree).limit(3).toList();
    private final Random random = new Random(1);

    private record Server(ServerProcess process, Thread thread, String metrics) {
        void awaitReady() {
            var _ = Starting.poll(PATIENCE, () -> serves("readyz") && serves("metrics"));
        }

        private boolean serves(String path) {
            try (InputStream page =
                    URI.create("http://" + metrics + "/" + path).toURL().openStream()) {
                return page.readAllBytes().length > 0;
            } catch (IOException notYet) {
                return false;
            }
        }

        void end() {
            process.end();
            Uninterruptibles.joinUninterruptibly(thread);
        }
    }

    private Rehearsal(Path dir) {
        this.dir = dir;
    }

    public static void main(String[] args) {
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> {
            failure.printStackTrace();
            Runtime.getRuntime().halt(1);
        });
        // Whoever waits for it may have been killed.
        var _ = new CompletableFuture<Integer>()
                .completeOnTimeout(1, PATIENCE.toSeconds(), TimeUnit.SECONDS)
                .thenAccept(Runtime.getRuntime()::halt);
        CompilerPriority.lower();
        new Rehearsal(Path.of(args[0])).play();
        System.exit(0);
    }

    private void play() {
        List<Server> servers = startAll();
        servers.forEach(Server::awaitReady);
        try (MeanderClient client = MeanderClient.connect(String.join(",", addresses))) {
            for (int first = 0; first < ITEMS; first += 500) {
                List<Write> items =
                        IntStream.range(first, first + 500).mapToObj(this::put).toList();
                client.async().batch(items).exceptionally(_ -> List.of()).join();
            }
            call(client.async(), CALLS / 10);
            servers.forEach(Server::end);
            servers = startAll();
            call(client.async(), CALLS / 10);
            servers.forEach(Server::awaitReady);
            call(client.async(), CALLS);
            servers.getFirst().end();
            call(client.async(), CALLS / 10);
        }
        servers.forEach(Server::end);
    }

    private List<Server> startAll() {
        return IntStream.range(0, addresses.size()).mapToObj(this::start).toList();
    }

    private Server start(int number) {
        String metrics = Ports.anyFree();
        List<String> args = new ArrayList<>(List.of(
                "--dir=" + dir.resolve("n" + number),
                "--zone=z" + number,
                "--listen=" + addresses.get(number),
                "--join=" + String.join(",", addresses),
                "--metrics=" + metrics,
                "--set=memory.mb=96",
                "--set=range.max-items=2000"));
        if (number == 0) {
            args.addAll(List.of("--init", "--at-once"));
        }
        ServerProcess server = new ServerProcess();
        new CommandLine(server).parseArgs(args.toArray(String[]::new));
        Thread thread = Thread.ofPlatform().start(() -> {
            try {
                server.run();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        return new Server(server, thread, metrics);
    }

    /** Failures are a part of the play. */
    private void call(AsyncClient client, int calls) {
        Semaphore callers = new Semaphore(CALLERS);
        for (int i = 0; i < calls; i++) {
            callers.acquireUninterruptibly();
            var _ = anyCall(client).whenComplete((_, _) -> callers.release());
        }
        callers.acquireUninterruptibly(CALLERS);
    }

    private CompletableFuture<?> anyCall(AsyncClient client) {
        int item = random.nextInt(ITEMS);
        Search near = Search.circle(latitude(item), longitude(item), random.nextInt(100, 2000));
        return switch (random.nextInt(40)) {
            case 0 -> client.get(layer(item), id(item));
            case 1 -> client.delete(layer(item), id(item));
            case 2 -> client.write(put(item).fields(Map.of("charge", item % 100)));
            case 3, 4, 5, 6, 7, 8, 9, 10 -> client.write(put(item));
            case 11 -> client.search(near.layers(layer(item)).where("charge", ">", 50));
            case 12 -> client.search(near);
            case 13, 14, 15, 16, 17, 18, 19 -> client.search(near.layers(layer(item)));
            default -> client.search(near.layers(layer(item)).nearest(random.nextInt(10, 50)));
        };
    }

    /** Mostly near its last place. */
    private Write put(int item) {
        double off = random.nextGaussian() * (random.nextInt(10) == 0 ? 0.03 : 0.0005);
        byte[] value = new byte[random.nextInt(50, 150)];
        return Write.put(layer(item), id(item), latitude(item) + off, longitude(item) - off, value);
    }

    private static String layer(int item) {
        return LAYERS.get(item % LAYERS.size());
    }

    private static String id(int item) {
        return UUID.nameUUIDFromBytes(Integer.toString(item).getBytes(US_ASCII)).toString();
    }

    private static double latitude(int item) {
        return 52.45 + item % 141 * 0.0007;
    }

    private static double longitude(int item) {
        int column = item / 141;
        return 13.3 + column * 0.0011;
    }
}

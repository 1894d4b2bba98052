package dev.meander.net;

import com.sun.management.ThreadMXBean;
import dev.meander.protocol.Link;
import dev.meander.wire.Message;
import dev.meander.wire.QueryRequest;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** CPU and garbage per round trip on loopback, and how late timers fire. With a credentials folder, over TLS. */
final class RoundTripBench {
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private static final Message QUERY = Message.newBuilder()
            .setCall(1)
            .setCluster(1)
            .setQuery(QueryRequest.newBuilder()
                    .setLat(48.2)
                    .setLon(16.4)
                    .setRadiusM(500)
                    .addLayers("bikes"))
            .build();

    private long replies;
    private long wanted;
    private long unsent;

    public static void main(String[] args) throws Exception {
        try (Probe server = new Probe(args.length == 0 ? Security.none() : Security.load(Path.of(args[0], "node")));
                Probe client =
                        new Probe(args.length == 0 ? Security.none() : Security.load(Path.of(args[0], "read")))) {
            int port = server.listen();
            List<Link> links = new ArrayList<>();
            while (links.size() < 32) {
                links.add(client.open(port));
            }
            for (int round = 0; round < 4; round++) {
                System.out.println(round == 0 ? "warming up" : "round " + round);
                for (int bytes : new int[] {0, 16_000, 160_000}) {
                    new RoundTripBench().run(server, client, links.subList(0, 1), bytes, 1);
                    new RoundTripBench().run(server, client, links, bytes, 32);
                    new RoundTripBench().run(server, client, links.subList(0, 1), bytes, 32);
                }
            }
            timers(server.runtime);
        }
    }

    private void run(Probe server, Probe client, List<Link> links, int bytes, int depth) {
        Message reply = Samples.rows(1, bytes);
        CompletableFuture<Void> done = new CompletableFuture<>();
        wanted = 400_000_000 / (bytes / 2 + 1500 + 25_000 * links.size() / depth);
        unsent = wanted - depth;
        server.onMessage = (from, request) -> from.send(reply.toBuilder().build());
        client.onMessage = (from, answer) -> {
            if (unsent-- > 0) {
                from.send(QUERY.toBuilder().build());
            }
            if (++replies == wanted) {
                done.complete(null);
            }
        };
        long[] serverBefore = server.ask(RoundTripBench::usage);
        long[] clientBefore = client.ask(RoundTripBench::usage);
        client.run(() -> {
            for (int i = 0; i < depth; i++) {
                links.get(i % links.size()).send(QUERY);
            }
        });
        done.join();
        System.out.printf(
                "%7d B, %2d in flight on %2d links: server %s, client %s%n",
                bytes, depth, links.size(), since(server, serverBefore), since(client, clientBefore));
    }

    private String since(Probe probe, long[] before) {
        long[] now = probe.ask(RoundTripBench::usage);
        return "%6.2f us %6d B".formatted((now[0] - before[0]) / 1e3 / wanted, (now[1] - before[1]) / wanted);
    }

    private static long[] usage() {
        return new long[] {THREADS.getCurrentThreadCpuTime(), THREADS.getCurrentThreadAllocatedBytes()};
    }

    private static void timers(NettyRuntime runtime) {
        for (long delay : new long[] {200_000, 2_000_000, 20_500_000}) {
            long[] late = new long[200];
            for (int i = 0; i < late.length; i++) {
                CompletableFuture<Long> fired = new CompletableFuture<>();
                runtime.execute(() -> {
                    long due = runtime.nanos() + delay;
                    runtime.schedule(delay, () -> fired.complete(runtime.nanos() - due));
                });
                late[i] = fired.join() / 1000;
            }
            Arrays.sort(late);
            System.out.printf("a timer of %d us is late by %d us (p99 %d)%n", delay / 1000, late[100], late[197]);
        }
    }
}

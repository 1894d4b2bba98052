package dev.meander.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import dev.meander.client.internal.rows.Chunk;
import dev.meander.client.internal.rows.HashPage;
import dev.meander.client.internal.rows.SeenNames;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Link;
import dev.meander.protocol.Network;
import dev.meander.wire.Message;
import dev.meander.wire.QueryRequest;
import dev.meander.wire.WriteReply;
import dev.meander.wire.WriteResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Times the client's own work, encoding and parsing included, against replies that were made beforehand. Run its main.
 */
final class LogicBenchmark implements Network {
    private static final int PLACES = 128;
    private static final int RANGES = 64;

    private final FakeCluster cluster = new FakeCluster(9, 1);
    private final Map<List<Object>, byte[]> replies = new HashMap<>();
    private final Random random = new Random(1);
    private final double[] lats = random.doubles(PLACES, 10.005, 10.02).toArray();
    private final double[] lons = random.doubles(PLACES, 10.005, 10.02).toArray();
    private final AsyncClient client;
    private long checksum;

    private LogicBenchmark() {
        for (int i = 0; i < 15_000; i++) {
            cluster.store.put(
                    FakeStore.name("bikes", "bike-" + i),
                    10 + random.nextDouble(0.025),
                    10 + random.nextDouble(0.025),
                    ByteString.copyFrom(new byte[128]));
        }
        List<Key> keys = List.copyOf(cluster.store.ground.keySet());
        for (int i = 1; i < RANGES; i++) {
            int third = 3 * i / RANGES;
            cluster.place(new Span(keys.get(i * keys.size() / RANGES), Key.FIRST_HOME), 1, 2, 3 + third);
        }
        client = AsyncClient.on(cluster.loop, this, ClientOptions.of("n:1"));
        cluster.loop.await(client.ready());
    }

    public static void main(String[] args) {
        LogicBenchmark bench = new LogicBenchmark();
        for (int round = 0; round < 3; round++) {
            bench.time(
                    "10 items",
                    i -> Search.circle(bench.lats[i], bench.lons[i], 40).layers("bikes"));
            bench.time(
                    "100 items",
                    i -> Search.circle(bench.lats[i], bench.lons[i], 127).layers("bikes"));
            bench.time(
                    "nearest 20",
                    i -> Search.circle(bench.lats[i], bench.lons[i], 300)
                            .layers("bikes")
                            .nearest(20));
        }
        bench.timeBatches();
        timeDeduplication();
    }

    private void time(String what, IntFunction<Search> searches) {
        long best = Long.MAX_VALUE;
        for (int round = 0; round < 15; round++) {
            long start = System.nanoTime();
            for (int i = 0; i < 80 * PLACES; i++) {
                Answer answer = cluster.loop.await(client.search(searches.apply(i % PLACES)));
                for (Cursor cursor = answer.cursor(); cursor.next(); ) {
                    checksum += cursor.valueLength();
                }
            }
            best = Math.min(best, System.nanoTime() - start);
        }
        System.out.printf("%-12s %5.2f us a query (checksum %d)%n", what, best / (80e3 * PLACES), checksum);
    }

    private void timeBatches() {
        byte[] value = new byte[128];
        List<Write> writes = IntStream.range(0, 8192)
                .mapToObj(i -> Write.put("a", "item-" + i, 1, 2, value))
                .toList();
        for (int round = 0; round < 4; round++) {
            long start = System.nanoTime();
            for (int i = 0; i < 200; i++) {
                checksum += cluster.loop.await(client.batch(writes)).size();
            }
            System.out.printf("batch %.2f us a write%n", (System.nanoTime() - start) / (200e3 * writes.size()));
        }
    }

    private static Message saved(Message request) {
        WriteReply.Builder reply = WriteReply.newBuilder();
        for (int i = 0; i < request.getWrite().getWritesCount(); i++) {
            reply.addResults(WriteResult.newBuilder().setVersion(1));
        }
        return Message.newBuilder()
                .setCall(request.getCall())
                .setWriteReply(reply)
                .build();
    }

    private static void timeDeduplication() {
        int names = 5_000_000;
        List<Chunk> pages = IntStream.range(0, names / 1000)
                .mapToObj(i -> FakeStore.numbered("a", 1000 * i, 1000))
                .flatMap(List::stream)
                .toList();
        for (int round = 0; round < 3; round++) {
            SeenNames seen = new SeenNames(1, 2, 1500, new HashPage.Pool());
            long start = System.nanoTime();
            pages.forEach(page -> FakeStore.addAll(seen, page));
            System.out.printf(
                    "deduplication %.0f ns and %.1f bytes a name%n",
                    (System.nanoTime() - start) / (double) names, seen.bytes() / (double) names);
        }
    }

    private Message canned(FakeServer server, Message request) {
        QueryRequest query = request.getQuery();
        List<Object> key = List.of(server.id, query.getLat(), query.getRadiusM(), query.getSpansCount());
        byte[] bytes =
                replies.computeIfAbsent(key, absent -> server.handle(request).toByteArray());
        CodedInputStream in = UnsafeByteOperations.unsafeWrap(bytes).newCodedInput();
        in.enableAliasing(true);
        try {
            return Message.newBuilder().mergeFrom(in).setCall(request.getCall()).build();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public Link connect(String address, Link.Handler handler) {
        FakeServer server = cluster.server(Integer.parseInt(address.substring(2)));
        Link link = new Link() {
            @Override
            public void send(Message request) {
                checksum += request.toByteArray().length;
                Message reply = request.hasQuery()
                        ? canned(server, request)
                        : request.hasWrite() ? saved(request) : server.handle(request);
                cluster.loop.schedule(20_000, () -> handler.received(this, reply));
            }

            @Override
            public boolean writable() {
                return true;
            }

            @Override
            public Access access() {
                return Access.READ;
            }

            @Override
            public void close() {}
        };
        cluster.loop.execute(() -> handler.opened(link));
        return link;
    }

    @Override
    public void listen(String address, Link.Handler handler) {
        throw new UnsupportedOperationException();
    }
}

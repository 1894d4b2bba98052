package dev.meander.client.internal.warm;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.meander.client.internal.rows.Chunk;
import dev.meander.geo.Circle;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Claim;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.ClusterMap.Route;
import dev.meander.protocol.Flat;
import dev.meander.protocol.FlatReply;
import dev.meander.protocol.FlatRequest;
import dev.meander.protocol.Ids;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Link;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Pong;
import dev.meander.protocol.Protocol;
import dev.meander.protocol.RowGroup;
import dev.meander.protocol.WholeAnswer;
import dev.meander.protocol.Wire;
import dev.meander.wire.LocateReply;
import dev.meander.wire.Members;
import dev.meander.wire.Message;
import dev.meander.wire.QueryRequest;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RangeHint;
import dev.meander.wire.Server;
import dev.meander.wire.Warmth;
import dev.meander.wire.WireItem;
import dev.meander.wire.WriteReply;
import dev.meander.wire.WriteResult;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Servers in three zones that store nothing. Their replies have the form of real ones, and the same few rows every time. */
public final class MadeUpCluster {
    static final String LAYER = "bikes";
    static final int NEAREST = 30;

    private static final long CLUSTER = 1;
    private static final int VERSION = Protocol.SERVERS.versions.newest();
    private static final int NEIGHBOURS_TOGETHER = 32;
    private static final int WRITES_SLOWER = 16;

    private final Loop loop;
    private final long readNanos;
    private final ClusterMap map = new ClusterMap(1);
    private final Random random = new Random(1);
    private final ByteString nearest = rows(NEAREST);
    private final ByteString everything = rows(100);
    private long ranges;

    /** A read takes from {@code readNanos} to twice that. */
    public MadeUpCluster(Loop loop, long readNanos) {
        this.loop = loop;
        this.readNanos = readNanos;
    }

    /** Returns what serves its links. */
    public Link.Handler addServer(String address) {
        int id = map.serverCount() + 1;
        map.learn(Server.newBuilder()
                .setId(id)
                .setName("n" + id)
                .setAddress(address)
                .build());
        return new MadeUpServer(id);
    }

    /** Once the servers are there: cuts the ground at these keys, and the homes so many times. */
    public void layOut(Stream<Key> ground, int homes) {
        place(Span.GROUND, ground, NEIGHBOURS_TOGETHER);
        place(Span.HOMES, LongStream.range(0, homes).mapToObj(n -> name(n).homeKey()), 1);
    }

    private void place(Span all, Stream<Key> inner, int together) {
        List<Key> cuts = Stream.concat(Stream.of(all.start(), all.end()), inner)
                .sorted()
                .distinct()
                .toList();
        List<Long> voters = List.of();
        for (int i = 0; i + 1 < cuts.size(); i++) {
            if (i % together == 0) {
                voters = IntStream.rangeClosed(1, 3)
                        .mapToObj(zone -> Ids.replica(zone + 3L * random.nextInt(map.serverCount() / 3), 0))
                        .toList();
            }
            map.learn(RangeHint.newBuilder()
                    .setRange(RangeDescriptor.newBuilder()
                            .setId(++ranges)
                            .setSpan(Wire.of(new Span(cuts.get(i), cuts.get(i + 1))))
                            .setGeneration(1)
                            .setRetentionMs(30_000)
                            .setMembers(Members.newBuilder().addAllVoters(voters))
                            .addAllReaders(voters))
                    .setLeader(Ids.nodeOf(voters.get(random.nextInt(3))))
                    .setTerm(1)
                    .build());
        }
    }

    private static ItemName name(long number) {
        String id = new UUID(number, number).toString();
        return ItemName.of(LAYER.getBytes(UTF_8), id.getBytes(UTF_8));
    }

    private static ByteString rows(int count) {
        WireItem item = WireItem.newBuilder()
                .setValue(ByteString.copyFrom(new byte[131]))
                .setVersion(1)
                .build();
        List<byte[]> rows = IntStream.range(0, count)
                .mapToObj(n -> Chunk.stored(name(n), item, true, true))
                .toList();
        return ByteString.copyFrom(RowGroup.of(LAYER, rows));
    }

    private final class MadeUpServer implements Link.Handler {
        private final long id;

        MadeUpServer(long id) {
            this.id = id;
        }

        @Override
        public void receivedFlat(Link link, Flat frame) {
            FlatRequest request = (FlatRequest) frame;
            after(readNanos, () -> {
                if (request.query() == null) {
                    new Pong(header(request.call()), id, id, 0).sendOn(link);
                } else {
                    WholeAnswer answer = answer(request.call(), request.query());
                    link.endFlat(answer.beginOn(link, answer.rowGroups().size())
                            .put(answer.rowGroups().asReadOnlyByteBuffer()));
                }
            });
        }

        @Override
        public void received(Link link, Message request) {
            if (request.getCall() != 0) {
                after(request.hasWrite() ? WRITES_SLOWER * readNanos : readNanos, () -> link.send(reply(request)));
            }
        }

        private void after(long leastNanos, Runnable task) {
            loop.schedule(random.nextLong(leastNanos, 2 * leastNanos), task);
        }

        private FlatReply.Header header(long call) {
            return new FlatReply.Header(call, CLUSTER, VERSION, Warmth.WARM, 0, loop.wallMicros(), loop.nanos());
        }

        private Message reply(Message request) {
            Message.Builder reply = new Pong(header(request.getCall()), id, id, 0).toMessage().toBuilder();
            switch (request.getBodyCase()) {
                case MAP -> reply.setMapReply(map.changesSince(request.getMap()));
                case LOCATE -> reply.setLocateReply(LocateReply.getDefaultInstance());
                case QUERY -> {
                    QueryRequest query = request.getQuery();
                    reply = answer(request.getCall(), query).toMessage().toBuilder();
                    reply.getQueryReplyBuilder().setWindowMicros(query.getWindowMicros());
                    if (query.getSpansCount() > 0) {
                        reply.getQueryReplyBuilder()
                                .setWhole(false)
                                .clearAnswered()
                                .addAllAnswered(query.getSpansList());
                    }
                    if (request.getNewLease()) {
                        reply.clearLease();
                    }
                }
                case WRITE -> {
                    WriteReply.Builder results = reply.getWriteReplyBuilder();
                    for (int i = 0; i < request.getWrite().getWritesCount(); i++) {
                        results.addResults(WriteResult.newBuilder().setVersion(loop.wallMicros()));
                    }
                }
                default -> {}
            }
            return reply.build();
        }

        /** For all the ground of the circle, by the lease of the first range there that it holds. */
        private WholeAnswer answer(long call, QueryRequest query) {
            double reach = Math.min(query.getRadiusM(), query.getLimit() > 0 ? 100 : 1000);
            List<Route> read = new Circle(query.getLat(), query.getLon(), reach)
                    .covering().stream()
                            .flatMap(span -> map.routes(span).stream())
                            .distinct()
                            .toList();
            Claim claim = read.stream()
                    .filter(route -> Wire.replicaOn(route.range(), id) != 0)
                    .limit(1)
                    .map(route -> Claim.voters(route.range().getMembers()))
                    .map(voters -> new Claim(
                            Long.MAX_VALUE / 2,
                            new long[][] {voters},
                            LongStream.of(voters).map(Ids::nodeOf).toArray()))
                    .findFirst()
                    .orElse(null);
            return new WholeAnswer(
                    header(call),
                    20,
                    loop.wallMicros() / 1000,
                    false,
                    loop.nanos(),
                    read.stream().map(Route::span).toList(),
                    claim,
                    false,
                    query.getLimit() > 0 ? nearest : everything);
        }
    }
}

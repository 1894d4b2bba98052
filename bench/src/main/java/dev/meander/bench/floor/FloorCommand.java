package dev.meander.bench.floor;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Streams;
import com.google.common.net.HostAndPort;
import dev.meander.bench.Bench;
import dev.meander.bench.Output;
import dev.meander.bench.WorldOptions;
import dev.meander.bench.report.Figures;
import dev.meander.bench.report.Result;
import dev.meander.bench.report.Tally;
import dev.meander.bench.traffic.Generated;
import dev.meander.bench.traffic.Mix;
import dev.meander.bench.traffic.Operation.Query;
import dev.meander.bench.traffic.Pace;
import dev.meander.bench.traffic.Stadium;
import dev.meander.bench.world.Shard;
import dev.meander.bench.world.World;
import dev.meander.geo.Circle;
import dev.meander.net.Security;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "floor",
        sortOptions = false,
        description = "The same traffic on bare servers, which only send answers of its sizes and commit its writes.")
public final class FloorCommand implements Callable<Integer> {
    /** An item's position, version and lengths in a reply. */
    private static final int HEADER_BYTES = 20;

    private static final int SAMPLE_QUERIES = 20_000;

    @Option(names = "--rate", paramLabel = "N", description = "Operations a second from this process. Default: 5000.")
    private double rate = 5000;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "How long is measured. Default: 30.")
    private double seconds = 30;

    @Option(names = "--warmup", paramLabel = "SECONDS", description = "Traffic before that. Default: 10.")
    private double warmUpSeconds = 10;

    @Option(names = "--servers", paramLabel = "N", description = "Bare servers to run in this process. Default: 3.")
    private int localServers = 3;

    @Option(
            names = "--join",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "All bare servers, if they run elsewhere.")
    private List<String> join = List.of();

    @Option(names = "--serve", paramLabel = "I", description = "Send no load, but be server I (from 0) of --join.")
    private @Nullable Integer serve;

    @Option(names = "--insecure", description = "Serve beyond loopback: whoever can connect can load this machine.")
    private boolean insecure;

    @Option(names = "--dir", paramLabel = "FOLDER", description = "On the disk to sync. Default: the current one.")
    private Path folder = Path.of(".");

    @Mixin
    private Output output = new Output();

    @Mixin
    private WorldOptions data = new WorldOptions();

    @Mixin
    private Mix mix = new Mix();

    @Override
    public Integer call() throws IOException, InterruptedException {
        checkArgument(localServers >= 1 && localServers <= 64, "--servers must be from 1 to 64");
        checkArgument(serve == null || (serve >= 0 && serve < join.size()), "--serve needs a place in --join, from 0");
        List<InetSocketAddress> addresses = new ArrayList<>();
        for (String address : join) {
            HostAndPort parts = HostAndPort.fromString(address);
            checkArgument(parts.hasPort(), "an address is host:port, not '%s'", address);
            addresses.add(new InetSocketAddress(parts.getHost(), parts.getPort()));
        }
        List<BareServer> servers = new ArrayList<>();
        try {
            if (serve != null) {
                Security security = insecure ? Security.insecure() : Security.none();
                servers.add(new BareServer(security.listenAddress(join.get(serve)), folder));
                servers.getFirst().start(followers(addresses, serve));
                output.progress("Serving on " + join.get(serve));
                Thread.sleep(Long.MAX_VALUE);
            }
            while (join.isEmpty() && servers.size() < localServers) {
                servers.add(new BareServer(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), folder));
                addresses.add(servers.getLast().address());
            }
            IntStream.range(0, servers.size()).forEach(i -> servers.get(i).start(followers(addresses, i)));
            output.print(measure(addresses));
            return 0;
        } finally {
            servers.forEach(BareServer::close);
        }
    }

    private static List<InetSocketAddress> followers(List<InetSocketAddress> all, int leader) {
        return IntStream.range(1, Math.min(3, all.size()))
                .mapToObj(i -> all.get((leader + i) % all.size()))
                .toList();
    }

    private Map<String, Object> measure(List<InetSocketAddress> servers) throws IOException, InterruptedException {
        Generated traffic = traffic(Pace.steady(rate, warmUpSeconds, seconds));
        int[] sizes = answerSizes();
        try (BareLoad load = new BareLoad(servers, sizes)) {
            long origin = System.nanoTime() + traffic.warmUpNanos() + 200_000_000;
            int lanes = Bench.lanesFor(rate);
            for (int lane = 0; lane < lanes; lane++) {
                load.start(traffic.operations(lane, lanes), origin);
            }
            TimeUnit.NANOSECONDS.sleep(origin - System.nanoTime());
            long clientNanos = load.cpuNanos();
            long serverNanos = load.serverCpuNanos();
            TimeUnit.NANOSECONDS.sleep(origin + traffic.durationNanos() - System.nanoTime());
            Tally total = load.finish();
            total.add(Tally.Count.CLIENT_CPU_MICROS, (load.cpuNanos() - clientNanos) / 1000);
            total.add(Tally.Count.SERVER_CPU_MICROS, (load.serverCpuNanos() - serverNanos) / 1000);
            Map<String, Object> figures = Figures.of(new Result(seconds, List.of(total), new Tally(), List.of()));
            figures.keySet()
                    .removeIf(name -> !name.matches("seconds|ops_.*|queries|writes|(query|write|client|server)_.*"));
            figures.put(
                    "answer_bytes_mean",
                    Math.round(Arrays.stream(sizes).average().orElse(0)));
            return figures;
        }
    }

    private Generated traffic(Pace pace) {
        return new Generated(data.world(), mix, new Stadium(), pace, Shard.WHOLE, true);
    }

    /** The sizes of the true answers to a sample of the queries. */
    private int[] answerSizes() {
        World world = data.world();
        Generated sample = traffic(Pace.steady(SAMPLE_QUERIES, 0, 1));
        double itemBytes = IntStream.range(0, 1000)
                .map(item -> HEADER_BYTES + world.id(world.items() - 1 - item).length() + world.value(item).length)
                .average()
                .orElseThrow();
        return Streams.stream(sample.operations(0, 1)).toList().parallelStream()
                .filter(Query.class::isInstance)
                .mapToInt(query -> (int) Math.min(Bare.MAX_ANSWER_BYTES, 1 + itemBytes * matches(world, (Query) query)))
                .toArray();
    }

    /** A nearest search is taken to find its N. */
    private static long matches(World world, Query query) {
        if (query.limit() > 0) {
            return query.limit();
        }
        Circle circle = new Circle(query.centre().lat(), query.centre().lon(), query.radiusMeters());
        long[] count = {0};
        world.forEachAround(query.centre(), query.radiusMeters(), item -> {
            if (query.covers(world.layers().of(item))) {
                var at = world.position(item);
                count[0] += circle.contains(at.lat(), at.lon()) ? 1 : 0;
            }
        });
        return count[0];
    }
}

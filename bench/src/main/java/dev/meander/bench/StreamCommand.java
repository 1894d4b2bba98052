package dev.meander.bench;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.meander.bench.traffic.State.checksum;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.meander.bench.report.CpuMeter;
import dev.meander.bench.world.Layers;
import dev.meander.bench.world.Noise;
import dev.meander.bench.world.World;
import dev.meander.client.Answer;
import dev.meander.client.Cursor;
import dev.meander.client.Item;
import dev.meander.client.MeanderClient;
import dev.meander.client.Search;
import dev.meander.geo.Geo;
import dev.meander.launch.ClusterOptions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "stream", description = "Read all the generated items as one answer, again and again, and check it.")
final class StreamCommand implements Callable<Integer> {
    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Option(names = "--duration", paramLabel = "SECONDS", description = "No stream starts later. Default: 10.")
    private double seconds = 10;

    @Mixin
    private WorldOptions data = new WorldOptions();

    @Mixin
    private Output output = new Output();

    private long sum;

    @Override
    public Integer call() {
        checkArgument(seconds >= 0 && seconds <= 7200, "--duration must be from 0 to 7200");
        World world = data.world();
        long expected = LongStream.range(0, world.items())
                .parallel()
                .map(number -> hash(world.item(number)))
                .sum();
        Search all = Search.circle(0, 0, Geo.MAX_DISTANCE_METERS).layers(Layers.NAMES.toArray(String[]::new));
        List<Long> rates = new ArrayList<>();
        int wrong = 0;
        CpuMeter cpu = new CpuMeter(() -> List.of(ProcessHandle.current()));
        try (MeanderClient client = cluster.connect()) {
            cpu.microsSinceLastCall();
            long began = System.nanoTime();
            do {
                long start = System.nanoTime();
                sum = 0;
                client.stream(all, this::read);
                rates.add(Math.round(world.items() * 1e9 / (System.nanoTime() - start)));
                wrong += sum == expected ? 0 : 1;
            } while (System.nanoTime() - began < seconds * 1e9);
        }
        Map<String, Object> figures = new LinkedHashMap<>();
        figures.put("streams", rates.size());
        figures.put("wrong", wrong);
        figures.put("items_per_second_first", rates.getFirst());
        Collections.sort(rates);
        figures.put("items_per_second_median", rates.get(rates.size() / 2));
        figures.put("items_per_second_best", rates.getLast());
        figures.put("client_cpu_ns_per_item", cpu.microsSinceLastCall() * 1000 / rates.size() / world.items());
        output.print(figures);
        return wrong == 0 ? 0 : 1;
    }

    private void read(Answer page) {
        for (Cursor row = page.cursor(); row.next(); ) {
            int id = checksum(row.bytes(), row.idOffset(), row.idLength());
            sum += hash(id, checksum(row.bytes(), row.valueOffset(), row.valueLength()), row.lat(), row.lon());
        }
    }

    private static long hash(Item item) {
        byte[] id = item.id().getBytes(UTF_8);
        return hash(checksum(id, 0, id.length), checksum(item.value(), 0, item.value().length), item.lat(), item.lon());
    }

    private static long hash(int id, int value, double lat, double lon) {
        return Noise.of(Noise.of(Noise.of(id, value), Double.doubleToLongBits(lat)), Double.doubleToLongBits(lon));
    }
}

package dev.meander.bench.peers;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.meander.bench.world.Shard;
import dev.meander.bench.world.Stock;
import dev.meander.client.Answer;
import dev.meander.client.AsyncClient;
import dev.meander.client.Cursor;
import dev.meander.client.MeanderClient;
import dev.meander.client.Outcome;
import dev.meander.client.Search;
import dev.meander.client.Write;
import dev.meander.launch.LocalCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Three servers with their defaults, through the Java client. */
final class Meander implements Contender {
    final LocalCluster cluster;

    private final List<MeanderClient> clients = new ArrayList<>();
    private final Places places;
    private int opened;

    Meander(Programs programs, Places places) throws IOException {
        this.places = places;
        cluster = start(programs);
        while (clients.size() < Trial.PIPELINES) {
            clients.add(cluster.connect());
            programs.onClose(clients.getLast()::close);
        }
        new Stock(places.world, Shard.WHOLE, clients, _ -> {}).load();
        List<Write> fleet = new ArrayList<>();
        places.forEachOfFleet(
                spot -> fleet.add(Write.put(Places.FLEET, spot.id(), spot.lat(), spot.lon(), places.world.value(0))
                        .fields(Map.of("battery", Places.battery(spot), "state", "free"))));
        for (Outcome outcome : clients.getFirst().batch(fleet)) {
            if (!outcome.saved()) {
                throw new IOException("could not load the fleet: " + outcome);
            }
        }
    }

    static LocalCluster start(Programs programs) throws IOException {
        LocalCluster cluster = LocalCluster.create(programs.dir.resolve("meander"), 3, Map.of());
        cluster.names().forEach(name -> cluster.prefix(name, programs.pin));
        cluster.prefix(LocalCluster.GATEWAY, programs.pin);
        programs.onClose(cluster::kill);
        cluster.start();
        return cluster;
    }

    @Override
    public String name() {
        return "meander";
    }

    @Override
    public double toleranceMeters() {
        return 0;
    }

    @Override
    public List<ProcessHandle> processes() {
        return processes(cluster.names().stream());
    }

    List<ProcessHandle> processes(Stream<String> names) {
        return names.map(name -> cluster.process(name).orElseThrow()).toList();
    }

    @Override
    public Session open() {
        return new Line(clients.get(opened++ % clients.size()).async(), places);
    }

    private record Line(AsyncClient client, Places places) implements Session {
        @Override
        public long count(List<Ask> asks) {
            return asks.stream().map(this::send).toList().stream()
                    .mapToLong(answer -> answer.join().size())
                    .sum();
        }

        @Override
        public void find(Ask ask, Consumer<Spot> found) {
            for (Cursor row = send(ask).join().cursor(); row.next(); ) {
                String value = places.hasValues(ask.layer()) ? new String(row.value(), US_ASCII) : "";
                found.accept(new Spot(row.id(), row.lat(), row.lon(), value));
            }
        }

        @Override
        public void close() {}

        private CompletableFuture<Answer> send(Ask ask) {
            Search search = Search.circle(ask.centre().lat(), ask.centre().lon(), ask.radiusMeters())
                    .layers(ask.layer())
                    .withoutFields();
            search = places.hasValues(ask.layer()) ? search : search.withoutValues();
            search = ask.battery() > 0 ? search.where("battery", ">=", ask.battery()) : search;
            return client.search(ask.limit() > 0 ? search.nearest(ask.limit()) : search);
        }
    }
}

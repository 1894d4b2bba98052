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
import java.util.stream.IntStream;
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
        for (String layer : List.of(Places.RARE, Places.PILE, Places.FLEET)) {
            List<Write> puts = new ArrayList<>();
            places.forEachExtra(layer, spot -> puts.add(put(layer, new Move(spot, places.world.value(0)))));
            for (Outcome outcome : clients.getFirst().batch(puts)) {
                if (!outcome.saved()) {
                    throw new IOException("could not load the layer " + layer + ": " + outcome);
                }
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

    /** The same question, for what comes after so many of the nearest items. */
    Ask skipping(Ask ask, int items) {
        Answer passed = new Line(clients.getFirst().async(), places)
                .send(new Ask(ask.layer(), ask.centre(), ask.radiusMeters(), items))
                .join();
        PageEnd end =
                new PageEnd(passed.next().orElseThrow(), passed.hits().getLast().distanceMeters());
        return new Ask(ask.layer(), ask.centre(), ask.radiusMeters(), ask.limit(), 0, end);
    }

    private static Write put(String layer, Move move) {
        Spot to = move.to();
        if (move.value() == null) {
            return Write.patch(layer, to.id()).at(to.lat(), to.lon());
        }
        Write put = Write.put(layer, to.id(), to.lat(), to.lon(), move.value());
        return layer.equals(Places.FLEET) ? put.fields(Map.of("battery", Places.battery(to), "state", "free")) : put;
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
        public void move(List<Move> moves) throws IOException {
            List<Write> writes =
                    moves.stream().map(move -> put(Places.MAIN, move)).toList();
            List<CompletableFuture<Boolean>> saved = writes.stream()
                    .map(write -> client.write(write).handle((_, failure) -> failure == null))
                    .toList();
            // An overloaded server refuses a single write, where a batch waits for it. The refusal's cost counts.
            List<Write> again = IntStream.range(0, writes.size())
                    .filter(i -> !saved.get(i).join())
                    .mapToObj(writes::get)
                    .toList();
            if (!again.isEmpty() && !client.batch(again).join().stream().allMatch(Outcome::saved)) {
                throw new IOException("Meander did not save a move");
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
            search = ask.limit() > 0 ? search.nearest(ask.limit()) : search;
            return client.search(
                    ask.after() == null ? search : search.after(ask.after().cursor()));
        }
    }
}

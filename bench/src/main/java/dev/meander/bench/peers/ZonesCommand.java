package dev.meander.bench.peers;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Sets;
import dev.meander.client.Geometries;
import dev.meander.client.Item;
import dev.meander.client.MeanderClient;
import dev.meander.client.Search;
import dev.meander.client.Shapes;
import dev.meander.client.Write;
import dev.meander.geo.Geometry;
import dev.meander.geo.Position;
import java.io.IOException;
import java.io.Writer;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "zones",
        description =
                "Start Meander and PostGIS, and compare their CPU and answers for the zones that contain a point.",
        sortOptions = false)
public final class ZonesCommand extends AgainstPostgis {
    private static final int DEPTH = 32;
    private static final int CHECKED = 640 * DEPTH;

    /** PostGIS's edges are straight on the map, and part from great circles by less than this. */
    private static final double TOLERANCE_METERS = 0.05;

    @Option(names = "--zones", paramLabel = "N", description = "Default: 100000.")
    private int count = 100_000;

    @Option(
            names = "--spacing",
            paramLabel = "N",
            description = "One zone for so many items of a city. Fewer make them overlap more. Default: 500.")
    private int spacing = 500;

    @Option(
            names = "--subdivide",
            paramLabel = "N",
            description = "The most vertices of a piece in PostGIS. Default: 32.")
    private int subdivide = 32;

    @Override
    void checkOptions() {
        checkArgument(count >= 100 && count <= 5_000_000, "--zones must be from 100 to 5000000");
        checkArgument(spacing >= 1 && spacing <= 800, "--spacing must be from 1 to 800");
    }

    @Override
    long compare(Programs programs, Postgres postgres, int lastRound) throws IOException, SQLException {
        Zones zones = new Zones(count, spacing);
        List<Geometry> all = IntStream.range(0, count)
                .parallel()
                .mapToObj(zone -> Geometries.polygon(zones.rings(zone)))
                .toList();
        Store<MeanderClient> ours = meander(
                programs,
                () -> IntStream.range(0, count)
                        .mapToObj(zone -> Write.put(Zones.LAYER, "z" + zone, all.get(zone), new byte[0]))
                        .iterator());
        load(postgres, all);
        Store<Connection> theirs = postgis(programs, postgres);
        long wrong = check(ours.connections().getFirst(), theirs.connections().getFirst(), zones, all);
        for (int round = 0; round <= lastRound; round++) {
            for (int depth : List.of(DEPTH, 1)) {
                int connections = depth == 1 ? Trial.SINGLES : Trial.PIPELINES;
                String trial = depth == 1 ? "single" : "pipelined";
                time(
                        trial,
                        ours,
                        round,
                        connections,
                        depth,
                        (client, calls, random) -> size(lookUp(client, draw(zones, random, calls))));
                time(
                        trial,
                        theirs,
                        round,
                        connections,
                        depth,
                        (connection, calls, random) -> size(lookUp(connection, draw(zones, random, calls))));
            }
        }
        figures.put("checked", CHECKED);
        return wrong;
    }

    private static long size(List<Set<String>> answers) {
        return answers.stream().mapToLong(Set::size).sum();
    }

    private static List<Set<String>> lookUp(MeanderClient client, List<Position> places) {
        List<CompletableFuture<Shapes>> calls = places.stream()
                .map(place -> client.async()
                        .containing(Search.point(place.lat(), place.lon()).layers(Zones.LAYER)))
                .toList();
        return calls.stream()
                .map(call -> call.join().items().stream().map(Item::id).collect(Collectors.toSet()))
                .toList();
    }

    private void load(Postgres server, List<Geometry> all) throws IOException, SQLException {
        long start = System.nanoTime();
        try (Connection connection = server.connect();
                Statement sql = connection.createStatement()) {
            sql.execute(
                    "CREATE EXTENSION postgis; CREATE EXTENSION pg_prewarm; CREATE TABLE zones (id text, g geometry)");
            try (Writer copy = Postgres.copyInto(connection, "zones")) {
                for (int zone = 0; zone < count; zone++) {
                    copy.write("z" + zone + "\t" + all.get(zone).toWkt() + "\n");
                }
            }
            sql.execute("CREATE TABLE pieces AS SELECT id, ST_Subdivide(g, " + subdivide + ") AS g FROM zones;"
                    + " CREATE INDEX pieces_g ON pieces USING gist (g); CLUSTER pieces USING pieces_g");
            sql.execute("VACUUM ANALYZE");
            sql.execute("SELECT pg_prewarm(oid) FROM pg_class WHERE relname LIKE 'pieces%'");
        }
        figures.put("postgis_load_s", PeersCommand.tenths((System.nanoTime() - start) / 1e9));
    }

    /** The driver caches prepared statements by their text, and pipelines those that come in one string. */
    private static List<Set<String>> lookUp(Connection connection, List<Position> places) throws SQLException {
        String one = "SELECT id FROM pieces WHERE ST_Intersects(g, ST_MakePoint(?, ?));";
        try (PreparedStatement statement = connection.prepareStatement(one.repeat(places.size()))) {
            for (int i = 0; i < places.size(); i++) {
                statement.setDouble(2 * i + 1, places.get(i).lon());
                statement.setDouble(2 * i + 2, places.get(i).lat());
            }
            statement.execute();
            List<Set<String>> answers = new ArrayList<>();
            do {
                answers.add(new HashSet<>());
                for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
                    answers.getLast().add(rows.getString(1));
                }
            } while (statement.getMoreResults());
            return answers;
        }
    }

    /** How many zones the two differ in, other than at an edge. */
    private long check(MeanderClient client, Connection connection, Zones zones, List<Geometry> all)
            throws SQLException {
        SplittableRandom random = new SplittableRandom(-1);
        long wrong = 0;
        try (PreparedStatement distance = connection.prepareStatement(
                "SELECT ST_Distance(ST_Boundary(?::geometry)::geography, ST_MakePoint(?, ?)::geography)")) {
            for (int done = 0; done < CHECKED; done += DEPTH) {
                List<Position> places = draw(zones, random, DEPTH);
                List<Set<String>> ours = lookUp(client, places);
                List<Set<String>> theirs = lookUp(connection, places);
                for (int i = 0; i < DEPTH; i++) {
                    for (String id : Sets.symmetricDifference(ours.get(i), theirs.get(i))) {
                        distance.setString(
                                1, all.get(Integer.parseInt(id.substring(1))).toWkt());
                        distance.setDouble(2, places.get(i).lon());
                        distance.setDouble(3, places.get(i).lat());
                        ResultSet row = distance.executeQuery();
                        wrong += row.next() && row.getDouble(1) < TOLERANCE_METERS ? 0 : 1;
                    }
                }
            }
        }
        return wrong;
    }

    private List<Position> draw(Zones zones, SplittableRandom random, int places) {
        return Stream.generate(() -> zones.place(count, random)).limit(places).toList();
    }
}

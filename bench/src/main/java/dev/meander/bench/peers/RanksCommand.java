package dev.meander.bench.peers;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.joining;

import dev.meander.bench.world.World;
import dev.meander.client.Cursor;
import dev.meander.client.MeanderClient;
import dev.meander.client.Search;
import dev.meander.client.Write;
import dev.meander.geo.Geo;
import dev.meander.geo.Position;
import java.io.IOException;
import java.io.Writer;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "ranks",
        description =
                "Start Meander and PostGIS, and compare their CPU and answers for the best by a field, and along a route.",
        sortOptions = false)
public final class RanksCommand extends AgainstPostgis {
    private static final String LAYER = "shops";
    private static final int CHECKED = 20;

    /** PostGIS measures along a route only on a map, whose scale changes by up to this share within 10 km. */
    private static final double MAP_ERROR = 0.003;

    private static final String COLUMNS = "id, lat, lon, value, rating";

    /** For the time, PostGIS gets its quickest queries, which go by Web Mercator and so are a little off at the rim. */
    private static final String BEST = "SELECT " + COLUMNS + ", sqrt(d) * ?, 0 FROM (SELECT *, rating <-> 5 AS k"
            + " FROM (SELECT *, (x - cx) * (x - cx) + (y - cy) * (y - cy) AS d FROM shops, (SELECT ?::float8 AS cx, ?::float8 AS cy, ?::float8 AS r) q) s"
            + " WHERE g && ST_Expand(ST_MakePoint(cx, cy), r) AND d <= r * r ORDER BY k FETCH FIRST 20 ROWS WITH TIES) best ORDER BY k, d LIMIT 20";

    private static final String ALONG =
            "WITH q AS MATERIALIZED (SELECT ?::geometry AS line, ?::float8 AS r, ?::float8 AS cos)"
                    + " SELECT " + COLUMNS
                    + ", ST_Distance(g, line) * cos, along FROM (SELECT DISTINCT ON (along, s.ctid) s.*, line, cos, ST_LineLocatePoint(line, g) AS along"
                    + " FROM q, ST_Subdivide(line, 5) piece, places s WHERE ST_DWithin(g, piece, r) ORDER BY along, s.ctid LIMIT ?) found";

    private static final String EXACT_BEST =
            "SELECT id, ST_Distance(e, c, false) AS d, 0 FROM shops, (SELECT ST_MakePoint(?, ?)::geography AS c) q"
                    + " WHERE ST_DWithin(e, c, ?, false) ORDER BY rating DESC, d LIMIT 20";

    private static final String EXACT_ALONG =
            "SELECT id, ST_Distance(e, c, false), ST_LineLocatePoint(m, g) * ST_Length(c, false)"
                    + " FROM shops, (SELECT ?::geography AS c, ?::geometry AS m) q WHERE ST_DWithin(e, c, ?, false)";

    private record Found(String id, double meters, double alongMeters) {}

    @Option(names = "--items", paramLabel = "N", description = "Default: 1000000.")
    private int count = 1_000_000;

    @Option(
            names = "--radius",
            paramLabel = "METERS",
            description = "Within which the 20 best are found. Default: 2000.")
    private double radius = 2000;

    @Option(names = "--width", paramLabel = "METERS", description = "To either side of a route of 10 km. Default: 100.")
    private double width = 100;

    @Override
    void checkOptions() {
        checkArgument(count >= 1000 && count <= 50_000_000, "--items must be from 1000 to 50000000");
        checkArgument(radius > 0 && radius <= 50_000, "--radius must be above 0 and at most 50000");
        checkArgument(width > 0 && width <= 1000, "--width must be above 0 and at most 1000");
    }

    @Override
    long compare(Programs programs, Postgres postgres, int lastRound) throws IOException, SQLException {
        World world = new World(1, count);
        Store<MeanderClient> ours = meander(
                programs,
                () -> IntStream.range(0, count)
                        .mapToObj(shop -> {
                            Position at = world.position(shop);
                            return Write.put(LAYER, "s" + shop, at.lat(), at.lon(), world.value(shop))
                                    .fields(Map.of("rating", rating(shop)));
                        })
                        .iterator());
        load(postgres, world);
        Store<Connection> theirs = postgis(programs, postgres);
        long wrong =
                check(world, ours.connections().getFirst(), theirs.connections().getFirst());
        for (int round = 0; round <= lastRound; round++) {
            time(
                    "best-20",
                    ours,
                    round,
                    Trial.SINGLES,
                    1,
                    (client, _, random) ->
                            read(client, best(place(world, random))).size());
            time("best-20", theirs, round, Trial.SINGLES, 1, (connection, _, random) -> {
                Position at = place(world, random);
                return read(connection, BEST, cos(at), x(at), y(at), radius / cos(at))
                        .size();
            });
            for (int limit : new int[] {Integer.MAX_VALUE, 20}) {
                // Servers refuse large answers while many wait.
                int connections = limit == 20 ? Trial.SINGLES : Trial.PIPELINES;
                String trial = limit == 20 ? "along-20" : "along";
                time(trial, ours, round, connections, 1, (client, _, random) -> {
                    Search all = along(route(world, random));
                    return read(client, limit == 20 ? all.limit(limit) : all).size();
                });
                time(trial, theirs, round, connections, 1, (connection, _, random) -> {
                    List<Position> route = route(world, random);
                    double cos = cos(route.getFirst());
                    return read(connection, ALONG, onMap(route), width / cos, cos, limit)
                            .size();
                });
            }
        }
        figures.put("checked", 2 * CHECKED);
        return wrong;
    }

    private void load(Postgres server, World world) throws IOException, SQLException {
        try (Connection connection = server.connect();
                Statement sql = connection.createStatement()) {
            sql.execute(
                    "CREATE EXTENSION postgis; CREATE EXTENSION btree_gist; CREATE EXTENSION pg_prewarm;"
                            + " CREATE TABLE given (x float8, y float8, rating float8, lat float8, lon float8, id text, value bytea)");
            try (Writer copy = Postgres.copyInto(connection, "given")) {
                for (int shop = 0; shop < count; shop++) {
                    Position at = world.position(shop);
                    copy.write(x(at) + "\t" + y(at) + "\t" + rating(shop) + "\t" + at.lat() + "\t" + at.lon() + "\ts"
                            + shop + "\t\\\\x" + HexFormat.of().formatHex(world.value(shop)) + "\n");
                }
            }
            // Each query has a table with only the index that suits it, so that the planner cannot choose a worse one.
            sql.execute(
                    "CREATE TABLE places AS SELECT *, ST_MakePoint(x, y) AS g FROM given ORDER BY g;"
                            + " CREATE INDEX places_g ON places USING gist (g);"
                            + " CREATE TABLE shops AS SELECT *, ST_MakePoint(lon, lat)::geography AS e FROM places ORDER BY g;"
                            + " CREATE INDEX shops_g ON shops USING gist (rating, g); CREATE INDEX exact ON shops USING gist (e)");
            sql.execute("VACUUM ANALYZE");
            sql.execute("SELECT pg_prewarm(oid) FROM pg_class WHERE relname ~ '^(shops|places)'");
        }
    }

    /** How many answers differ from those that PostGIS gives on the sphere. */
    private long check(World world, MeanderClient client, Connection connection) throws SQLException {
        SplittableRandom random = new SplittableRandom(-1);
        long wrong = 0;
        for (int i = 0; i < CHECKED; i++) {
            Position at = place(world, random);
            List<Found> ours = read(client, best(at));
            List<Found> theirs = read(connection, EXACT_BEST, at.lon(), at.lat(), radius);
            // Of the shops on one position, each system may take others.
            wrong += ours.size() == theirs.size()
                            && IntStream.range(0, ours.size())
                                    .allMatch(n -> rating(ours.get(n)) == rating(theirs.get(n))
                                            && Math.abs(ours.get(n).meters - theirs.get(n).meters) < 0.01)
                    ? 0
                    : 1;
            List<Position> route = route(world, random);
            String line = route.stream()
                    .map(vertex -> vertex.lon() + " " + vertex.lat())
                    .collect(joining(",", "LINESTRING(", ")"));
            wrong +=
                    agree(read(client, along(route)), read(connection, EXACT_ALONG, line, onMap(route), width)) ? 0 : 1;
        }
        return wrong;
    }

    private boolean agree(List<Found> ours, List<Found> theirs) {
        Map<String, Found> unmatched = new HashMap<>();
        theirs.forEach(found -> unmatched.put(found.id, found));
        for (Found found : ours) {
            Found other = unmatched.remove(found.id);
            // On the inner side of a bend, the map's error can make the other edge the nearer one.
            if (other == null
                    ? !isOnRim(found)
                    : Math.abs(found.meters - other.meters) > 0.01
                            || Math.abs(found.alongMeters - other.alongMeters)
                                    > MAP_ERROR * found.alongMeters + width) {
                return false;
            }
        }
        return unmatched.values().stream().allMatch(this::isOnRim);
    }

    private boolean isOnRim(Found found) {
        return found.meters > width - 0.01;
    }

    private Search best(Position at) {
        return Search.circle(at.lat(), at.lon(), radius)
                .layers(LAYER)
                .orderBy("-rating")
                .limit(20);
    }

    private Search along(List<Position> route) {
        return Search.along(route, width).layers(LAYER);
    }

    private static List<Found> read(MeanderClient client, Search search) {
        List<Found> found = new ArrayList<>();
        for (Cursor row = client.search(search).cursor(); row.next(); ) {
            found.add(new Found(row.id(), row.distanceMeters(), row.alongMeters()));
        }
        return found;
    }

    private static List<Found> read(Connection connection, String sql, Object... parameters) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int i = 0; i < parameters.length; i++) {
                statement.setObject(i + 1, parameters[i]);
            }
            List<Found> found = new ArrayList<>();
            ResultSet rows = statement.executeQuery();
            int columns = rows.getMetaData().getColumnCount();
            while (rows.next()) {
                found.add(new Found(rows.getString(1), rows.getDouble(columns - 1), rows.getDouble(columns)));
            }
            return found;
        }
    }

    /** From 1 to 5 in tenths, and most often about 4. */
    private static double rating(int shop) {
        return Math.clamp(Math.round(new SplittableRandom(shop).nextGaussian(39, 6)), 10, 50) / 10.0;
    }

    private static double rating(Found found) {
        return rating(Integer.parseInt(found.id.substring(1)));
    }

    private Position place(World world, SplittableRandom random) {
        return World.offset(
                world.position(random.nextInt(count)), random.nextDouble(-100, 100), random.nextDouble(-100, 100));
    }

    /** 100 edges of 100 m, which keep within 60 degrees of one heading. */
    private List<Position> route(World world, SplittableRandom random) {
        List<Position> route = new ArrayList<>(List.of(place(world, random)));
        double heading = random.nextDouble(2 * Math.PI);
        for (double aside = 0; route.size() <= 100; aside = Math.clamp(aside + random.nextDouble(-0.4, 0.4), -1, 1)) {
            route.add(World.offset(route.getLast(), 100 * Math.cos(heading + aside), 100 * Math.sin(heading + aside)));
        }
        return route;
    }

    private static String onMap(List<Position> route) {
        return route.stream().map(vertex -> x(vertex) + " " + y(vertex)).collect(joining(",", "LINESTRING(", ")"));
    }

    private static double x(Position at) {
        return Geo.EARTH_RADIUS_METERS * Math.toRadians(at.lon());
    }

    private static double y(Position at) {
        return Geo.EARTH_RADIUS_METERS * Math.log(Math.tan(Math.toRadians(45 + at.lat() / 2)));
    }

    private static double cos(Position at) {
        return Math.cos(Math.toRadians(at.lat()));
    }
}

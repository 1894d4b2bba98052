package dev.meander.bench.peers;

import dev.meander.bench.traffic.Operation.Query;
import dev.meander.bench.world.Layers;
import dev.meander.bench.world.World;
import dev.meander.client.Item;
import dev.meander.geo.Geo;
import dev.meander.geo.Position;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * A primary and two standbys that apply each write before it is done, with a partial GiST index for each layer. Positions are
 * geometry in a projection of each city's own. That is two fifths faster than geography, but cannot search between cities.
 */
final class PostgisStore implements MixStore {
    private static final List<String> SETTINGS = List.of(
            "enable_seqscan=off",
            "enable_sort=off",
            "enable_bitmapscan=off",
            "hot_standby_feedback=on",
            "max_connections=600",
            "synchronous_commit=remote_apply",
            "synchronous_standby_names=ANY 2 (*)");

    private static final int WRITERS = 2;
    private static final int WRITES_AT_ONCE = 1000;
    private static final int LOAD_BATCH = 20_000;
    private static final double TOLERANCE_METERS = 0.05;

    /** Between the cities' places in the plane. */
    private static final double CITY_METERS = 200_000;

    private static final String SAVE = """
            WITH put AS (
              INSERT INTO items SELECT lat, lon, layer, id, ST_MakePoint(x, y), v
              FROM unnest(?::float8[], ?::float8[], ?::float8[], ?::float8[], ?::int4[], ?::text[], ?::bytea[]) u(lat, lon, x, y, layer, id, v)
              ON CONFLICT (id, layer) DO UPDATE SET lat = excluded.lat, lon = excluded.lon, g = excluded.g, v = excluded.v)
            DELETE FROM items WHERE id = ANY (?::text[])""";

    private record Point(double x, double y) {}

    private final Programs programs;
    private final List<Position> cities;
    private final List<Postgres> servers = new ArrayList<>();
    private final CallQueue<Query, List<Item>> searches = new CallQueue<>();
    private final List<CallQueue<Put, Put>> writers = new ArrayList<>();

    PostgisStore(Programs programs, Path bin, int readers, World world) throws IOException, SQLException {
        this.programs = programs;
        this.cities = world.centres();
        servers.add(new Postgres(programs, bin, SETTINGS));
        while (servers.size() < 3) {
            servers.add(servers.getFirst().standby(SETTINGS));
        }
        load(world);
        for (int i = 0; i < readers; i++) {
            Connection connection = connect(i % servers.size());
            searches.serve(programs, 1, 0, one -> List.of(search(connection, one.getFirst())));
        }
        while (writers.size() < WRITERS) {
            Connection connection = connect(0);
            writers.add(new CallQueue<>());
            writers.getLast().serve(programs, WRITES_AT_ONCE, 0, puts -> {
                Map<Long, Put> latest = new LinkedHashMap<>();
                puts.forEach(put -> latest.put(put.number(), put));
                save(connection, latest.values());
                return puts;
            });
        }
    }

    private void load(World world) throws SQLException {
        execute(0, "CREATE EXTENSION postgis; CREATE EXTENSION pg_prewarm");
        execute(
                0,
                "CREATE TABLE items (lat float8 NOT NULL, lon float8 NOT NULL, layer int, id text,"
                        + " g geometry NOT NULL, v bytea, PRIMARY KEY (id, layer))");
        Connection loader = connect(0);
        for (List<Put> batch : Application.batches(world, LOAD_BATCH)) {
            save(loader, batch);
        }
        for (int layer = 0; layer < Layers.NAMES.size(); layer++) {
            execute(0, "CREATE INDEX items_" + layer + " ON items USING gist (g) WHERE layer = " + layer);
        }
        execute(0, "VACUUM (FREEZE, ANALYZE) items");
        for (int server = 0; server < servers.size(); server++) {
            execute(server, "CHECKPOINT");
            execute(server, "SELECT pg_prewarm(oid) FROM pg_class WHERE relname LIKE 'items%'");
        }
    }

    private void save(Connection connection, Collection<Put> puts) throws SQLException {
        List<Item> items = puts.stream().map(Put::item).filter(Objects::nonNull).toList();
        List<Point> points =
                items.stream().map(item -> project(item.lat(), item.lon())).toList();
        try (PreparedStatement statement = connection.prepareStatement(SAVE)) {
            statement.setObject(1, items.stream().mapToDouble(Item::lat).toArray());
            statement.setObject(2, items.stream().mapToDouble(Item::lon).toArray());
            statement.setObject(3, points.stream().mapToDouble(Point::x).toArray());
            statement.setObject(4, points.stream().mapToDouble(Point::y).toArray());
            statement.setObject(
                    5,
                    items.stream()
                            .mapToInt(item -> Layers.NAMES.indexOf(item.layer()))
                            .toArray());
            statement.setObject(6, items.stream().map(Item::id).toArray(String[]::new));
            statement.setObject(7, items.stream().map(Item::value).toArray(byte[][]::new));
            statement.setObject(
                    8,
                    puts.stream().filter(put -> put.item() == null).map(Put::id).toArray(String[]::new));
            statement.execute();
        }
    }

    /** The driver keeps prepared statements by their text. As a sub-select, the centre is made once and not for every row. */
    private List<Item> search(Connection connection, Query query) throws SQLException {
        Point at = project(query.centre().lat(), query.centre().lon());
        String where = query.limit() > 0
                ? " ORDER BY g <-> (SELECT ST_MakePoint(?, ?)) LIMIT ?"
                : " AND ST_DWithin(g, (SELECT ST_MakePoint(?, ?)), ?)";
        List<Item> items = new ArrayList<>();
        for (String layer : Application.layers(query)) {
            try (PreparedStatement statement = connection.prepareStatement(
                    "SELECT id, lat, lon, v FROM items WHERE layer = " + Layers.NAMES.indexOf(layer) + where)) {
                statement.setDouble(1, at.x);
                statement.setDouble(2, at.y);
                if (query.limit() > 0) {
                    statement.setLong(3, query.limit());
                } else {
                    statement.setDouble(3, query.radiusMeters() + TOLERANCE_METERS);
                }
                for (ResultSet rows = statement.executeQuery(); rows.next(); ) {
                    items.add(new Item(
                            layer, rows.getString(1), rows.getDouble(2), rows.getDouble(3), rows.getBytes(4), 0));
                }
            }
        }
        return Application.finish(query, query.radiusMeters(), items);
    }

    /** Stereographically, around the first city that is near. */
    private Point project(double lat, double lon) {
        int city = 0;
        while (Math.abs(cities.get(city).lat() - lat) >= 1
                || Math.abs(cities.get(city).lon() - lon) >= 1.5) {
            city++;
        }
        double from = Math.toRadians(cities.get(city).lat());
        double to = Math.toRadians(lat);
        double east = Math.toRadians(lon - cities.get(city).lon());
        double across = Math.cos(to) * Math.cos(east);
        double scale = 2 * Geo.EARTH_RADIUS_METERS / (1 + Math.sin(from) * Math.sin(to) + Math.cos(from) * across);
        return new Point(
                city * CITY_METERS + scale * Math.cos(to) * Math.sin(east),
                scale * (Math.cos(from) * Math.sin(to) - Math.sin(from) * across));
    }

    @Override
    public CompletableFuture<List<Item>> ask(Query query) {
        return searches.call(query);
    }

    /** The layers alternate within each hundred numbers. */
    @Override
    public CompletableFuture<?> write(Put put) {
        return writers.get((int) (put.number() / 100 % WRITERS)).call(put);
    }

    /** So each trial begins without dead rows, which flatters it. */
    @Override
    public void settle() throws SQLException {
        execute(0, "VACUUM (INDEX_CLEANUP ON, TRUNCATE OFF) items");
    }

    @Override
    public double toleranceMeters() {
        return TOLERANCE_METERS;
    }

    @Override
    public List<ProcessHandle> processes() {
        return servers.stream().flatMap(server -> server.processes().stream()).toList();
    }

    private void execute(int server, String sql) throws SQLException {
        try (Connection connection = servers.get(server).connect();
                Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    /** It stays open until the programs end. A server does not stop while it has connections. */
    private Connection connect(int server) throws SQLException {
        Connection connection = servers.get(server).connect("prepareThreshold=-1");
        programs.onClose(() -> {
            try {
                connection.abort(Runnable::run);
            } catch (SQLException e) {
                throw new IllegalStateException(e);
            }
        });
        return connection;
    }
}

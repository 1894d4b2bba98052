package dev.meander.bench.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;

/**
 * One PostgreSQL server with no replica: geography on the sphere, a table clustered on its GiST index and wholly in shared
 * buffers, prepared statements with generic plans, and binary results.
 */
final class Postgis implements Contender {
    private final Postgres server;
    private final Places places;

    Postgis(Programs programs, Path bin, Places places) throws IOException, SQLException {
        this.server = new Postgres(programs, bin);
        this.places = places;
        load(places);
    }

    private void load(Places places) throws IOException, SQLException {
        try (Connection connection = server.connect();
                Statement sql = connection.createStatement()) {
            sql.execute("CREATE EXTENSION postgis; CREATE EXTENSION pg_prewarm;"
                    + " CREATE TABLE items (id text NOT NULL, g geography(Point) NOT NULL, v bytea)");
            try (Writer copy = Postgres.copyInto(connection, "items")) {
                for (long item = 0; item < places.world.items(); item++) {
                    Spot spot = places.spot(item);
                    String value = HexFormat.of().formatHex(places.world.value(item));
                    copy.write(spot.id() + "\t" + point(spot.lat(), spot.lon()) + "\t\\\\x" + value + "\n");
                }
            }
            sql.execute("CREATE INDEX items_g ON items USING gist (g); CLUSTER items USING items_g;"
                    + " ALTER TABLE items ADD PRIMARY KEY (id)");
            loadFleet(connection, places);
            sql.execute("VACUUM ANALYZE");
            sql.execute("CHECKPOINT");
            sql.execute("SELECT pg_prewarm(oid) FROM pg_class WHERE relname LIKE 'items%'");
        }
    }

    /** Each condition that is timed has a partial index of its own, which is the best that any index can do for it. */
    private static void loadFleet(Connection connection, Places places) throws IOException, SQLException {
        try (Statement sql = connection.createStatement()) {
            sql.execute(
                    "CREATE TABLE items_fleet (id text NOT NULL, g geography(Point) NOT NULL, battery int, state text)");
            StringBuilder rows = new StringBuilder();
            places.forEachOfFleet(spot -> rows.append(
                    spot.id() + "\t" + point(spot.lat(), spot.lon()) + "\t" + Places.battery(spot) + "\tfree\n"));
            try (Writer copy = Postgres.copyInto(connection, "items_fleet")) {
                copy.append(rows);
            }
            sql.execute(
                    "CREATE INDEX items_fleet_g ON items_fleet USING gist (g); CLUSTER items_fleet USING items_fleet_g");
            for (int share : Places.FLEET_SHARES) {
                sql.execute("CREATE INDEX items_fleet_" + share + " ON items_fleet USING gist (g) WHERE battery >= "
                        + (100 - share));
            }
        }
    }

    @Override
    public String name() {
        return "postgis";
    }

    @Override
    public double toleranceMeters() {
        return 0.001;
    }

    @Override
    public List<ProcessHandle> processes() {
        return server.processes();
    }

    @Override
    public Session open() throws SQLException {
        return new Line(server.connect(), places);
    }

    private static String point(double lat, double lon) {
        return "POINT(" + lon + " " + lat + ")";
    }

    /** The driver caches prepared statements by their text, and pipelines those that come in one string or batch. */
    private record Line(Connection connection, Places places) implements Session {
        @Override
        public long count(List<Ask> asks) throws SQLException {
            long items = 0;
            try (PreparedStatement statement = execute(asks)) {
                do {
                    for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
                        items++;
                    }
                } while (statement.getMoreResults());
            }
            return items;
        }

        @Override
        public void find(Ask ask, Consumer<Spot> found) throws SQLException {
            try (PreparedStatement statement = execute(List.of(ask))) {
                for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
                    String value = places.hasValues(ask.layer()) ? new String(rows.getBytes(4), UTF_8) : "";
                    found.accept(new Spot(rows.getString(1), rows.getDouble(2), rows.getDouble(3), value));
                }
            }
        }

        @Override
        public void close() throws SQLException {
            connection.close();
        }

        private PreparedStatement execute(List<Ask> asks) throws SQLException {
            int limit = asks.getFirst().limit();
            int battery = asks.getFirst().battery();
            String layer = asks.getFirst().layer();
            String within = "SELECT id, ST_Y(g::geometry), ST_X(g::geometry)" + (places.hasValues(layer) ? ", v" : "")
                    + " FROM " + (layer.equals(Places.FLEET) ? "items_fleet" : "items")
                    + " WHERE ST_DWithin(g, ?::geography, ?::float8, false)"
                    + (battery > 0 ? " AND battery >= " + battery : "");
            String one = limit == 0 ? within : within + " ORDER BY g <-> ?::geography LIMIT " + limit;
            PreparedStatement statement =
                    connection.prepareStatement(String.join(";", Collections.nCopies(asks.size(), one)));
            int next = 1;
            for (Ask ask : asks) {
                String centre = point(ask.centre().lat(), ask.centre().lon());
                statement.setString(next++, centre);
                statement.setDouble(next++, ask.radiusMeters());
                if (limit > 0) {
                    statement.setString(next++, centre);
                }
            }
            statement.execute();
            return statement;
        }
    }
}

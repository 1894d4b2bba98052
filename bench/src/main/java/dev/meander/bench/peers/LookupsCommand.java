package dev.meander.bench.peers;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import dev.meander.bench.world.World;
import dev.meander.client.Item;
import dev.meander.client.Lookup;
import dev.meander.client.LookupPage;
import dev.meander.client.MeanderClient;
import dev.meander.client.Outcome;
import dev.meander.client.Search;
import dev.meander.client.Write;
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
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "lookups",
        description =
                "Start Meander and PostgreSQL, and compare their CPU and answers for lookups by an indexed field.",
        sortOptions = false)
public final class LookupsCommand extends AgainstPostgis {
    private static final String LAYER = "bikes";
    private static final int CHECKED = 200;
    private static final int WRITES_AT_ONCE = 200;

    @Option(names = "--items", paramLabel = "N", description = "Default: 1000000.")
    private int count = 1_000_000;

    @Option(names = "--per-value", paramLabel = "N", description = "How many items share a value. Default: 5.")
    private int perValue = 5;

    @Option(names = "--moved", description = "Move every item after the index is built, so that no hint is right.")
    private boolean moved;

    @Option(names = "--no-writes", description = "Do not time moves and changes of the value.")
    private boolean noWrites;

    @Override
    void checkOptions() {
        checkArgument(count >= 1000 && count <= 50_000_000, "--items must be from 1000 to 50000000");
        checkArgument(perValue >= 1 && perValue <= count, "--per-value must be from 1 to --items");
    }

    @Override
    long compare(Programs programs, Postgres postgres, int lastRound) throws IOException, SQLException {
        World world = new World(1, count);
        Store<MeanderClient> ours = meander(
                programs,
                () -> IntStream.range(0, count)
                        .mapToObj(bike -> put(world, bike, world.position(bike), userOf(bike)))
                        .iterator());
        load(postgres, world);
        Store<Connection> theirs = postgis(programs, postgres);
        MeanderClient first = ours.connections().getFirst();
        List<Double> builds = new ArrayList<>();
        long wrong = 0;
        for (int round = 0; round <= lastRound; round++) {
            timeWrites("move-without-index", ours, round, world, false);
            long start = System.nanoTime();
            first.createIndex(LAYER, "user");
            builds.add(PeersCommand.tenths((System.nanoTime() - start) / 1e9));
            if (moved) {
                SplittableRandom random = new SplittableRandom(round);
                Lists.partition(IntStream.range(0, count).boxed().toList(), 2000)
                        .forEach(bikes -> first.batch(bikes.stream()
                                .map(bike -> move(world, bike, userOf(bike), random))
                                .toList()));
            }
            wrong += round == 0 ? check(first, theirs.connections().getFirst()) : 0;
            time(
                    "lookup",
                    ours,
                    round,
                    Trial.SINGLES,
                    1,
                    (client, _, random) -> lookUp(client, anyUser(random)).size());
            time(
                    "lookup",
                    theirs,
                    round,
                    Trial.SINGLES,
                    1,
                    (connection, _, random) ->
                            select(connection, anyUser(random)).size());
            time(
                    "search-of-the-world",
                    ours,
                    round,
                    Trial.SINGLES,
                    1,
                    (client, _, random) -> client.search(Search.box(-90, -180, 90, 180)
                                    .layers(LAYER)
                                    .where("user", "=", "u" + anyUser(random)))
                            .hits()
                            .size());
            timeWrites("move", ours, round, world, false);
            timeWrites("change-of-value", ours, round, world, true);
            first.dropIndex(LAYER, "user");
        }
        figures.put("meander_builds_s", builds);
        figures.put("checked", checks());
        return wrong;
    }

    /** Odd bikes change their users, so that the even ones always have the user that a move gives them. */
    private void timeWrites(String trial, Store<MeanderClient> store, int round, World world, boolean changes) {
        if (noWrites) {
            return;
        }
        time(trial, store, round, Trial.PIPELINES, WRITES_AT_ONCE, (client, calls, random) -> {
            List<Write> puts = random.ints(calls, 0, count / 2)
                    .map(half -> 2 * half + (changes ? 1 : 0))
                    .mapToObj(bike -> move(world, bike, changes ? anyUser(random) : userOf(bike), random))
                    .toList();
            return client.batch(puts).stream().filter(Outcome::saved).count();
        });
    }

    private static Write move(World world, int bike, int user, SplittableRandom random) {
        return put(
                world,
                bike,
                World.offset(world.position(bike), random.nextDouble(-100, 100), random.nextDouble(-100, 100)),
                user);
    }

    private static Write put(World world, int bike, Position at, int user) {
        return Write.put(LAYER, "b" + bike, at.lat(), at.lon(), world.value(bike))
                .fields(Map.of("user", "u" + user, "battery", bike % 100));
    }

    private void load(Postgres server, World world) throws IOException, SQLException {
        try (Connection connection = server.connect();
                Statement sql = connection.createStatement()) {
            sql.execute("CREATE EXTENSION pg_prewarm;"
                    + " CREATE TABLE bikes (id text, lat float8, lon float8, rider text, battery int, value bytea)");
            try (Writer copy = Postgres.copyInto(connection, "bikes")) {
                for (int bike = 0; bike < count; bike++) {
                    Position at = world.position(bike);
                    copy.write("b" + bike + "\t" + at.lat() + "\t" + at.lon() + "\tu" + userOf(bike) + "\t" + bike % 100
                            + "\t\\\\x" + HexFormat.of().formatHex(world.value(bike)) + "\n");
                }
            }
            long start = System.nanoTime();
            sql.execute("CREATE INDEX CONCURRENTLY bikes_rider ON bikes (rider)");
            figures.put("postgres_build_s", PeersCommand.tenths((System.nanoTime() - start) / 1e9));
            sql.execute("VACUUM ANALYZE");
            sql.execute("SELECT pg_prewarm(oid) FROM pg_class WHERE relname ~ '^bikes'");
        }
    }

    /** How many answers differ. */
    private long check(MeanderClient client, Connection connection) throws SQLException {
        SplittableRandom random = new SplittableRandom(-1);
        long wrong = 0;
        for (int i = 0; i < checks(); i++) {
            int user = anyUser(random);
            List<String> ours = lookUp(client, user);
            List<String> theirs = select(connection, user);
            wrong += ours.size() == theirs.size() && new HashSet<>(ours).containsAll(theirs) ? 0 : 1;
        }
        return wrong;
    }

    private static List<String> lookUp(MeanderClient client, int user) {
        Lookup lookup = Lookup.in(LAYER).where("user", "=", "u" + user).limit(10_000);
        List<String> ids = new ArrayList<>();
        String after = null;
        do {
            LookupPage page = client.lookUp(lookup.after(after));
            page.items().stream().map(Item::id).forEach(ids::add);
            after = page.next().orElse(null);
        } while (after != null);
        return ids;
    }

    private static List<String> select(Connection connection, int user) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement("SELECT * FROM bikes WHERE rider = ?")) {
            statement.setString(1, "u" + user);
            List<String> ids = new ArrayList<>();
            for (ResultSet rows = statement.executeQuery(); rows.next(); ) {
                ids.add(rows.getString(1));
            }
            return ids;
        }
    }

    private int checks() {
        return Math.min(CHECKED, count / perValue);
    }

    /** A user's bikes lie far apart in both systems. */
    private int userOf(int bike) {
        return bike % (count / perValue);
    }

    private int anyUser(SplittableRandom random) {
        return random.nextInt(count / perValue);
    }
}

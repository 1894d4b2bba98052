package dev.meander.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Sends one long pipeline of random commands to the gateway and to a real Redis, and compares every reply. */
@ExtendWith(Rig.Shared.class)
class RedisComparisonTest {
    private static final long SEED = Long.getLong("seed", 1);
    private static final int COMMANDS = Integer.getInteger("commands", 2500);
    private static final String COUNT = " COUNT [1-9]\\d*( ANY)?";
    /** Longitude, latitude and scale: a city, the antimeridian, the far north, the origin and a continent. */
    private static final double[][] PLACES = {
        {13.4, 52.5, 1}, {179.999, -16.8, 1}, {20, 78, 1}, {0, 0, 1}, {170, 45, 100}
    };

    private final SplittableRandom random = new SplittableRandom(SEED);

    @Test
    void repliesMatch(Rig rig, @TempDir Path dir) throws Exception {
        try (RealRedis redis = RealRedis.start(dir)) {
            for (int version = 2; version <= 3; version++) {
                List<String> commands = Stream.generate(this::command)
                        .limit(COMMANDS)
                        .flatMap(command -> isCounted(command)
                                ? Stream.of(command, command.replaceFirst(COUNT, ""))
                                : Stream.of(command))
                        .toList();
                List<Object> expected = replies(redis.port(), version, commands);
                List<Object> actual = replies(rig.respPort(), version, commands);
                for (int i = 0; i < commands.size(); i++) {
                    assertThat(comparable(commands.get(i), actual.get(i)))
                            .as("seed %d, RESP%d, command %d: %s", SEED, version, i, commands.get(i))
                            .isEqualTo(comparable(commands.get(i), expected.get(i)));
                    if (isCounted(commands.get(i)) && actual.get(i) instanceof List<?> chosen) {
                        // Whichever members the count lets through, each is as in Redis's answer without the count.
                        assertThat(List.<Object>copyOf(chosen))
                                .as("seed %d, RESP%d, command %d: %s", SEED, version, i, commands.get(i))
                                .doesNotHaveDuplicates()
                                .isSubsetOf((List<?>) expected.get(i + 1));
                    }
                }
                assertThat(expected.stream().filter(reply -> reply instanceof List<?> list && list.size() > 3))
                        .hasSizeGreaterThan(COMMANDS / 20);
            }
        }
    }

    private static boolean isCounted(String command) {
        return command.matches(".*" + COUNT + ".*");
    }

    private String command() {
        int place = random.nextInt(PLACES.length);
        String key = " compared" + place + " ";
        return switch (random.nextInt(20)) {
            case 0, 1, 2, 3, 4, 5 ->
                "GEOADD" + key + pick("", "", "NX ", "XX ", "ch ", "XX CH ", "CH NX ")
                        + some(() -> point(place) + " " + member());
            case 6 -> "ZREM" + key + some(this::member);
            case 7 ->
                random.nextInt(15) == 0
                        ? "DEL" + key + "compared0 absent"
                        : pick(
                                "ZCARD" + key,
                                "TYPE" + key,
                                "TYPE absent",
                                "EXISTS" + key + "absent" + key,
                                "ZSCORE" + key + member());
            case 8 -> pick("GEOPOS", "GEOHASH") + key + some(this::member);
            case 9 -> "GEODIST" + key + member() + " " + member() + pick("", " m", " KM", " ft", " mi");
            case 10, 11 -> pick("GEORADIUS", "georadius_ro") + key + point(place) + " " + size(place, 1) + options();
            case 12 ->
                pick("GEORADIUSBYMEMBER", "GEORADIUSBYMEMBER_RO") + key + member() + " " + size(place, 1) + options();
            case 13 -> mistake(key);
            default ->
                "GEOSEARCH" + key + pick("FROMLONLAT " + point(place), "FROMMEMBER " + member())
                        + pick(" BYRADIUS " + size(place, 1), " BYBOX " + size(place, 2)) + options();
        };
    }

    private String mistake(String key) {
        String search = "GEOSEARCH" + key + "FROMLONLAT 0 0 ";
        return pick(
                "GEOADD" + key + "1 2",
                "GEOADD" + key + "1 2 a 3",
                "GEOADD" + key + "NX XX 1 2 a",
                "GEOADD" + key + "1 2 m1 181 0 b",
                "GEOADD" + key + "0 86 a",
                "GEOADD" + key + "nan 0 a",
                "GEOADD" + key + "inf -Infinity a",
                search + "BYRADIUS -inf m",
                search + "BYRADIUS 1e400 m",
                search + "BYRADIUS infinite m",
                "GEODIST" + key + "a b yards",
                search + "BYRADIUS -1 m",
                search + "BYRADIUS x m",
                search + "BYBOX 1 -1 m",
                search + "BYRADIUS 1 m BYBOX 1 1 m",
                search + "BYRADIUS 1 m COUNT 0",
                search + "BYRADIUS 1 m COUNT x",
                search + "BYRADIUS 1 m COUNT",
                search + "BYRADIUS 1 m ANY",
                search + "ASC WITHDIST WITHHASH",
                "PING a b");
    }

    private String point(int place) {
        double spread = PLACES[place][2] * Math.pow(10, random.nextInt(-4, 0));
        double lon = Math.IEEEremainder(PLACES[place][0] + random.nextDouble(-spread, spread), 360);
        return lon + " " + (PLACES[place][1] + random.nextDouble(-spread, spread));
    }

    private String size(int place, int dimensions) {
        String unit = pick("m", "km", "ft", "mi");
        if (random.nextInt(40) == 0) {
            return (pick("inf", "+INF", "Infinity", "0x1F", "0x1.8p9") + " ").repeat(dimensions) + unit;
        }
        double scale = PLACES[place][2]
                * Math.pow(10, random.nextDouble(1, 4.5))
                / (unit.equals("m") || unit.equals("ft") ? 1 : 1000);
        return scale + (dimensions == 2 ? " " + scale * random.nextDouble(0.2, 5) : "") + " " + unit;
    }

    /** A sorted search always shows its distances, since only they tell which members are tied. */
    private String options() {
        String count = " COUNT " + random.nextInt(1, 12);
        String order = pick("", "", " ASC", " DESC") + pick("", "", "", count, count, count + " ANY");
        return order
                + (order.isEmpty() ? pick("", " WITHDIST") : " WITHDIST")
                + pick("", " WITHCOORD")
                + pick("", " WITHHASH");
    }

    private String member() {
        return "m" + random.nextInt(60);
    }

    private String some(Supplier<String> part) {
        return Stream.generate(part).limit(random.nextInt(1, 5)).collect(Collectors.joining(" "));
    }

    private String pick(String... choices) {
        return choices[random.nextInt(choices.length)];
    }

    /** Leaves out what Redis does not promise: which members ANY picks, and the order of unsorted or tied ones. */
    private static Object comparable(String command, Object reply) {
        if (!(reply instanceof List<?> members) || !command.matches("(?i)GEO(SEARCH|RADIUS).*")) {
            return reply;
        }
        if (command.contains(" ANY")) {
            return members.size();
        }
        if (!command.matches(".* (ASC|DESC|COUNT).*")) {
            return members.stream().map(Object::toString).sorted().toList();
        }
        List<Object> distances =
                members.stream().map(RedisComparisonTest::distance).toList();
        boolean cut = command.contains(" COUNT " + members.size() + " ");
        return List.of(
                distances,
                members.stream()
                        .filter(member -> !cut || !distance(member).equals(distances.getLast()))
                        .map(Object::toString)
                        .sorted()
                        .toList());
    }

    private static Object distance(Object member) {
        return ((List<?>) member).get(1);
    }

    private static List<Object> replies(int port, int version, List<String> commands) throws IOException {
        try (Socket socket = Http.open(port, "HELLO " + version + "\r\n" + String.join("\r\n", commands) + "\r\n")) {
            BufferedReader in = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
            read(in);
            List<Object> replies = new ArrayList<>();
            while (replies.size() < commands.size()) {
                replies.add(read(in));
            }
            return replies;
        }
    }

    private static Object read(BufferedReader in) throws IOException {
        String line = in.readLine();
        char kind = line.charAt(0);
        if (line.equals("*-1") || line.equals("$-1") || "*%$,".indexOf(kind) < 0) {
            return line;
        }
        if (kind == '$' || kind == ',') {
            // Releases of Redis print the same coordinate with more or fewer digits.
            String text = kind == '$' ? in.readLine() : line.substring(1);
            return kind + (text.matches("-?\\d+\\.\\d{5,}(e.*)?") ? "%.12f".formatted(Double.valueOf(text)) : text);
        }
        List<Object> elements = new ArrayList<>();
        for (int left = Integer.parseInt(line.substring(1)) * (kind == '%' ? 2 : 1); left > 0; left--) {
            elements.add(read(in));
        }
        return elements;
    }
}

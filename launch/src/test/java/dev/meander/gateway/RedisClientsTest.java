package dev.meander.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.lettuce.core.GeoArgs;
import io.lettuce.core.GeoSearch;
import io.lettuce.core.GeoWithin;
import io.lettuce.core.RedisClient;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.GeoCoordinate;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.RedisProtocol;
import redis.clients.jedis.args.GeoUnit;

/** The figures are those that Redis gives for the same two towns. */
@ExtendWith(Rig.Shared.class)
class RedisClientsTest {
    private final Rig rig;

    RedisClientsTest(Rig rig) {
        this.rig = rig;
    }

    @Test
    void jedisInBothVersions() {
        for (RedisProtocol protocol : List.of(RedisProtocol.RESP2, RedisProtocol.RESP3)) {
            try (Jedis jedis = jedis(protocol)) {
                String key = "jedis" + protocol;
                assertThat(jedis.geoadd(key, 13.361389, 38.115556, "Palermo")).isOne();
                assertThat(jedis.geoadd(key, 15.087269, 37.502669, "Catania")).isOne();
                assertThat(jedis.geodist(key, "Palermo", "Catania")).isEqualTo(166274.1516);
                assertThat(jedis.geohash(key, "Palermo", "Rome")).containsExactly("sqc8b49rny0", null);
                assertThat(jedis.geopos(key, "Palermo").getFirst().getLongitude())
                        .isEqualTo(13.361389338970184);
                assertThat(jedis.geosearch(key, "Catania", 200, GeoUnit.KM)).hasSize(2);
                assertThat(jedis.del(key)).isOne();
                assertThat(jedis.zcard(key)).isZero();
            }
        }
    }

    /** Jedis sends a whole pipeline before it reads. These replies are 24 MB, and the commands far more than sockets hold. */
    @Test
    void aPipelineOfMillionsOfShortRepliesIsReadToItsEnd() {
        int commands = 3_000_000;
        try (Jedis jedis = jedis(RedisProtocol.RESP2)) {
            for (int i = 0; i < commands; i++) {
                jedis.getConnection().sendCommand(Protocol.Command.ECHO, Integer.toString(10 + i % 89));
            }
            for (int i = 0; i < commands; i++) {
                assertThat(jedis.getConnection().getBulkReply()).isEqualTo(Integer.toString(10 + i % 89));
            }
        }
    }

    @Test
    void lettuce() {
        try (RedisClient client = RedisClient.create("redis://127.0.0.1:" + rig.respPort() + "/0?clientName=test")) {
            var redis = client.connect().sync();
            assertThat(redis.geoadd("lettuce", 13.361389, 38.115556, "Palermo", 15.087269, 37.502669, "Catania"))
                    .isEqualTo(2);
            var found = redis.geosearch(
                    "lettuce",
                    GeoSearch.fromCoordinates(15, 37),
                    GeoSearch.byBox(400, 400, GeoArgs.Unit.km),
                    new GeoArgs().desc().withDistance().withCoordinates().withHash());
            assertThat(found).extracting(GeoWithin::getDistance).containsExactly(190.4424, 56.4413);
            assertThat(found.getFirst().getGeohash()).isEqualTo(3479099956230698L);
            assertThat(redis.clientGetname()).isEqualTo("test");
        }
    }

    @Test
    void redisCli() throws Exception {
        String cli = Rig.program("redis-cli").toString();
        String port = "" + rig.respPort();
        assertThat(run("GEOADD cli 13.361389 38.115556 Palermo\r\nGEOADD cli 15 37 x\r\n", cli, "-p", port, "--pipe"))
                .contains("errors: 0, replies: 2");
        assertThat(run("GEODIST cli Palermo x km\nZCARD cli\n", cli, "-p", port, "-3"))
                .startsWith("190.44")
                .endsWith("\n2\n");
    }

    @Test
    void nodeRedis() throws Exception {
        assumeTrue(Files.exists(Path.of("src/test/node/node_modules")), "run npm ci in launch/src/test/node first");
        assertThat(run("", Rig.program("node").toString(), "src/test/node/geo.js", "" + rig.respPort()))
                .isEqualTo("passed\n");
    }

    @Test
    void geoaddNeverLosesAValueWrittenMeanwhile() {
        rig.client.put("kept", "bike", 0, 0, "0".getBytes(UTF_8));
        AtomicBoolean counting = new AtomicBoolean(true);
        CompletableFuture<Void> mover = CompletableFuture.runAsync(() -> {
            try (Jedis jedis = jedis(RedisProtocol.RESP2)) {
                do {
                    assertThat(jedis.geoadd("kept", 5, 6, "bike")).isZero();
                } while (counting.get());
            }
        });
        try {
            for (int count = 1; count <= 100; count++) {
                assertThat(rig.client.get("kept", "bike").orElseThrow().text()).isEqualTo("" + (count - 1));
                rig.client.put("kept", "bike", 0, 0, ("" + count).getBytes(UTF_8));
            }
        } finally {
            counting.set(false);
        }
        mover.join();
        assertThat(rig.client.get("kept", "bike").orElseThrow().text()).isEqualTo("100");
    }

    @Test
    void largeCommandsKeepTheirPlaceInAPipeline() {
        Map<String, GeoCoordinate> members = new LinkedHashMap<>();
        IntStream.range(0, 5000).forEach(i -> members.put("m" + i, new GeoCoordinate(60 + i / 1e4, 60)));
        try (Jedis jedis = jedis(RedisProtocol.RESP2)) {
            var pipeline = jedis.pipelined();
            pipeline.geoadd("large", members);
            pipeline.zrem("large", "m4999");
            pipeline.zcard("large");
            pipeline.del("large");
            pipeline.geoadd("large", 60, 60, "m0");
            pipeline.zcard("large");
            assertThat(pipeline.syncAndReturnAll()).containsExactly(5000L, 1L, 4999L, 1L, 1L, 1L);
        }
    }

    @Test
    void aRefusedTransactionChangesNothing() throws IOException {
        assertThat(Http.raw(rig.respPort(), "MULTI\r\nGEOADD multi 1 2 a\r\nEXEC\r\nZCARD multi\r\n"))
                .matches("-ERR .*no transactions.*\r\n-ERR not run.*\r\n-ERR .*\r\n:0\r\n");
    }

    @Test
    void aScriptIsRefusedInWordsThatNoClientRetries() throws IOException {
        assertThat(Http.raw(rig.respPort(), "EVALSHA 00 0\r\n")).startsWith("-ERR Meander runs no scripts");
    }

    @Test
    void aBinaryMemberIsRefusedWithTheRemedy() throws IOException {
        assertThat(Http.raw(rig.respPort(), "*3\r\n$6\r\nGEOPOS\r\n$1\r\nk\r\n$2\r\n\3\261\r\n"))
                .contains("not valid UTF-8", "StringCodec");
    }

    private Jedis jedis(RedisProtocol protocol) {
        return new Jedis(
                "127.0.0.1",
                rig.respPort(),
                DefaultJedisClientConfig.builder()
                        .protocol(protocol)
                        .timeoutMillis(30_000)
                        .build());
    }

    private static String run(String input, String... command) throws Exception {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        try (OutputStream in = process.getOutputStream()) {
            in.write(input.getBytes(UTF_8));
        }
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }
}

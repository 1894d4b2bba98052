package dev.meander.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.util.List;
import org.junit.jupiter.api.Test;

class InputTest {
    private static final byte[] NONE = {};

    @Test
    void badInputIsRefusedWithItsCause() {
        refused(ErrorCode.INVALID, "latitude", () -> Write.put("a", "b", Math.nextUp(90.0), 0, NONE));
        refused(ErrorCode.INVALID, "longitude", () -> Write.put("a", "b", 0, Double.NaN, NONE));
        refused(ErrorCode.INVALID, "id must not be empty", () -> Write.delete("a", ""));
        refused(ErrorCode.INVALID, "unpaired surrogate", () -> Write.delete("a", "x\ud83d"));
        refused(
                ErrorCode.INVALID,
                "unpaired surrogate",
                () -> Search.circle(0, 0, 1).layers("\ude00x"));
        refused(ErrorCode.INVALID, "radius", () -> Search.circle(0, 0, Double.POSITIVE_INFINITY));
        refused(ErrorCode.INVALID, "south", () -> Search.box(2, 0, 1, 1));
        refused(ErrorCode.INVALID, "limit", () -> Search.circle(0, 0, 1).nearest(0));
        refused(ErrorCode.INVALID, "needs a limit", () -> Search.box(0, 0, 1, 1).after("x"));
        refused(
                ErrorCode.INVALID,
                "at least one layer",
                () -> Search.box(0, 0, 1, 1).layers(List.of()));
        refused(ErrorCode.INVALID, "version", () -> Write.delete("a", "b").ifVersion(0));
        refused(ErrorCode.INVALID, "host:port", () -> ClientOptions.of("localhost"));
        refused(ErrorCode.TOO_LARGE, "128 bytes", () -> Write.delete("é".repeat(65), "b"));
        refused(ErrorCode.TOO_LARGE, "512 bytes", () -> Write.delete("a", "b".repeat(513)));
        refused(ErrorCode.TOO_LARGE, "1048576 bytes", () -> Write.put("a", "b", 0, 0, new byte[(1 << 20) + 1]));
    }

    @Test
    void theLimitsThemselvesAreAllowedAndComeBackWhole() {
        FakeCluster cluster = new FakeCluster(3, 1);
        AsyncClient client = cluster.client();
        String layer = "é".repeat(64);
        String id = "\ud83d\udeb2".repeat(128);
        byte[] value = new byte[1 << 20];
        value[value.length - 1] = -1;

        long version =
                cluster.loop.await(client.put(layer, id, -90, 180, value)).version();

        assertThat(cluster.loop
                        .await(client.search(Search.box(-90, 170, -80, -170)))
                        .items())
                .containsExactly(new Item(layer, id, -90, 180, value, version));
    }

    @Test
    void asynchronousCallsFailTheirFutureRatherThanThrow() {
        FakeCluster cluster = new FakeCluster(3, 1);
        AsyncClient client = cluster.client();

        assertThat(List.of(
                        client.put("", "b", 0, 0, NONE),
                        client.get("a", ""),
                        client.export(List.of("")).next()))
                .allMatch(call -> cluster.failure(call).code() == ErrorCode.INVALID);
    }

    private static void refused(ErrorCode code, String cause, Runnable call) {
        MeanderException error = catchThrowableOfType(MeanderException.class, call::run);
        assertThat(error).hasMessageContaining(cause);
        assertThat(error.code()).isEqualTo(code);
    }
}

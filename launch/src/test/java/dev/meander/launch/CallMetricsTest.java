package dev.meander.launch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.meander.net.SlowCallLog;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Link;
import dev.meander.protocol.Principal;
import dev.meander.protocol.Wire;
import dev.meander.server.base.CallMonitor;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.QueryRequest;
import dev.meander.wire.Report;
import dev.meander.wire.Write;
import dev.meander.wire.WriteReply;
import dev.meander.wire.WriteRequest;
import dev.meander.wire.WriteResult;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CallMetricsTest {
    private static final long NOW = 2_000_000_000;
    private static final Link LINK = (Link) Proxy.newProxyInstance(
            Link.class.getClassLoader(),
            new Class<?>[] {Link.class},
            (_, method, _) -> method.getName().equals("principal") ? Principal.of(Link.Access.READ) : "10.0.0.9:51");

    private final List<String> lines = new ArrayList<>();
    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final CallMonitor monitor =
            new CallMetrics(registry, new SlowCallLog(Duration.ofSeconds(1), lines::add)).monitor(() -> NOW);

    @Test
    void everyQueryIsTimedAndASlowOneLoggedWithoutItsPosition() {
        Message query = Message.newBuilder()
                .setQuery(QueryRequest.newBuilder()
                        .setLat(52.5)
                        .setRadiusM(300)
                        .setLimit(9)
                        .addLayers("bikes"))
                .build();
        monitor.answered(LINK, query, Wire.failed(Failure.Code.CANCELLED, "").build(), NOW - 2_000_000);
        monitor.answered(LINK, query, Message.getDefaultInstance(), 0);

        assertThat(scrape())
                .contains(
                        "meander_server_request_seconds_bucket{call='query',le='0.001'} 0",
                        "meander_server_request_seconds_bucket{call='query',le='0.0025'} 1",
                        "meander_server_request_seconds_count{call='query'} 2",
                        "meander_server_usage_calls_total{caller='read',layer='bikes'} 2",
                        "meander_server_slow_calls_total 1")
                .doesNotContain("cancelled");
        assertThat(lines).containsExactly("""
                slow call {"ms":2000,"call":"query","outcome":"ok","caller":"10.0.0.9:51","layers":["bikes"],\
                "shape":"circle","radius_m":300,"limit":9,"reply_bytes":0,"left_out":0}""");
    }

    @Test
    void eachRefusedWriteCountsUnderItsCauseWhateverItsName() {
        WriteRequest.Builder writes = WriteRequest.newBuilder();
        WriteReply.Builder results = WriteReply.newBuilder();
        writes.addWrites(Write.newBuilder().setName(ByteString.copyFrom(new byte[] {99})));
        results.addResults(WriteResult.newBuilder().setFailure(Wire.failure(Failure.Code.INVALID, "")));
        for (int i = 0; i < 2; i++) {
            writes.addWrites(Write.newBuilder()
                    .setName(ItemName.of("bikes".getBytes(UTF_8), "secret".getBytes(UTF_8))
                            .toWire()));
            results.addResults(
                    WriteResult.newBuilder().setFailure(Wire.failure(Failure.Code.UNAVAILABLE, "disk_full", "")));
        }
        monitor.answered(
                LINK,
                Message.newBuilder().setWrite(writes).build(),
                Message.newBuilder().setWriteReply(results).build(),
                0);

        assertThat(scrape())
                .contains(
                        "meander_server_refusals_total{call='write',cause='invalid'} 1",
                        "meander_server_refusals_total{call='write',cause='disk_full'} 2");
        assertThat(lines.getFirst())
                .contains("\"layers\":[\"bikes\"],\"items\":3")
                .doesNotContain("secret");
        Report.Builder report = Report.newBuilder();
        monitor.addTally(report);
        assertThat(report.getCalls().getRefusedList())
                .map(each -> each.getCaller() + " " + each.getHost() + " " + each.getCause() + " " + each.getCount())
                .containsExactlyInAnyOrder("read 10.0.0.9 invalid 1", "read 10.0.0.9 disk_full 2");
    }

    @Test
    void aRequestThatIsHandedBackAsLateIsNoFailureOnTheMap() {
        monitor.answered(
                LINK,
                Message.newBuilder().setWrite(WriteRequest.getDefaultInstance()).build(),
                Message.newBuilder()
                        .setFailure(Wire.failure(Failure.Code.NOT_SENT, Wire.LATE, ""))
                        .build(),
                NOW);

        Report.Builder report = Report.newBuilder();
        monitor.addTally(report);
        assertThat(report.getCalls().getRefusedList()).isEmpty();
        assertThat(scrape()).contains("meander_server_refusals_total{call='write',cause='late'} 1");
    }

    private String scrape() {
        return PrometheusTextFormatWriter.create()
                .toDebugString(registry.scrape())
                .replace('"', '\'');
    }
}

package dev.meander.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.protocol.CallCounter;
import dev.meander.wire.ClusterStatus;
import dev.meander.wire.Report;
import dev.meander.wire.Server;
import dev.meander.wire.Slowness;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class ActivitySurveyTest {
    private static final int SERVERS = 400;

    private final ActivitySurvey survey = new ActivitySurvey(0);
    private long now;
    private int stalling = -1;

    @Test
    void namesTheServerWhoseReportIsOverdueButNoneIfAllAre() {
        report(8, _ -> true, _ -> 1);
        report(3, node -> node != 7, _ -> 1);
        assertThat(slow()).containsExactly("7 SILENT");

        report(1, _ -> true, _ -> 1);
        report(4, node -> node == 0, _ -> 1);
        assertThat(slow()).isEmpty();
    }

    @Test
    void namesTheServerWithSlowCallsUnlessAllHaveThemOrAnotherStandsStill() {
        report(20, _ -> true, _ -> 400);
        assertThat(slow()).isEmpty();

        report(20, _ -> true, node -> node == 9 ? 400 : 2);
        assertThat(slow()).containsExactly("9 SLOW_CALLS");

        stalling = 3;
        report(1, _ -> true, node -> node == 9 ? 400 : 2);
        assertThat(slow()).containsExactly("3 STALLS");
    }

    @Test
    void sumsTheCallsOfAllServers() {
        report(20, _ -> true, _ -> 1);

        assertThat(status().getActivity().getStepsList())
                .hasSize(4)
                .allMatch(step -> step.getCallsPerS() == 20 * SERVERS);
    }

    private void report(int rounds, IntPredicate reports, IntUnaryOperator millis) {
        CallCounter counter = new CallCounter();
        for (int round = 0; round < rounds; round++) {
            now += Timing.REPORT;
            for (int node = 0; node < SERVERS; node++) {
                for (int call = 0; call < 10; call++) {
                    counter.ended(millis.applyAsInt(node) * Timing.MILLI);
                }
                Report.Builder report = Report.newBuilder()
                        .setServer(Server.newBuilder().setId(node))
                        .setStalled(node == stalling ? 0.5f : 0)
                        .setCalls(counter.drain(Timing.REPORT));
                if (reports.test(node)) {
                    survey.heard(report.build(), now);
                }
            }
        }
    }

    private ClusterStatus status() {
        ClusterStatus.Builder status = ClusterStatus.newBuilder();
        for (int node = 0; node < SERVERS; node++) {
            status.addNodesBuilder().setId(node).setState("up");
        }
        survey.describe(status, now, Timing.REPORT);
        return status.build();
    }

    private List<String> slow() {
        return status().getNodesList().stream()
                .filter(node -> node.getSlow() != Slowness.NOT_SLOW)
                .map(node -> node.getId() + " " + node.getSlow())
                .toList();
    }
}

package dev.meander.server.rollback;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.meander.server.base.ClusterQuorum;
import dev.meander.wire.PairReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PairReporterTest implements PairReporter.Owner {
    private final Recorders recorders = new Recorders(new ClusterQuorum(
            LongStream.rangeClosed(1, 400).boxed().collect(toMap(node -> node, node -> "z" + node % 3))));
    private final PairReporter reporter = new PairReporter(this, 1);
    private final Map<Long, PairReport> sent = new HashMap<>();
    private LongPredicate answers = _ -> true;

    @Test
    void renewalsGoBackToTheSampleButAllHearOfThePairsEnd() {
        assertThat(beat()).as("told while the sample is late").isEqualTo(399);
        assertThat(reporter.isRecorded(2)).isTrue();
        assertThat(beat()).isBetween(14, 15);

        sent.clear();
        reporter.setParted(List.of(2L));
        assertThat(sent).hasSize(399);
    }

    @Test
    void thoseThatHaveHeardOfTheEndAreLeftOutOfTheNextPair() {
        beat();
        reporter.setParted(List.of(2L));
        sent.forEach((node, report) -> reporter.acknowledged(node, report.getSerial()));
        tick(List.of(2L), 3 * RollbackDetector.BEAT_TICKS);

        sent.clear();
        var _ = reporter.isRecorded(3);
        assertThat(sent.size()).isBetween(14, 15);
    }

    @Test
    void aSampleThatIsLateIsGivenUpOnlyWhenSilent() {
        beat();
        Map<Long, PairReport> late = Map.of();
        for (long partner = 3; partner < 9; partner++) {
            sent.clear();
            var _ = reporter.isRecorded(partner);
            Map<Long, PairReport> first = Map.copyOf(sent);
            tick(List.of(), RollbackDetector.BEAT_TICKS - 1);
            assertThat(sent.size()).isBetween(14, 15);
            late.forEach((node, report) -> reporter.acknowledged(node, report.getSerial()));
            late = first;
        }

        for (int i = 0; i < 3; i++) {
            var _ = reporter.isRecorded(8);
            tick(List.of(), RollbackDetector.BEAT_TICKS);
        }
        assertThat(sent).hasSize(399);
    }

    private void tick(List<Long> parted, int ticks) {
        for (int i = 0; i < ticks; i++) {
            reporter.tick(parted);
        }
    }

    /** How many servers are sent a report. They answer at the end. */
    private int beat() {
        sent.clear();
        var _ = reporter.isRecorded(2);
        tick(List.of(), RollbackDetector.BEAT_TICKS);
        Maps.filterKeys(sent, answers::test).forEach((node, report) -> reporter.acknowledged(node, report.getSerial()));
        return sent.size();
    }

    @Override
    public Recorders recorders() {
        return recorders;
    }

    @Override
    public PairReport.Builder describe(Set<Long> partners) {
        return PairReport.newBuilder();
    }

    @Override
    public void send(long node, PairReport report) {
        sent.put(node, report);
    }

    @Override
    public void recorded() {}
}

package dev.meander.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.placement.Policy;
import dev.meander.server.config.Settings;
import dev.meander.wire.ClusterStatus;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatusReportTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itsTotalsArePartialUntilEveryKeyIsAccountedFor(boolean accounted) {
        Policy policy = new Settings(Map.of()).placement();
        RangeTracker.View view = new RangeTracker.View(List.of(), false, true, accounted, Set.of(), Set.of(), Set.of());

        ClusterStatus status = new StatusReport(policy, List.of())
                .current(new Problems(policy, List.of(), new Detours(), Map.of()), view, true, 0, _ -> false);

        assertThat(status.getCurrent()).isTrue();
        assertThat(status.getPartial()).isEqualTo(!accounted);
    }
}

package dev.meander.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.placement.ClusterState.RangeState;
import dev.meander.placement.ClusterState.ServerState;
import dev.meander.placement.Traffic;
import dev.meander.protocol.Ids;
import dev.meander.server.config.Settings;
import dev.meander.wire.ClusterStatus.Problem;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RangeLoad;
import dev.meander.wire.Server;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProblemsTest {
    @ParameterizedTest
    @CsvSource({"abc, false", "aab, true", "aabbc, false", "aaabc, true", "aabc, true"})
    void aZoneIsAProblemIfTheOtherReplicasAreNoMajority(String zones, boolean problem) {
        List<ServerState> servers = new ArrayList<>();
        RangeDescriptor.Builder range = RangeDescriptor.newBuilder().setId(7);
        for (int node = 1; node <= zones.length(); node++) {
            Server server = Server.newBuilder()
                    .setId(node)
                    .setZone(zones.substring(node - 1, node))
                    .setState(Server.State.ACTIVE)
                    .build();
            servers.add(new ServerState(server, true, 0));
            range.addReaders(Ids.replica(node, 1)).getMembersBuilder().addVoters(Ids.replica(node, 1));
        }
        Problems problems = new Problems(new Settings(Map.of()).placement(), servers, new Detours(), Map.of());
        RangeLoad idle = RangeLoad.getDefaultInstance();
        RangeState state = new RangeState(range.build(), 1, idle, Traffic.NONE, Traffic.NONE, 0, null, false, 0, 0, 0);

        assertThat(problems.inspect(state, 0, false, false, false, 0)).isFalse();
        assertThat(problems.list(List.of(), true))
                .extracting(Problem::getWhat)
                .isEqualTo(problem ? List.of("Ranges that the loss of one zone would stop: 7.") : List.of());
    }
}

package dev.meander.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.wire.ClusterStatus;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StatusCommandTest {
    private final ClusterStatus healthy =
            ClusterStatus.newBuilder().setServing(true).build();
    private final ClusterStatus electing = ClusterStatus.getDefaultInstance();

    @Test
    void aWaitEndsWithTheHealthyStatusThoughASplitFollowsAtOnce() throws InterruptedException {
        Iterator<ClusterStatus> answers = List.of(electing, healthy, electing).iterator();
        assertThat(StatusCommand.firstHealthy(answers::next, 600)).isEqualTo(healthy);
    }

    @Test
    void aWaitPassesOverHealthThatRestsOnEarlierReports() throws InterruptedException {
        ClusterStatus stale = healthy.toBuilder().setHeardWithinMs(3_600_000).build();
        Iterator<ClusterStatus> answers = List.of(stale, electing, healthy).iterator();
        assertThat(StatusCommand.firstHealthy(answers::next, 600)).isEqualTo(healthy);
    }

    @Test
    void norDoesSuchHealthCountWhenTheTimeIsUp() throws InterruptedException {
        ClusterStatus stale = healthy.toBuilder().setHeardWithinMs(3_600_000).build();
        Iterator<ClusterStatus> answers = Stream.concat(Collections.nCopies(10, stale).stream(), Stream.of(electing))
                .iterator();
        assertThat(StatusCommand.firstHealthy(answers::next, 1)).isEqualTo(electing);
    }

    @Test
    void aWaitGoesOnWhileAServerCatchesUp() throws InterruptedException {
        ClusterStatus behind = healthy.toBuilder()
                .addNodes(ClusterStatus.Node.newBuilder().setCatchingUp(true))
                .build();
        Iterator<ClusterStatus> answers = List.of(behind, healthy).iterator();
        assertThat(StatusCommand.firstHealthy(answers::next, 600)).isEqualTo(healthy);
    }

    @Test
    void withoutAWaitTheFirstAnswerCounts() throws InterruptedException {
        Iterator<ClusterStatus> answers = List.of(electing, healthy).iterator();
        assertThat(StatusCommand.firstHealthy(answers::next, 0)).isEqualTo(electing);
    }
}

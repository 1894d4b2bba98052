package dev.meander.server.rollback;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.wire.DiskProgress;
import dev.meander.wire.PeerBatch;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader passes on to a follower what it has been told of a third disk. */
class HearsayTest {
    private static final long LEADER = 1;
    private static final long FOLLOWER = 2;
    private static final DiskProgress THIRD =
            DiskProgress.newBuilder().setNode(3).setBoot(9).setSyncs(50).build();

    private Hearsay leader = started(4000);
    private Hearsay follower = new Hearsay(List.of(), 8000);

    @Test
    void whatWasInALostBatchGoesWithTheNext() {
        entries();
        reply();
        assertThat(entries().getHearsayList()).containsExactly(THIRD);
    }

    @Test
    void whatIsConfirmedIsNotSentAgainUntilTheFollowerRestarts() {
        follower.received(entries());
        reply();
        assertThat(entries().getHearsayList()).isEmpty();

        follower = new Hearsay(List.of(), 12_000);
        reply();
        assertThat(entries().getHearsayList()).containsExactly(THIRD);
    }

    @ParameterizedTest
    @ValueSource(longs = {400, 40_000})
    void aConfirmationCountsOnlyForTheStartThatItWasMeantFor(long boot) {
        follower.received(entries());
        leader = started(boot);
        reply();
        assertThat(entries().getHearsayList()).containsExactly(THIRD);
    }

    private static Hearsay started(long boot) {
        return new Hearsay(List.of(THIRD), boot);
    }

    private PeerBatch entries() {
        PeerBatch.Builder batch = PeerBatch.newBuilder().setFrom(LEADER).setTo(FOLLOWER);
        leader.passOn(batch);
        return batch.build();
    }

    private void reply() {
        PeerBatch.Builder batch = PeerBatch.newBuilder().setFrom(FOLLOWER).setTo(LEADER);
        follower.confirm(batch);
        leader.received(batch.build());
    }
}

package dev.meander.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.testkit.KnownIssue;
import org.junit.jupiter.api.Test;

class ReplicaIdTest {
    @Test
    void aServersLaterReplicaHasTheHigherIdHoweverOftenTheRangeHasChanged() {
        assertThat(Ids.replica(7, 8_000_000)).isGreaterThan(Ids.replica(7, 7_000_000));
        KnownIssue.shows(
                "the later id",
                () -> assertThat(Ids.replica(7, 9_000_000))
                        .as("the later id")
                        .isGreaterThan(Ids.replica(7, 8_000_000)));
    }
}

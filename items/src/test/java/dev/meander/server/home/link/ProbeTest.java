package dev.meander.server.home.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.protocol.Wire;
import dev.meander.wire.Failure;
import dev.meander.wire.RangeHint;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProbeTest {
    private static final Failure UNAVAILABLE = Wire.failure(Failure.Code.UNAVAILABLE, "no majority");
    private static final Failure MISROUTED = Wire.failure(Failure.Code.MISROUTED, "not led here");

    private final Probe probe = new Probe(Key.FIRST, 0, _ -> {});

    @Test
    void theWordOfAFormerLeaderRefusesNothing() {
        assertThat(probe.failed(hint(1, 1), 1, UNAVAILABLE, false, false)).isNull();
        for (int i = 0; i < 6; i++) {
            assertThat(probe.failed(hint(2, 2), 3, MISROUTED, false, false)).isNull();
        }
        assertThat(probe.failed(hint(2, 2), 2, UNAVAILABLE, false, false)).isEqualTo(UNAVAILABLE);
    }

    private static RangeHint hint(long term, long leader) {
        RangeHint.Builder hint = RangeHint.newBuilder().setTerm(term).setLeader(leader);
        hint.getRangeBuilder().getMembersBuilder().addAllVoters(List.of(1L, 2L, 3L));
        return hint.build();
    }
}

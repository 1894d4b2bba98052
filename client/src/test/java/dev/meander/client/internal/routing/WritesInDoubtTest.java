package dev.meander.client.internal.routing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.protocol.ItemName;
import java.util.List;
import org.junit.jupiter.api.Test;

class WritesInDoubtTest {
    private final WritesInDoubt writes = new WritesInDoubt();

    @Test
    void anItemKeepsItsHighestStampToItself() {
        writes.add(name(1), 9);
        writes.add(name(1), 5);
        assertThat(writes.highest(List.of(name(2), name(1)))).isEqualTo(9);
        assertThat(writes.highest(List.of(name(2)))).isZero();
    }

    @Test
    void anItemThatFallsOffTheListIsStillBounded() {
        writes.add(name(-1), 7);
        for (int i = 0; i < WritesInDoubt.MAX_LISTED; i++) {
            writes.add(name(i), 8);
        }
        assertThat(writes.highest(List.of(name(-1)))).isEqualTo(7);
        assertThat(writes.highest()).isEqualTo(8);
    }

    private static ItemName name(int id) {
        return ItemName.of("a".getBytes(UTF_8), Integer.toString(id).getBytes(UTF_8));
    }
}

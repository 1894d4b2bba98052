package dev.meander.server.home.admission;

import static dev.meander.server.base.Counters.Event.ITEMS_INSERTED_IN_BULK;
import static dev.meander.server.base.Counters.Event.QUERIES;
import static dev.meander.server.base.Counters.Event.WRITES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.server.base.Counters;
import org.junit.jupiter.api.Test;

class OtherCallersTest {
    private final Counters counters = new Counters();
    private final OtherCallers callers = new OtherCallers(counters, 0);
    private long now;

    @Test
    void anImportersWritesAreItsOwnThoughTheyComeSecondsLater() {
        callers.expectWrites(9000);
        counters.add(WRITES, 500);
        counters.add(ITEMS_INSERTED_IN_BULK, 500);
        assertThat(afterASecondWithWrites(0)).isFalse();
        assertThat(afterASecondWithWrites(6000)).isFalse();
        assertThat(afterASecondWithWrites(3000)).isFalse();
        assertThat(afterASecondWithWrites(100)).isTrue();
    }

    @Test
    void writesThatAreExpectedHideNoReader() {
        callers.expectWrites(9000);
        counters.add(QUERIES, 100);
        assertThat(afterASecondWithWrites(0)).isTrue();
        assertThat(afterASecondWithWrites(0)).isFalse();
    }

    private boolean afterASecondWithWrites(int writes) {
        counters.add(WRITES, writes);
        now += 1_000_000_000L;
        return callers.exist(now);
    }
}

package dev.meander.server.base;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.wire.TimeLag;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TimeLagsTest {
    @Test
    void manySmallLagsAreJoinedWithoutLosingAnyOrSpreadingALargeOne() {
        List<TimeLag> added = LongStream.range(0, 200)
                .mapToObj(i -> TimeLags.of(1000 * i, 1000 * i + 10, i == 50 ? 86_400_000 : 2000 + i))
                .toList();
        TimeLags lags = new TimeLags();

        added.forEach(lags::add);

        assertThat(lags.all()).hasSizeLessThanOrEqualTo(16);
        assertThat(added)
                .allSatisfy(lag -> assertThat(lags.millisAt(lag.getLastVersion()))
                        .isBetween(lag.getMillis(), lag.getMillis() + 200));
        assertThat(lags.millisAt(200_000)).isZero();
    }
}

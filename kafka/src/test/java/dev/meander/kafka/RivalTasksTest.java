package dev.meander.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RivalTasksTest {
    private long nanos;
    private final RivalTasks rivals = new RivalTasks(() -> nanos);

    @Test
    void aTaskThatWakesKeepsStillThoughTheSavedOffsetIsItsOwn() {
        rivals.beginAt(null);
        assertThat(forbidsAfter(9)).isFalse();
        assertThat(forbidsAfter(9)).isFalse();
        assertThat(forbidsAfter(45)).isTrue();
        assertThat(forbidsAfter(4)).isTrue();
        assertThat(forbidsAfter(2)).isFalse();
    }

    private boolean forbidsAfter(int seconds) {
        nanos += Duration.ofSeconds(seconds).toNanos();
        return rivals.forbidSending(() -> Map.of(RivalTasks.TASK, rivals.self));
    }
}

package dev.meander.gateway.common;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.protocol.Loop;
import dev.meander.testkit.StillLoop;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** How old the input of a pipe counts as, whose socket never runs empty. */
class InputAgeTest extends StillLoop implements Loop {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final InputAge age = new InputAge(new Polls(this), channel);
    private long now;

    InputAgeTest() {
        channel.pipeline().addLast(age);
    }

    @Test
    void whatTheSocketsCouldHoldMayBeAsOldAsThePipe() {
        read(Duration.ofMinutes(2), 20_000);

        assertThat(age()).isEqualTo(Duration.ofMinutes(2));
    }

    @Test
    void aSlowPipeIsAsOldAsItsSocketsTakeToEmpty() {
        read(Duration.ofMinutes(5), 100_000);

        assertThat(age()).isBetween(Duration.ofSeconds(41), Duration.ofSeconds(43));
    }

    @Test
    void aFastPipeStaysWithinWhatRowsRemember() {
        read(Duration.ofMinutes(5), 4_000_000);

        assertThat(age()).isEqualTo(Duration.ofSeconds(15));
    }

    @Test
    void aPauseOfTheGatewayAddsToThat() {
        read(Duration.ofMinutes(1), 4_000_000);
        now += Duration.ofSeconds(100).toNanos();
        read(Duration.ofSeconds(10), 4_000_000);

        assertThat(age()).isEqualTo(Duration.ofSeconds(115));
    }

    private void read(Duration time, int bytesASecond) {
        byte[] bytes = new byte[bytesASecond / 4];
        for (long tick = 0; tick < time.dividedBy(Pace.TICK); tick++) {
            now += Pace.TICK.toNanos();
            channel.writeInbound(Unpooled.wrappedBuffer(bytes));
            channel.releaseInbound();
            age.tick();
        }
    }

    private Duration age() {
        return Duration.ofNanos(now - age.sent().afterNanos());
    }

    @Override
    public long nanos() {
        return now;
    }

    @Override
    public long wallMicros() {
        return now / 1000;
    }
}

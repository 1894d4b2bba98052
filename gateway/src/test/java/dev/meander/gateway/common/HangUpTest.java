package dev.meander.gateway.common;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.testkit.KnownIssue;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class HangUpTest {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private boolean working = true;
    private final HangUp hangUp = new HangUp(() -> working, channel);

    @Test
    void aCallerWhoseRepliesHadFallenBehindHasGoneOnceItsSocketIsReset() {
        fallBehind();
        assertThat(hangUp.getAsBoolean()).isFalse();
        var _ = channel.close();
        assertThat(hangUp.getAsBoolean()).isTrue();
    }

    /** As ioredis does for two seconds. On the wire it is a pipe that still wants its replies. */
    @Test
    void soHasOneThatGivesUpButReadsOn() {
        fallBehind();
        hangUp.received(0);
        KnownIssue.shows(
                "has gone",
                () -> assertThat(hangUp.getAsBoolean()).as("has gone").isTrue());
    }

    @Test
    void oneThatHadCaughtUpMayLeaveItsLastCommandBehind() {
        fallBehind();
        working = false;
        hangUp.watch();
        hangUp.received(30);
        working = true;
        hangUp.watch();
        var _ = channel.close();
        assertThat(hangUp.getAsBoolean()).isFalse();
    }

    /** For a second, with a command every 10 ms and a reply every 20. */
    private void fallBehind() {
        channel.freezeTime();
        for (int command = 0; command < 100; command++) {
            channel.advanceTimeBy(10, MILLISECONDS);
            channel.runPendingTasks();
            hangUp.received(30);
            if (command % 2 == 1) {
                hangUp.sent();
            }
            hangUp.watch();
        }
    }
}

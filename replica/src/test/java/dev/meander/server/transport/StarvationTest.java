package dev.meander.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.protocol.Loop;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StarvationTest implements Loop {
    private static final long MS = 1_000_000;

    private long now;
    private long ticked;
    private long processor;
    private double processShare;
    private long passNanos;
    private long missedNanos;
    private boolean importing;
    private boolean needed;
    private final Starvation starvation = new Starvation(this, 100 * MS);

    @Test
    void aStarvedServerStragglesUntilItHasRunWellForSomeSeconds() {
        assertThat(run(5, 80, 60, 0, 0)).isTrue();
        assertThat(run(30, 0, 0, 0, 0)).isTrue();
        assertThat(run(40, 0, 0, 0, 0)).isFalse();
    }

    @Test
    void anImportIsSlowedLongBeforeTheServerStepsAside() {
        importing = true;
        for (int cycle = 0; cycle < 5; cycle++) {
            assertThat(run(30, 80, 60, 0, 0)).isFalse();
            assertThat(starvation.isNear()).isTrue();
            assertThat(run(30, 0, 0, 0, 0)).isFalse();
            assertThat(starvation.isNear()).isFalse();
        }
        assertThat(run(110, 80, 60, 0, 0)).isTrue();
    }

    @Test
    void overloadIsNoStarvation() {
        assertThat(run(50, 500, 0, 0, 0)).isFalse();
    }

    @Test
    void norIsSharingACoreWithItsOwnWork() {
        assertThat(run(50, 200, 120, 0, 0)).isFalse();
    }

    @Test
    void norIsLosingItsCoresToItsOwnOtherThreads() {
        processShare = 0.5;
        assertThat(run(50, 80, 70, 0, 0)).isFalse();
    }

    @Test
    void aPeerThatRefusesClientsIsNoMeasureUntilItHasLongStopped() {
        starvation.countRefusals(1, now);
        run(25, 0, 0, 0, 0);
        assertThat(starvation.delayNanos()).isEqualTo(Starvation.MAX_DELAY_NANOS);

        starvation.countRefusals(1, now);
        run(10, 0, 0, 0, 0);
        assertThat(starvation.delayNanos()).isZero();
    }

    @Test
    void onePauseIsNoStarvation() {
        run(1, 5000, 0, 0, 0);
        run(1, 5000, 5000, 0, 0);
        assertThat(run(1, 0, 0, 0, 0)).isFalse();
    }

    @Test
    void aServerAmongOthersAsStarvedCarriesOn() {
        assertThat(run(50, 80, 60, 0, 20)).isFalse();
        assertThat(starvation.isNear()).isFalse();
    }

    @Test
    void aPeerWhoseTicksAreAllLateIsNoMeasure() {
        run(50, 500, 0, 0, 0);
        long peerMs = starvation.delayNanos() / MS;

        assertThat(run(50, 500, 500, peerMs, peerMs)).isFalse();
    }

    @Test
    void aStragglerThatTheMajorityNeedsCarriesOn() {
        assertThat(run(5, 80, 60, 0, 0)).isTrue();
        assertThat(run(1, 80, 60, 0)).isFalse();
    }

    @Test
    void soDoesOneWithAQuarterOfItsPeersLate() {
        assertThat(run(50, 80, 60, 0, 0, 0, 0, 0, 0, 20, 20)).isFalse();
        assertThat(run(1, 80, 60, 0, 0, 0, 0, 0, 0, 0, 20)).isTrue();
    }

    @Test
    void aStragglerGivesWayToAnotherAndStillPutsOffWork() {
        assertThat(run(5, 80, 60, 0, 0)).isTrue();
        needed = true;
        assertThat(run(1, 80, 60, 0, 0)).isFalse();
        assertThat(starvation.isNear()).isTrue();
        needed = false;
        assertThat(run(1, 80, 60, 0, 0)).isTrue();
    }

    @Test
    void eachRelapseDoublesTheTimeAsideUntilItHasLongRunWell() {
        for (int seconds : new int[] {4, 8, 16, 32, 32}) {
            assertStaysAside(seconds);
        }
        run(320, 0, 0, 0, 0);
        assertStaysAside(4);
    }

    private void assertStaysAside(int seconds) {
        assertThat(run(5, 80, 60, 0, 0)).isTrue();
        assertThat(run(10 * seconds, 0, 0, 0, 0)).isTrue();
        assertThat(run(20, 0, 0, 0, 0)).isFalse();
    }

    private boolean run(int ticks, long passMs, long missedMs, long... peerDelaysMs) {
        passNanos = passMs * MS;
        missedNanos = missedMs * MS;
        for (int i = 0; i < ticks; i++) {
            now = Math.max(now, ticked + 100 * MS + passNanos);
            ticked = now;
            starvation.tick(
                    now, importing, false, needed, LongStream.of(peerDelaysMs).map(delay -> delay * MS));
        }
        return starvation.isStraggling();
    }

    @Override
    public void execute(Runnable task) {
        now += passNanos;
        processor += passNanos - missedNanos;
        task.run();
    }

    @Override
    public long nanos() {
        return now;
    }

    @Override
    public long processorNanos() {
        return processor;
    }

    @Override
    public long processNanosPerCore() {
        return (long) (processShare * (double) now);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long wallMicros() {
        throw new UnsupportedOperationException();
    }

    @Override
    public RandomGenerator random() {
        throw new UnsupportedOperationException();
    }
}

package dev.meander.server.range.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.meander.geo.Key;
import dev.meander.protocol.Loop;
import dev.meander.server.base.Counters;
import dev.meander.server.config.Settings;
import dev.meander.server.range.state.Lookahead;
import dev.meander.storage.Changes;
import dev.meander.testkit.StillLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ParallelApplyTest {
    private final Host host = new Host();
    private final Changes checkpoint = new Changes();
    private final ParallelApply apply =
            new ParallelApply(host, new Settings(Map.of("threads", "4")), new Counters(), () -> checkpoint);
    private final List<String> events = new ArrayList<>();

    @Test
    void aJobsRowsReachTheCheckpointOnlyWhenTheLoopFinishesIt() {
        start("a", false);
        assertThat(events).isEmpty();

        host.forked.remove().run();
        assertThat(events).containsExactly("apply a");
        assertThat(checkpoint.bytes()).isZero();

        host.tasks.remove().run();
        assertThat(events).containsExactly("apply a", "finish a");
        assertThat(checkpoint.bytes()).isPositive();
    }

    @Test
    void theLoopRunsAJobThatItNeedsAndNobodyRepeatsIt() {
        start("a", false).finish();
        start("b", false);
        apply.finishAll();
        assertThat(events).containsExactly("apply a", "finish a", "apply b", "finish b");

        host.forked.remove().run();
        host.tasks.remove().run();
        assertThat(events).hasSize(4);
    }

    @Test
    void onlyAnExclusiveJobIsFinishedAtOnce() {
        start("a", false);
        start("b", true);

        assertThat(events).containsExactly("apply b", "finish b");
    }

    @Test
    void aHelpersFailureIsThrownOnTheLoopAndItsRowsAreNotSaved() {
        start("broken", false);
        host.forked.remove().run();

        assertThatThrownBy(host.tasks.remove()::run).hasRootCauseMessage("broken");
        assertThatThrownBy(apply::finishAll).hasRootCauseMessage("broken");
        assertThat(checkpoint.bytes()).isZero();
    }

    @Test
    void jobsAreLeftOutWhileTheUnfinishedHoldTooManyRows() {
        for (int i = 0; i < 10; i++) {
            start("a", false);
        }
        apply.finishAll();
        start("b", true);

        assertThat(events).filteredOn("apply a"::equals).hasSize(4);
        assertThat(events).filteredOn("finish a"::equals).hasSize(10);
        assertThat(events).endsWith("apply b", "finish b");
    }

    @Test
    void aRoundIsAppliedAtOnceAndItsRowsAreTakenOnce() {
        ParallelApply.Task first = add("a", false);
        start("b", false);

        first.finish();
        assertThat(events).containsExactly("apply a", "apply b", "finish a");
        long bytes = checkpoint.bytes();
        assertThat(bytes).isGreaterThan(2 << 20);

        apply.finishAll();
        assertThat(events).hasSize(4).endsWith("finish b");
        assertThat(checkpoint.bytes()).isEqualTo(bytes);
    }

    @Test
    void aJobDoesNotJoinABatchThatTheLoopHasHadToRunEarly() {
        add("a", false).finish();
        start("b", false);
        apply.finishAll();

        assertThat(events).containsExactly("apply a", "finish a", "apply b", "finish b");
    }

    @Test
    void aBatchStopsOnceTooManyRowsAreHeld() {
        for (int i = 0; i < 10; i++) {
            add("a", false);
        }
        apply.finishAll();

        assertThat(events).filteredOn("apply a"::equals).hasSize(4);
        assertThat(events).filteredOn("finish a"::equals).hasSize(10);
    }

    @Test
    void aSmallServerSharesOnlyLargeRounds() {
        apply.setCores(2);
        assertThat(apply.isWorthSharing(10_000)).isFalse();
        apply.setCores(6);
        assertThat(apply.isWorthSharing(10_000)).isTrue();
        assertThat(apply.isWorthSharing(200)).isFalse();
    }

    private ParallelApply.Task start(String name, boolean exclusive) {
        ParallelApply.Task task = add(name, exclusive);
        apply.start(1);
        return task;
    }

    private ParallelApply.Task add(String name, boolean exclusive) {
        ParallelApply.Job job = new ParallelApply.Job() {
            @Override
            public long bytes() {
                return 200;
            }

            @Override
            public int touch() {
                return 0;
            }

            @Override
            public void prefetch(Lookahead lookahead) {}

            @Override
            public void apply(Changes changes) {
                events.add("apply " + name);
                changes.putRow(Key.FIRST, new byte[] {1}, new byte[1 << 20]);
                if (name.equals("broken")) {
                    throw new IllegalStateException(name);
                }
            }

            @Override
            public void finish() {
                events.add("finish " + name);
            }
        };
        return apply.add(job, exclusive);
    }

    private static final class Host extends StillLoop implements Loop {
        final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
        final ArrayDeque<Runnable> forked = new ArrayDeque<>();

        @Override
        public void execute(Runnable task) {
            tasks.add(task);
        }

        @Override
        public void fork(Runnable task) {
            forked.add(task);
        }

        @Override
        public void schedule(long delayNanos, Runnable task) {
            throw new UnsupportedOperationException();
        }
    }
}

package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.meander.client.ChangePage;
import dev.meander.client.Feed;
import dev.meander.client.Outcome;
import dev.meander.geo.Key;
import dev.meander.protocol.CausalClock;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.wire.Order;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A consumer reads without a pause, and so skips any record that gets a time which a leader has closed. */
class ClosedTimeScenarioTest {
    private static final Point PLACE = new Point(48.85, 2.35);
    private static final Key KEY = new Key(PLACE.cell(), 0);
    private static final Feed FEED = Feed.of("bikes");

    private final Stage stage =
            new Stage(1, 3, Map.of("raft.election-ticks", "3", "lease.ms", "2000", "merge.after-ms", "3600000"));
    private final Machine leader = stage.cluster.machines.getFirst();
    private final List<Machine> others = stage.cluster.machines.subList(1, 3);
    private final SimClient consumer = stage.cluster.addClient(options -> options);
    private final List<Long> given = new ArrayList<>();
    private final List<Long> saved = new ArrayList<>();

    ClosedTimeScenarioTest() {
        consume(FEED);
        stage.world.runFor(3 * SECONDS);
        stage.lead(bike(0).stored().homeKey(), others.getLast());
        stage.lead(KEY, leader);
        write();
    }

    @Test
    void notTheTimeOfAnEntryThatIsUnderWay() {
        stage.cluster.machines.forEach(machine -> machine.drive.syncNanos = 50 * MILLIS);
        write();
        expectAll();
    }

    @Test
    void norOneThatASuccessorUses() {
        writePastAPausedLeader(0);
    }

    @Test
    void notEvenIfItsClockJumpsPastItsLease() {
        writePastAPausedLeader(1500 * MILLIS);
    }

    @Test
    void norOneThatTheRangeUsesWhichAbsorbsIt() {
        stage.split(KEY);
        stage.lead(Key.FIRST, others.getFirst());
        stage.lead(KEY, leader);
        long right = stage.cluster.rangeOf(KEY).getId();
        others.getLast().drive.checkpointNanos = 300 * MILLIS;
        stage.cluster.order(Order.newBuilder()
                .setRange(stage.cluster.rangeOf(Key.FIRST).getId())
                .setMerge(right));
        stage.world.runFor(100 * MILLIS);
        assertThat(stage.cluster.rangeOf(KEY).getFrozenInto()).isNotZero();

        CompletableFuture<ChangePage> page = stage.client.client.changes(FEED);
        stage.world.runFor(100 * MILLIS);
        assertThat(page).isNotDone();
        write();
        expectAll();
        assertThat(page).isCompleted();
    }

    @Test
    void norOneThatARestartCouldTakeTheClockBackTo() {
        others.forEach(machine -> machine.drive.checkpointsHang = true);
        stage.world.runFor(4500 * MILLIS);
        CompletableFuture<ChangePage> page = stage.client.client.changes(FEED);
        stage.world.runFor(500 * MILLIS);
        assertThat(page).isNotDone();

        others.getFirst().drive.checkpointsHang = false;
        stage.world.runFor(2 * SECONDS);
        assertThat(page).isCompleted();
    }

    @Test
    void aRestartResumesFromBeyondAllThatWasClosed() {
        jump(leader, 2 * SECONDS);
        long closed = leader.host().calls().causalClock().now();
        leader.stop(true);
        leader.start();
        stage.cluster.network.separate(List.of(leader.computer), Lists.transform(others, other -> other.computer));
        stage.world.runFor(100 * MILLIS);

        assertThat(leader.host().calls().causalClock().now()).isGreaterThan(closed);
    }

    private void consume(Feed feed) {
        var _ = consumer.client.changes(feed).whenComplete((page, _) -> {
            if (page != null) {
                page.changes().forEach(change -> given.add(change.version()));
            }
            stage.world.after(5 * MILLIS, () -> consume(page == null ? feed : FEED.after(page.cursor())));
        });
    }

    /** It wakes with some of its lease left and no word of its successor, where only the consumer reaches it. */
    private void writePastAPausedLeader(long jumpNanos) {
        Runnable heal = stage.cluster.network.separate(
                List.of(leader.computer, consumer.computer), Lists.transform(others, other -> other.computer));
        Runnable resume = leader.pause();
        stage.world.after(1200 * MILLIS, () -> {
            jump(leader, jumpNanos);
            resume.run();
        });
        stage.world.runFor(600 * MILLIS);
        write();
        heal.run();
        expectAll();
    }

    private static void jump(Machine machine, long nanos) {
        CausalClock clock = machine.host().calls().causalClock();
        clock.observe(clock.now() + nanos);
    }

    private void write() {
        Outcome outcome = stage.client.writeNow(Edit.put(bike(0), PLACE));
        assertThat(outcome.error()).isNull();
        saved.add(outcome.version());
    }

    private void expectAll() {
        stage.world.runFor(10 * SECONDS);
        assertThat(given).isEqualTo(saved);
    }
}

package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MICROS;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Servers whose work has a price are offered more moves than they can make, beside searches. Goodput is the writes
 * saved in a second. Every call is in the history, which the end of each run checks against the promises.
 */
class GoodputScenarioTest {
    private static final int BIKES = 15_000;

    private final List<MeanderException> errors = new ArrayList<>();
    private final Histogram savedMillis = new Histogram(2);
    private Stage stage;
    private List<SimClient> clients = List.of();
    private int turn;
    private int answers;

    @ParameterizedTest
    @ValueSource(ints = {3, 6})
    void goodputHoldsAtThreeTimesCapacity(int servers) {
        begin(1, servers);
        int capacity = capacity();
        long elections = stage.cluster.total("elections_won");

        offer(3 * capacity, 4);
        savedMillis.reset();
        offer(3 * capacity, 10);
        assertThat(savedMillis.getTotalCount()).isGreaterThan(9L * capacity);
        assertThat(savedMillis.getValueAtPercentile(99)).isLessThan(2000);
        assertThat(stage.cluster.total("elections_won")).isEqualTo(elections);
        assertThat(answers).isPositive();
        assertThat(errors).isNotEmpty().allSatisfy(error -> {
            assertThat(error.code()).isEqualTo(ErrorCode.OVERLOADED);
            assertThat(error.getMessage())
                    .containsPattern("\\(writes_[a-z_]+\\)$|given more writes than they can save$");
        });

        offer(capacity / 2, 3);
        errors.clear();
        offer(capacity / 2, 2);
        assertThat(errors).isEmpty();
        end();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void aServersDeathAtHalfOfCapacityRefusesNoWrite(long seed) {
        begin(seed, 3);
        int capacity = capacity();
        offer(capacity / 2, 2);
        Machine victim = stage.cluster.machines.getLast();
        victim.stop(true);
        offer(capacity / 2, 10);
        assertThat(errors).isEmpty();
        victim.start();
        end();
    }

    @Test
    void aPauseTooShortForAnElectionRefusesNoWrite() {
        begin(1, 3);
        int load = 7 * capacity() / 10;
        offer(load, 1);
        Runnable resume = stage.cluster.machines.getLast().pause();
        offerForMillis(load, 900);
        resume.run();
        offer(load, 6);
        assertThat(errors).isEmpty();
        end();
    }

    @Test
    void aSecondAtTwiceCapacityRefusesNoWrite() {
        begin(1, 3);
        int capacity = capacity();
        offer(capacity / 2, 1);
        offer(2 * capacity, 1);
        offer(capacity / 2, 4);
        assertThat(errors).isEmpty();
        end();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void aSlowedServerAtHalfOfCapacityRefusesNoWriteAndSoonDelaysNone(long seed) {
        begin(seed, 3);
        int capacity = capacity();
        Machine victim = stage.cluster.machines.getLast();
        Runnable mend = victim.computer.processor.starve(4);
        offer(capacity / 2, 8);
        savedMillis.reset();
        offer(capacity / 2, 3);

        assertThat(errors).isEmpty();
        assertThat(savedMillis.getValueAtPercentile(99)).isLessThan(250);
        assertThat(victim.ranges()).noneMatch(local -> local.leading());

        mend.run();
        // Under the same load, it has the log of those 11 s to catch up on, in as long again, and must then run well
        // for 4 s.
        int seconds = 0;
        for (; seconds < 16 && !hasItsLeases(victim); seconds++) {
            offer(capacity / 2, 1);
        }
        assertThat(seconds).isLessThan(16);
        offer(capacity / 2, 2);
        assertThat(errors).isEmpty();
        assertThat(hasItsLeases(victim)).as("keeps its leases").isTrue();
        end();
    }

    private static boolean hasItsLeases(Machine machine) {
        return machine.node().groundReplicas().stream()
                .allMatch(replica -> replica.mayAnswer(machine.loop().nanos()));
    }

    private void begin(long seed, int servers) {
        // Splits and moves would count as elections.
        stage = new Stage(seed, servers, Map.of("range.hot-writes", "10000000", "placement.busy-ms", "1000"));
        clients = Stream.generate(() -> stage.cluster.addClient(options -> options))
                .limit(4)
                .toList();
        offer(BIKES / 5, 5);
        stage.rest();
        setPrices(20 * MICROS, 20, 3000);
    }

    private void setPrices(long messageNanos, long byteNanos, long loggedByteNanos) {
        for (Machine machine : stage.cluster.machines) {
            machine.computer.processor.setPrices(messageNanos, byteNanos);
            machine.computer.processor.setLogPrice(loggedByteNanos);
        }
    }

    /** What the servers save in a second while a fixed number of writes is kept in flight. None is refused. */
    private int capacity() {
        int[] saved = {0};
        long end = stage.world.now() + 4 * SECONDS;
        class Writer {
            void next(SimClient client) {
                client.write(List.of(move()), outcomes -> {
                    assertThat(outcomes.getFirst().error()).isNull();
                    if (stage.world.now() < end) {
                        saved[0]++;
                        next(client);
                    }
                });
            }
        }
        for (int i = 0; i < 500; i++) {
            new Writer().next(clients.get(i % clients.size()));
        }
        stage.world.runFor(6 * SECONDS);
        return saved[0] / 4;
    }

    private void offer(int perSecond, int seconds) {
        offerForMillis(perSecond, 1000 * seconds);
    }

    private void offerForMillis(int perSecond, int millis) {
        for (long milli = 0; milli < millis; milli++) {
            for (long i = milli * perSecond / 1000; i < (milli + 1) * perSecond / 1000; i++) {
                long began = stage.world.now();
                stage.world.pick(clients).write(List.of(move()), outcomes -> {
                    if (outcomes.getFirst().saved()) {
                        savedMillis.recordValue((stage.world.now() - began) / MILLIS);
                    } else {
                        errors.add(outcomes.getFirst().error());
                    }
                });
            }
            if (milli % 500 == 0) {
                stage.client.read(
                        Question.search(new Area.Circle(stage.town.place(), 100)),
                        SimClient.Pace.EAGER,
                        result -> answers += result.error() == null ? 1 : 0);
            }
            stage.world.runFor(MILLIS);
        }
    }

    private Edit move() {
        return Edit.put(bike(turn++ % BIKES), stage.town.place());
    }

    private void end() {
        setPrices(0, 0, 0);
        stage.world.runFor(5 * SECONDS);
        stage.finish();
    }
}

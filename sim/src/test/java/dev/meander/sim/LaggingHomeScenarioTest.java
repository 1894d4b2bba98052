package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.entry;

import dev.meander.client.Search;
import dev.meander.client.Write;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Attributes;
import dev.meander.protocol.ChangeRecords;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.Wire;
import dev.meander.server.recovery.coordinator.Findings;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.wire.Message;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The homes come back from the copy of a server that led them, and has missed what its successor did. */
class LaggingHomeScenarioTest {
    private static final Point PARIS = new Point(48.85, 2.35);

    private final Stage stage = new Stage(1, 6, Map.of("notes.retention-ms", "8000"));
    private final Operator operator = new Operator(stage.cluster);
    private final List<Machine> machines = stage.cluster.machines;
    private final Machine survivor = machines.getFirst();
    private final List<Machine> doomed = List.copyOf(machines.subList(1, 3));
    private Predicate<Message> lost = _ -> false;

    @Test
    void aWriteThatWasNeverCommittedDeniesNoItem() {
        arrange(true);
        Runnable wake = pauseTheSurvivor();
        write(Write.delete("bikes", "b" + neighbourOf(1)));
        write(put(1, "saved"));
        loseTheOthers();
        wake.run();

        recover();

        assertThat(everything()).containsOnly(entry("b0", "first"), entry("b1", "saved"));
    }

    /** The first attempt of the second write waits at the paused leader, which logs it when it wakes. */
    @ParameterizedTest
    @ValueSource(strings = {"put", "delete", "put, lost ground", "delete, lost ground"})
    void aWriteThatADeposedLeaderLogsLateUndoesNoLaterOne(String second) {
        arrange(second.contains("lost"));
        Runnable wake = pauseTheSurvivor();
        write(second.startsWith("put") ? put(0, "second") : Write.delete("bikes", "b0"));
        write(put(0, "last"));
        loseTheOthers();
        wake.run();

        Findings findings = recover();

        assertThat(everything()).containsOnly(entry("b0", "last"));
        assertNoneListed(findings);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWriteThatWasRefusedTakesNoEffect(boolean groundIsLost) {
        arrange(groundIsLost);
        long version = await(stage.client.client.write(put(0, "again"))).version();
        Runnable wake = pauseTheSurvivor();
        CompletableFuture<?> delete =
                stage.cluster.addClient(options -> options).client.write(Write.delete("bikes", "b0"));
        var refused = stage.client.client.write(put(0, "refused").ifVersion(version));
        stage.world.runFor(10 * MILLIS);
        Runnable resume = stage.client.computer.suspend();
        await(delete);
        resume.run();
        assertThatThrownBy(() -> await(refused)).hasMessageContaining("does not exist");
        loseTheOthers();
        wake.run();

        recover();

        assertThat(everything()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPendingPutDoesNotOutliveADeleteThatTheGroundHasForgotten(boolean groundIsLost) {
        arrange(groundIsLost);
        lost = message -> message.getStepReply().getResultsCount() > 0;
        CompletableFuture<?> put = stage.client.client.write(put(0, "pending"));
        stage.world.runFor(800 * MILLIS);
        survivor.stop(false);
        lost = _ -> false;
        await(put);
        write(Write.delete("bikes", "b0"));
        stage.world.runFor(60 * SECONDS);
        loseTheOthers();
        survivor.start();
        stage.world.runFor(60 * SECONDS);

        Findings findings = recover();

        assertThat(everything()).isEmpty();
        assertThat(findings.unsure().count()).isEqualTo(groundIsLost ? 1 : 0);
    }

    /** No disk tells it from a write that a deposed leader has logged. */
    @Test
    void aSavedPutThatOnlyTheEndOfALogHasGoesToTheFileWithItsTimeToLive() {
        machines.forEach(machine -> machine.stop(true));
        stage.world.runFor(300 * SECONDS);
        machines.forEach(Machine::start);
        stage.rest();
        arrange(true);
        stage.place(Key.FIRST, machines.subList(0, 3));
        stage.lead(Key.FIRST, doomed.getFirst());
        stage.world.runFor(40 * SECONDS);
        boolean[] committed = {false};
        lost = message -> committed[0] |= !ChangeRecords.isEmpty(message.getStep());
        CompletableFuture<?> put = stage.client.client.write(put(1, "saved").ttl(Duration.ofMinutes(10)));
        stage.world.runUntil(() -> committed[0], SECONDS);
        survivor.stop(false);
        lost = _ -> false;
        await(put);
        loseTheOthers();
        survivor.start();

        Findings findings = recover();

        assertThat(findings.unsure().first()).containsExactly(bike(1).stored());
        assertThat(operator.unsureRows).singleElement().satisfies(row -> {
            byte[] attributes = row.getAttributes().toByteArray();
            assertThat(row.getValue().toStringUtf8()).isEqualTo("saved");
            assertThat(Attributes.timeLeft(attributes, 0, attributes.length, operator.unsureMillis))
                    .isBetween(Duration.ofSeconds(580), Duration.ofSeconds(601));
        });
    }

    /** The cluster time runs with the fast majority. A patch keeps the deadline, and hides how old that is. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fastClocksDoNotShortenALifeThatTheCopyHasMissed(boolean patched) {
        arrange(false);
        machines.forEach(machine -> machine.computer.setClockRate(machine.equals(survivor) ? 1 : 1.045));
        survivor.stop(false);
        stage.world.runFor(3 * SECONDS);
        long due = stage.world.now() + 400 * SECONDS;
        write(put(0, "fleeting").ttlSeconds(400));
        stage.world.runFor(300 * SECONDS);
        if (patched) {
            write(Write.patch("bikes", "b0").at(PARIS.lat(), PARIS.lon()));
        }
        loseTheOthers();
        survivor.start();

        recover();

        stage.world.runFor(due - SECONDS / 10 - stage.world.now());
        assertThat(everything()).as("not due").hasSize(1);
        stage.world.runFor(25 * SECONDS);
        assertThat(everything()).isEmpty();
    }

    @Test
    void norThatOfAPatchedItemWhoseHomeHasNoCopy() {
        arrange(false);
        machines.forEach(machine -> machine.computer.setClockRates(1.045, 1));
        long due = stage.world.now() + 300 * SECONDS;
        write(put(0, "fleeting").ttlSeconds(300));
        stage.world.runFor(200 * SECONDS);
        write(Write.patch("bikes", "b0").at(PARIS.lat(), PARIS.lon()));
        survivor.stop(true);
        survivor.wipe();
        loseTheOthers();
        survivor.start();

        recover();

        stage.world.runFor(due - SECONDS / 10 - stage.world.now());
        assertThat(everything()).as("not due").hasSize(1);
        stage.world.runFor(10 * SECONDS);
        assertThat(everything()).isEmpty();
    }

    /** The last home's answer to the drop reaches the leader after its machine was paused, and has it choose a cut. */
    @Test
    void aCutThatWasNeverCommittedDeletesNothing() {
        arrange(false);
        Key own = LayerNames.homeKey("bikes");
        stage.cluster.ranges(Span.HOMES).stream()
                .map(Wire::span)
                .filter(home -> !home.contains(own))
                .forEach(home -> stage.lead(home.start(), doomed.getFirst()));
        stage.cluster.network.lag(doomed.getFirst().computer, 20 * MILLIS);
        int[] open = {stage.cluster.ranges(Span.HOMES).size() - 1};
        stage.cluster.network.tap((from, _, message) -> open[0] -=
                from != survivor.computer && message.getDropStepReply().hasCut() ? 1 : 0);
        CompletableFuture<?> drop = stage.client.client.dropLayer("bikes");
        stage.runExactlyUntil("the homes to close", 5, () -> open[0] == 0);
        Runnable deliver = stage.cluster.network.cut(List.of(doomed.getFirst().computer), List.of(survivor.computer));
        deafenTheSurvivor();
        Runnable wake = survivor.computer.suspend();
        await(drop);
        write(put(1, "after"));
        stage.world.runFor(SECONDS);
        wake.run();
        stage.world.runFor(20 * MILLIS);
        deliver.run();
        loseTheOthers();

        recover();

        assertThat(everything()).containsOnly(entry("b1", "after"));
    }

    private void arrange(boolean groundIsLost) {
        stage.cluster.network.setCensor(message ->
                message.getControl().hasOrders() || lost.test(message) ? Message.getDefaultInstance() : message);
        List<Machine> sound = machines.subList(3, 6);
        stage.place(Key.CONTROL, sound);
        stage.lead(Key.CONTROL, machines.getLast());
        stage.place(Key.FIRST, groundIsLost ? machines.subList(1, 4) : sound);
        stage.placeHomes(machines.subList(0, 3));
        stage.cluster
                .ranges(Span.HOMES)
                .forEach(home -> stage.lead(Wire.span(home).start(), survivor));
        stage.lead(Key.FIRST, sound.getFirst());
        // Until the replicas that were moved have left nothing behind.
        stage.world.runFor(40 * SECONDS);
        write(put(0, "first"));
    }

    /** Another bike of the same home. */
    private int neighbourOf(int number) {
        Span home = Wire.span(stage.cluster.rangeOf(bike(number).stored().homeKey()));
        int other = number + 1;
        while (!home.contains(bike(other).stored().homeKey())) {
            other++;
        }
        return other;
    }

    private Runnable pauseTheSurvivor() {
        deafenTheSurvivor();
        return survivor.pause();
    }

    /** It never hears of its successor. */
    private void deafenTheSurvivor() {
        long id = survivor.host().self().getId();
        List<Long> others =
                doomed.stream().map(machine -> machine.host().self().getId()).toList();
        lost = message -> message.getPeer().getTo() == id
                && others.contains(message.getPeer().getFrom());
    }

    private void loseTheOthers() {
        stage.world.runFor(SECONDS);
        doomed.forEach(machine -> machine.stop(true));
        doomed.forEach(Machine::wipe);
    }

    private Findings recover() {
        stage.world.runFor(2 * SECONDS);
        doomed.forEach(Machine::start);
        Findings findings = operator.recover();
        stage.world.runFor(2 * SECONDS);
        assertThat(new Operator(stage.cluster).look().needsRecovery()).isFalse();
        return findings;
    }

    private static void assertNoneListed(Findings findings) {
        assertThat(List.of(findings.setBack(), findings.gone(), findings.unsure()))
                .allMatch(items -> items.count() == 0);
    }

    private static Write put(int number, String value) {
        return Write.put("bikes", "b" + number, PARIS.lat(), PARIS.lon(), value.getBytes(UTF_8));
    }

    private void write(Write write) {
        assertThat(await(stage.client.client.write(write)).saved()).isTrue();
    }

    /** Each item's value, by id. */
    private Map<String, String> everything() {
        Map<String, String> values = new TreeMap<>();
        await(stage.client.client.search(Search.circle(0, 0, 21_000_000)))
                .hits()
                .forEach(hit -> values.put(hit.item().id(), hit.item().text()));
        return values;
    }

    private <T> T await(CompletableFuture<T> call) {
        stage.cluster.await("a call", 11, call::isDone);
        return call.join();
    }
}

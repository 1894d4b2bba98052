package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.AsyncClient;
import dev.meander.client.Item;
import dev.meander.client.RequestSource;
import dev.meander.client.Write;
import dev.meander.geo.Geo;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.Wire;
import dev.meander.sim.RedisGateway.Caller;
import dev.meander.sim.check.Name;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient;
import dev.meander.testkit.KnownIssue;
import dev.meander.wire.DropStep;
import dev.meander.wire.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A write waits in one gateway, while its caller goes on through another. No caller here closes its connection. */
class WriteFenceScenarioTest {
    private static final String OVERTAKEN = "-ERR unavailable: the (write|drop) waited.*";

    private Stage stage = new Stage(1, 3, Map.of());
    private SimClient slow = stage.cluster.addClient(options -> options);
    private RedisGateway gateway = new RedisGateway(stage, slow.loop, slow.client);
    private Caller caller = gateway.connect();
    private final Caller other = new RedisGateway(stage, stage.client.loop, stage.client.client).connect();

    private record Source(long connection, long fenceNanos, long beganNanos) implements RequestSource {
        @Override
        public boolean isAbandoned() {
            return false;
        }
    }

    WriteFenceScenarioTest() {
        caller.call("GEOADD bikes 1 1 old");
        stage.world.runFor(SECONDS);
    }

    @ParameterizedTest
    @CsvSource({
        "ZREM bikes old, GEOADD bikes 2 2 old",
        "GEOADD bikes 3 3 old, GEOADD bikes 2 2 old",
        "GEOADD bikes CH 3 3 old, GEOADD bikes 2 2 old",
        "GEOADD bikes 3 3 old, ZREM bikes old",
        "GEOADD bikes NX 3 3 old, ZREM bikes old",
        "GEOADD bikes 3 3 new, ZREM bikes new",
        "GEOADD bikes 3 3 new, DEL bikes",
        "DEL bikes, GEOADD bikes 2 2 new"
    })
    void aWriteThatWaitedInAnOutageUndoesNoLaterOne(String waiting, String later) {
        Runnable heal = cutOff();
        caller.send(waiting);
        stage.world.runFor(200 * MILLIS);
        assertThat(other.call(later).getFirst()).startsWith(":");
        List<String> saved = positions();
        heal.run();

        assertThat(caller.replies(1).getFirst()).matches(OVERTAKEN);
        assertThat(positions()).isEqualTo(saved);
    }

    @ParameterizedTest
    @CsvSource({"ZREM bikes old, 1", "ZREM bikes old, 100", "DEL bikes, 1", "DEL bikes, 100"})
    void aWriteThatAPausedGatewayReadsLateUndoesNoLaterOne(String waiting, int seconds) {
        slow.loop.pause();
        stage.world.runFor(200 * MILLIS);
        other.call("GEOADD bikes 2 2 old");
        stage.world.runFor(seconds * SECONDS);
        slow.loop.resume();

        assertThat(caller.call(waiting).getFirst()).matches(OVERTAKEN);
        assertThat(get("old")).isPresent();
    }

    @Test
    void aLaterWriteStillCountsAfterAPauseOfAGatewayWhoseClockIsSlow() {
        stage.cluster.machines.forEach(machine -> machine.computer.setClockRate(1));
        slow.computer.setClockRate(0.96);
        caller.call("GEOADD bikes 1 1 old");
        slow.loop.pause();
        stage.world.runFor(200 * MILLIS);
        other.call("GEOADD bikes 2 2 old");
        stage.world.runFor(15 * SECONDS);
        slow.loop.resume();

        assertThat(caller.call("ZREM bikes old").getFirst()).matches(OVERTAKEN);
    }

    /** One slow server holds the drop up, so that the later puts come between its stamp and the closing of their homes. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWriteThatADropHasDeletedStillStopsAnOlderOne(boolean inTheLayersOwnHome) {
        Key ownKey = LayerNames.homeKey("bikes");
        Span ownHome = Wire.span(stage.cluster.rangeOf(ownKey));
        Name name = IntStream.range(100, 10_000)
                .mapToObj(Stage::bike)
                .filter(each -> ownHome.contains(each.stored().homeKey()) == inTheLayersOwnHome)
                .findFirst()
                .orElseThrow();
        Machine own = stage.leader(ownKey);
        Machine far = stage.cluster.machines.stream()
                .filter(machine -> !machine.equals(own))
                .findFirst()
                .orElseThrow();
        stage.lead(name.stored().homeKey(), own);
        stage.lead(new Key(Geo.cell(60, 60), 0), far);
        stage.await(stage.client.client.write(Write.put("bikes", name.id(), 2, 2, new byte[0])));
        caller.call("GEOADD bikes 1 1 " + name.id());
        stage.cluster.network.lag(far.computer, 50 * MILLIS);
        var drop = stage.client.client.dropLayer("bikes");
        slow.loop.pause();
        stage.world.runFor(130 * MILLIS);
        stage.await(stage.client.client.write(Write.put("bikes", name.id(), 2, 2, new byte[0])));
        stage.await(drop);
        assertThat(get(name.id())).isEmpty();
        stage.cluster.network.lag(far.computer, -50 * MILLIS);
        slow.loop.resume();

        assertThat(caller.call("GEOADD bikes 3 3 " + name.id()).getFirst()).matches(OVERTAKEN);
    }

    /** The steps that close the other homes are lost until the later write has been saved in one of those. */
    @Test
    void aDropThatWaitedSparesAWriteThatIsSavedWhileItClosesTheHomes() {
        List<Message> lost = loseTheClosingOfOtherHomes();
        slow.loop.pause();
        stage.world.runFor(SECONDS);
        slow.loop.resume();
        caller.send("DEL bikes");
        Name later = putInAnOpenHome(lost);
        stage.cluster.network.setCensor(message -> message);

        assertThat(caller.replies(1).getFirst()).matches(OVERTAKEN);
        assertThat(other.call("GEOADD bikes 3 3 " + later.id(), "GEOADD bikes 3 3 old"))
                .containsExactly(":0", ":0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPromptDropWhoseClosingIsHeldUpSparesALaterWrite(boolean itsLeaderRestarts) {
        List<Message> lost = loseTheClosingOfOtherHomes();
        caller.call("ZREM bikes none");
        caller.send("DEL bikes");
        stage.world.runFor(200 * MILLIS);
        Name later = putInAnOpenHome(lost);
        if (itsLeaderRestarts) {
            Machine leader = stage.leader(LayerNames.homeKey("bikes"));
            leader.stop(false);
            leader.start();
        } else {
            stage.world.runFor(100 * MILLIS);
        }
        stage.cluster.network.setCensor(message -> message);

        assertThat(caller.replies(1).getFirst()).matches(OVERTAKEN);
        assertThat(get(later.id())).isPresent();
    }

    private List<Message> loseTheClosingOfOtherHomes() {
        for (int i = 0; i < 6; i++) {
            stage.split(bike(i).stored().homeKey());
        }
        stage.rest();
        List<Message> lost = new ArrayList<>();
        stage.cluster.network.setCensor(
                message -> message.getDropStep().getStep().getKind() == DropStep.Kind.CLOSE && lost.add(message)
                        ? toTheOwnHome(message)
                        : message);
        return lost;
    }

    /** Its sender soon learns that it has not arrived, and tries again. */
    private static Message toTheOwnHome(Message step) {
        Message.Builder astray = step.toBuilder();
        astray.getDropStepBuilder().setKey(Wire.of(LayerNames.homeKey("bikes")));
        return astray.build();
    }

    private Name putInAnOpenHome(List<Message> lost) {
        stage.cluster.await("the closing", 5, () -> !lost.isEmpty());
        Span open = Wire.span(
                stage.cluster.rangeOf(Wire.key(lost.getFirst().getDropStep().getKey())));
        Name later = IntStream.range(0, 1000)
                .mapToObj(Stage::bike)
                .filter(name -> open.contains(name.stored().homeKey()))
                .findFirst()
                .orElseThrow();
        assertThat(other.call("GEOADD bikes 2 2 " + later.id())).containsExactly(":1");
        return later;
    }

    @Test
    void aPutFromAPauseDoesNotBringBackAnItemWhoseDeleteIsForgotten() {
        slow.loop.pause();
        stage.world.runFor(SECONDS);
        other.call("ZREM bikes old");
        stage.world.runFor(100 * SECONDS);
        slow.loop.resume();

        assertThat(caller.call("GEOADD bikes 3 3 old").getFirst()).matches(OVERTAKEN);
        stage.world.runFor(SECONDS);
        assertThat(caller.call("GEOADD bikes 3 3 old")).containsExactly(":1");
    }

    @Test
    void aLaterWriteStillCountsAfterTheServersClockHasLeapt() {
        Runnable heal = cutOff();
        stage.world.runFor(2 * SECONDS);
        caller.send("ZREM bikes old");
        stage.world.runFor(200 * MILLIS);
        other.call("GEOADD bikes 2 2 old");
        Machine fast = stage.cluster.machines.getLast();
        fast.stop(false);
        fast.computer.jumpWallClock(3600 * SECONDS);
        fast.start();
        stage.world.runFor(3 * SECONDS);
        heal.run();

        assertThat(caller.replies(1).getFirst()).matches(OVERTAKEN);
    }

    @Test
    void aLaterWriteOfAJavaClientCountsToo() {
        Runnable heal = cutOff();
        caller.send("ZREM bikes old");
        stage.world.runFor(200 * MILLIS);
        await(stage.client.client.put("bikes", "old", 2, 2, new byte[0]));
        heal.run();

        assertThat(caller.replies(1).getFirst()).matches(OVERTAKEN);
    }

    @Test
    void aLaterPutIsNotFoldedIntoOneThatItHasOvertaken() {
        long now = slow.loop.nanos();
        var first = onBehalf(1, now).put("bikes", "old", 5, 5, new byte[0]);
        var later = onBehalf(2, now).put("bikes", "old", 2, 2, new byte[0]);
        var waited =
                slow.client.onBehalfOf(new Source(3, now - 400 * MILLIS, now)).put("bikes", "old", 3, 3, new byte[0]);
        stage.cluster.await("the puts", 10, waited::isDone);

        assertThat(List.of(first, later)).allMatch(put -> !put.isCompletedExceptionally());
        assertThat(get("old").orElseThrow().lat()).isEqualTo(2);
    }

    @Test
    void aWriteThatWaitedIsNotStoppedByAJavaClientsConflict() {
        Runnable heal = cutOff();
        caller.send("ZREM bikes old");
        stage.world.runFor(SECONDS);
        Write insert = Write.put("bikes", "old", 2, 2, new byte[0]).ifAbsent();
        assertThat(await(stage.client.client.batch(List.of(insert))).getFirst().saved())
                .isFalse();
        writeOtherItemsInEveryHome();
        heal.run();

        assertThat(caller.replies(1)).containsExactly(":1");
    }

    @Test
    void aPipelineThatWaitedIsNotStoppedByItsOwnWritesOrThoseOfOtherItems() {
        Runnable heal = cutOff();
        caller.send(
                "GEOADD bikes 3 3 old",
                "GEOADD bikes NX 4 4 old",
                "ZREM bikes old",
                "GEOADD lockers 1 1 a",
                "DEL lockers",
                "GEOADD lockers 1 1 a",
                "GEOADD bikes 5 5 old");
        stage.world.runFor(SECONDS);
        other.call("GEOADD bikes 2 2 new", "GEOADD bikes NX 2 2 old");
        heal.run();

        assertThat(caller.replies(7)).containsExactly(":0", ":0", ":1", ":1", ":1", ":1", ":1");
    }

    /** Each of them may have been sent at any time in the pause. */
    @Test
    void aPipelineFromAPauseIsNotStoppedByItsOwnWrites() {
        slow.loop.pause();
        stage.world.runFor(SECONDS);
        writeOtherItemsInEveryHome();
        slow.loop.resume();

        assertThat(caller.call("GEOADD bikes 3 3 old", "GEOADD bikes 4 4 old", "ZREM bikes old"))
                .containsExactly(":0", ":0", ":1");
    }

    @Test
    void theLaterOfTwoWritesThatReachedAPausedGatewayShouldBeMade() {
        Caller next = gateway.connect();
        slow.loop.pause();
        stage.world.runFor(500 * MILLIS);
        slow.loop.resume();
        caller.send("GEOADD bikes 3 3 old");
        next.send("GEOADD bikes 2 2 old");

        KnownIssue.shows("the write waited", () -> assertThat(next.replies(1)).containsExactly(":0"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aJavaClientsWriteThatAFailureHoldsUpStopsNoLaterOne(boolean kill) {
        assertThat(afterEarlierCall(
                        kill, () -> stage.client.client.write(Write.put("bikes", "old", 3, 3, new byte[0]))))
                .startsWith(":");
        assertThat(get("old")).isPresent();
    }

    @Test
    void norShouldADropThatAFailureHoldsUp() {
        String reply = afterEarlierCall(true, () -> stage.client.client.dropLayer("bikes"));

        KnownIssue.shows("the write waited", () -> assertThat(reply).startsWith(":"));
    }

    /** The reply to a put that is sent 60 ms after the call, while no server answers. The call's own attempt is served first. */
    private String afterEarlierCall(boolean kill, Supplier<CompletableFuture<?>> call) {
        stage.await(stage.client.client.write(Write.put("bikes", "old", 1, 1, new byte[0])));
        caller.call("GEOADD bikes 1 1 old");
        stage.cluster.machines.forEach(machine -> machine.loop().pause());
        CompletableFuture<?> earlier = call.get();
        stage.world.runFor(60 * MILLIS);
        Runnable heal = cutOff();
        caller.send("GEOADD bikes 2 2 old");
        stage.world.runFor(400 * MILLIS);
        if (kill) {
            stage.cluster.machines.forEach(machine -> machine.stop(true));
            stage.cluster.machines.forEach(Machine::start);
        } else {
            stage.cluster.machines.forEach(machine -> machine.loop().resume());
        }
        stage.await(earlier);
        heal.run();
        return caller.replies(1).getFirst();
    }

    @Test
    void aNewItemDeepInASlowPipelineShouldBeMadeWhileOthersDeleteOtherItems() {
        int commands = sendAfterAMinutesWork(List.of(), List.of("GEOADD bikes 3 3 new"));
        other.call(IntStream.range(0, 100).mapToObj(i -> "ZREM bikes b" + i).toArray(String[]::new));
        List<String> replies = caller.replies(commands);

        KnownIssue.shows(
                "notes.retention-ms", () -> assertThat(replies.getLast()).isEqualTo(":1"));
    }

    @Test
    void aPipelineThatLastsLongerThanHomesRememberIsServed() {
        stage.cluster.network.lag(slow.computer, 20 * MILLIS);
        long began = stage.world.now();
        String[] commands = IntStream.range(0, 2000)
                .mapToObj(i -> i % 2 == 0 ? "GEOADD bikes 1 1 b" + i % 7 : "ZCARD bikes")
                .toArray(String[]::new);

        assertThat(caller.call(commands)).allMatch(reply -> reply.startsWith(":"));
        assertThat(stage.world.now() - began).isGreaterThan(60 * SECONDS);
    }

    @ParameterizedTest
    @CsvSource({
        "ZREM bikes old, GEOADD bikes 2 2 old",
        "GEOADD bikes 3 3 old, GEOADD bikes 2 2 old",
        "GEOADD bikes 3 3 old, ZREM bikes old",
        "GEOADD bikes 3 3 new, ZREM bikes new",
        "GEOADD bikes 3 3 new, DEL bikes",
        "DEL bikes, GEOADD bikes 2 2 new"
    })
    void aWriteDeepInAPipelineThatIsBeingAnsweredUndoesNoLaterOne(String waiting, String later) {
        int commands = sendAfterAMinutesWork(List.of(), List.of(waiting));
        other.call(later);
        List<String> saved = positions();

        assertThat(caller.replies(commands).getLast()).matches(OVERTAKEN);
        assertThat(positions()).isEqualTo(saved);
    }

    @Test
    void norDoesItBringBackWhatALaterWriteHasLetExpire() {
        int commands = sendAfterAMinutesWork(List.of(), List.of("GEOADD bikes 3 3 old"));
        await(stage.client.client.write(Write.patch("bikes", "old").ttl(Duration.ofSeconds(1))));

        assertThat(caller.replies(commands).getLast()).matches(OVERTAKEN);
    }

    @Test
    void butItIsMadeWhileOthersWriteOtherItemsOfItsLayerAndDeleteInOtherLayers() {
        int commands = sendAfterAMinutesWork(
                List.of("GEOADD lockers 1 1 a", "ZREM lockers a b", "GEOADD lockers 1 1 c"),
                List.of("GEOADD bikes 3 3 old 3 3 new", "GEOADD lockers 2 2 a 2 2 b 2 2 c"));
        writeOtherItemsInEveryHome();
        other.call("ZREM vans a", "DEL trams");

        assertThat(caller.replies(commands)).endsWith(":1", ":2");
    }

    /** Gives the number of replies. Homes have forgotten the beginning of this pipeline well before its end. */
    private int sendAfterAMinutesWork(List<String> first, List<String> last) {
        stage.cluster.network.lag(slow.computer, 40 * MILLIS);
        List<String> commands = new ArrayList<>(first);
        IntStream.range(0, 500).forEach(_ -> commands.addAll(List.of("ZREM shops a", "ZCARD shops")));
        commands.addAll(last);
        caller.send(commands.toArray(String[]::new));
        stage.world.runFor(SECONDS);
        return commands.size();
    }

    @Test
    void aLongPipelineIsNotStoppedByWhatWasWrittenJustBeforeIt() {
        slow.computer.setClockRate(1);
        stage.cluster.machines.forEach(machine -> machine.computer.setClockRate(1));
        stage.cluster.network.lag(slow.computer, 20 * MILLIS);
        stage.world.runFor(SECONDS);
        other.call("GEOADD bikes 2 2 old", "GEOADD lockers 2 2 a");
        List<String> commands = new ArrayList<>(Collections.nCopies(250, "ZREM shops a"));
        commands.addAll(List.of("ZREM bikes old", "DEL lockers"));
        long began = stage.world.now();

        assertThat(caller.call(commands.toArray(String[]::new))).endsWith(":1", ":1");
        assertThat(stage.world.now() - began).isBetween(8 * SECONDS, 14 * SECONDS);
    }

    @Test
    void aPipelinesDropIsNotStoppedByItsOwnWritesAfterTheServersHaveRestarted() {
        stage.cluster.network.lag(slow.computer, 20 * MILLIS);
        List<String> commands = new ArrayList<>(Collections.nCopies(20, "GEOADD bikes 1 1 a"));
        commands.addAll(Collections.nCopies(100, "ZREM shops a"));
        commands.add("DEL bikes");
        caller.send(commands.toArray(String[]::new));
        stage.world.runFor(3 * SECONDS);
        stage.cluster.running().forEach(machine -> machine.stop(false));
        stage.cluster.machines.forEach(Machine::start);

        assertThat(caller.replies(commands.size())).endsWith(":1");
    }

    @Test
    void writesThatBeganTogetherAllOutlastAFailover() {
        List<Caller> callers = new ArrayList<>(List.of(other));
        IntStream.range(0, 20).forEach(_ -> callers.add(gateway.connect()));
        stage.leader(bike(0).stored().homeKey()).stop(true);
        for (Caller each : callers) {
            each.send("ZREM bikes b0");
            stage.world.runFor(2 * MILLIS);
        }

        assertThat(callers).allSatisfy(each -> assertThat(each.replies(1)).containsExactly(":0"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWriteThatLayInAPausedServersSocketStopsNoLaterOne(boolean sameGateway) {
        Caller next = sameGateway ? gateway.connect() : other;
        other.call("GEOADD bikes 1 1 old");
        stage.world.runFor(200 * MILLIS);
        caller.call("GEOADD bikes 1 1 old");
        stage.cluster.machines.forEach(machine -> machine.loop().pause());
        caller.send("GEOADD bikes 3 3 old");
        stage.world.runFor(200 * MILLIS);
        next.send("GEOADD bikes 2 2 old");
        stage.world.runFor(300 * MILLIS);
        stage.cluster.machines.forEach(machine -> machine.loop().resume());

        assertThat(next.replies(1)).containsExactly(":0");
        assertThat(caller.replies(1)).hasSize(1);
        assertThat(get("old").orElseThrow().lat()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({
        "a, move, true",
        "a, move b value ttl add-b move, true",
        "move, a b, true",
        "value, move a, true",
        "a, a, false",
        "a, a move b, false",
        "a, add-a move, false",
        "move, move a, false",
        "move, move move, false",
        "value, value move, false",
        "ttl, move, false",
        "a, put move, false",
        "a, delete insert move, false",
        "a, java move, false",
        "put, move, false",
        "delete, a, false"
    })
    void aPatchThatWaitedIsStoppedOnlyByALaterWriteOfItsOwnParts(String waiting, String later, boolean made) {
        Runnable heal = cutOff();
        var waited = onBehalf(1, slow.loop.nanos()).write(writeOf(waiting));
        stage.world.runFor(200 * MILLIS);
        long connection = 2;
        for (String each : later.split(" ", -1)) {
            long now = stage.client.loop.nanos();
            AsyncClient client = stage.client.client;
            await((each.equals("java") ? client : client.onBehalfOf(new Source(connection++, now + 100 * MILLIS, now)))
                    .write(writeOf(each)));
        }
        heal.run();
        stage.cluster.await("the write", 20, waited::isDone);

        assertThat(waited.isCompletedExceptionally()).isEqualTo(!made);
    }

    @Test
    void aPatchThatHasPassedALaterOneDoesNotLetItsConnectionUndoThat() {
        Runnable heal = cutOff();
        AsyncClient pipeline = onBehalf(1, slow.loop.nanos());
        var waited = Stream.of("a", "a", "move")
                .map(each -> pipeline.write(writeOf(each)))
                .toList();
        stage.world.runFor(200 * MILLIS);
        other.call("GEOADD bikes 2 2 old");
        heal.run();
        stage.cluster.await("the writes", 20, waited.getLast()::isDone);

        assertThat(waited).map(CompletableFuture::isCompletedExceptionally).containsExactly(false, false, true);
    }

    private static Write writeOf(String part) {
        Write patch = Write.patch("bikes", "old");
        return switch (part) {
            case "put" -> Write.put("bikes", "old", 4, 4, new byte[0]);
            case "delete" -> Write.delete("bikes", "old");
            case "insert" -> patch.at(5, 5).orInsert();
            case "move" -> patch.at(6, 6);
            case "value" -> patch.value(new byte[1]);
            case "ttl" -> patch.ttl(Duration.ofHours(1));
            case "add-a", "add-b" -> patch.add(part.substring("add-".length()), 1);
            case "java" -> patch.fields(Map.of("a", 2));
            default -> patch.fields(Map.of(part, 1));
        };
    }

    @Test
    void anAddThatWaitedStillCounts() {
        Write add = Write.patch("bikes", "old").add("rides", 1);
        Runnable heal = cutOff();
        var waited = onBehalf(1, slow.loop.nanos()).write(add);
        stage.world.runFor(SECONDS);
        await(stage.client.client.write(add));
        heal.run();

        assertThat(await(waited).fields()).containsEntry("rides", 2.0);
    }

    @Test
    void anExpiryStopsNoWriteThatWaited() {
        await(stage.client.client.write(
                Write.put("bikes", "old", 1, 1, new byte[0]).ttl(Duration.ofSeconds(1))));
        Runnable heal = cutOff();
        caller.send("GEOADD bikes 3 3 old");
        stage.cluster.await("the expiry", 8, () -> get("old").isEmpty());
        heal.run();

        assertThat(caller.replies(1)).containsExactly(":1");
    }

    @Test
    void aPromptDropOfALayerThatIsAlwaysWrittenIsMade() {
        caller.send("DEL bikes");
        other.call(Collections.nCopies(500, "GEOADD bikes 2 2 new").toArray(String[]::new));

        assertThat(caller.replies(1)).containsExactly(":1");
    }

    /** Its first attempt has been lost, and the home's refusal of the second holds for both. */
    @Test
    void aWriteInDoubtIsRefusedForGood() {
        List<Message> held = new ArrayList<>();
        stage.cluster.network.setCensor(message -> {
            boolean deletes =
                    message.hasWrite() && message.getWrite().getWrites(0).getDelete();
            return deletes && held.isEmpty() && held.add(message) ? Message.getDefaultInstance() : message;
        });
        caller.send("ZREM bikes old");
        stage.world.runFor(200 * MILLIS);
        other.call("GEOADD bikes 2 2 old");

        assertThat(caller.replies(1).getFirst()).matches(OVERTAKEN);
        assertThat(held).hasSize(1);
    }

    @Test
    void aLateRequestOfAnOldGatewayIsTurnedBack() {
        stage.cluster.network.setCensor(message ->
                message.hasWrite() ? message.toBuilder().setLatestClock(1).build() : message);

        assertThat(caller.call("ZREM bikes old").getFirst()).startsWith("-ERR unavailable");
    }

    private void writeOtherItemsInEveryHome() {
        other.call(
                IntStream.range(0, 100).mapToObj(i -> "GEOADD bikes 2 2 b" + i).toArray(String[]::new));
    }

    private AsyncClient onBehalf(long connection, long nanos) {
        return slow.client.onBehalfOf(new Source(connection, nanos + 100 * MILLIS, nanos));
    }

    private Runnable cutOff() {
        return stage.cluster.network.separate(
                List.of(slow.computer),
                stage.cluster.machines.stream().map(machine -> machine.computer).toList());
    }

    private List<String> positions() {
        return List.of(get("old").toString(), get("new").toString());
    }

    private Optional<Item> get(String id) {
        return await(stage.client.client.get("bikes", id));
    }

    private <T> T await(CompletableFuture<T> call) {
        stage.cluster.await("the call", 20, call::isDone);
        return call.join();
    }
}

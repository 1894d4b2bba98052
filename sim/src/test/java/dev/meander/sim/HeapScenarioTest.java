package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.Stage.key;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.meander.client.ErrorCode;
import dev.meander.client.Outcome;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Calls;
import dev.meander.protocol.Wire;
import dev.meander.server.config.Heap;
import dev.meander.server.config.Settings;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Change;
import dev.meander.sim.check.Details;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.world.SimLoop;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.QueryRequest;
import dev.meander.wire.Write;
import dev.meander.wire.WriteRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Servers with small heaps and many ranges: what each range may hold would together be more than the heap. */
class HeapScenarioTest {
    private static final long HEAP_BYTES = 32 << 20;
    private static final int RANGES = 32;
    private static final int VALUE_BYTES = 50_000;
    private static final Point HERE = new Point(48.85, 2.35);
    private static final Point FAR = new Point(-33.87, 151.21);

    private final List<Point> places = new ArrayList<>();
    private long mostLogBytes;

    @Test
    void aFollowerWithAFullDiskDoesNotMakeItsPeersKeepTheLogOfEveryRange() {
        Stage stage = stageWithManyRanges();
        Machine full = stage.cluster.machines.getLast();
        full.drive.nearlyFull++;
        stage.world.runFor(3 * SECONDS);
        full.drive.full++;

        overwrite(stage, 20, stage.cluster.machines.subList(0, 2));

        assertThat(mostLogBytes).isBetween(HEAP_BYTES / 16, HEAP_BYTES / 4);
        full.drive.full--;
        full.drive.nearlyFull--;
        stage.finish();
    }

    @Test
    void aFollowerWithAFullDiskTakesOnlySoManyEntries() {
        Stage stage = stageWithManyRanges();
        Machine full = stage.cluster.machines.getLast();
        full.drive.nearlyFull++;
        stage.world.runFor(3 * SECONDS);
        full.drive.full++;

        overwrite(stage, 20, List.of(full));

        assertThat(mostLogBytes).isLessThan(HEAP_BYTES / 4);
        full.drive.full--;
        full.drive.nearlyFull--;
        stage.finish();
    }

    @Test
    void aServerWhoseReplicasAreAllDamagedHoldsLittleAndIsMendedUnderLoad() {
        Stage stage = stageWithManyRanges();
        Machine damaged = stage.cluster.machines.getLast();
        List<Machine> sound = stage.cluster.machines.subList(0, 2);
        // So that the entries gather before the first copy comes.
        damaged.drive.nearlyFull++;
        damaged.drive.scrubNanos = 0;
        damaged.drive.damage(Span.ALL);
        stage.world.runFor(3 * SECONDS);

        overwrite(stage, 20, List.of(damaged));
        assertThat(mostLogBytes).isLessThan(HEAP_BYTES / 8);
        assertThat(damaged.drive.image.records().values().stream()
                        .mapToLong(record -> record.length)
                        .sum())
                .isLessThan(HEAP_BYTES / 8);

        damaged.drive.nearlyFull--;
        overwrite(stage, 40, sound);
        assertThat(damaged.node().groundReplicas()).noneMatch(replica -> replica.isQuarantined());
        stage.finish();
    }

    @Test
    void theLogThatAStartReadsDoesNotDependOnTheTimeBetweenCheckpoints() {
        Stage stage = stage(Map.of("checkpoint.ms", "60000"));
        Machine machine = stage.cluster.machines.getLast();
        long most = 0;
        // A write that fails its condition is logged with its value, and changes next to nothing.
        stage.put(bike(0), HERE);
        for (int i = 0; i < 200; i++) {
            var _ = stage.client.writeNow(new Edit(bike(0), HERE, VALUE_BYTES, Change.Condition.ABSENT));
            stage.world.runFor(20 * MILLIS);
            most = Math.max(
                    most,
                    machine.drive.image.recovered().batches().stream()
                            .mapToLong(batch -> batch.length)
                            .sum());
        }
        assertThat(most).isBetween((long) VALUE_BYTES, HEAP_BYTES / 8);
        stage.finish();
    }

    @Test
    void patchesTakeFromTheirOldGroundOnlyWhatTheNewGroundHasRoomFor() {
        int items = 100;
        int itemBytes = 150_000;
        Stage stage = new Stage(1, 9, new Settings(Map.of(), new Heap(8 * HEAP_BYTES)));
        Key home = bike(0).stored().homeKey();
        Span span = Wire.span(stage.cluster.rangeOf(home));
        List<Name> names = IntStream.range(1, 100_000)
                .mapToObj(Stage::bike)
                .filter(name -> span.contains(name.stored().homeKey()))
                .limit(items)
                .toList();
        for (Name name : names) {
            assertThat(stage.client
                            .writeNow(new Edit(name, HERE, itemBytes, Change.Condition.NONE))
                            .error())
                    .isNull();
        }
        stage.split(new Key(key(bike(0), FAR).cell(), 0));
        stage.put(bike(0), FAR);
        List<Machine> machines = stage.cluster.machines;
        List<Machine> destination = machines.subList(6, 9);
        stage.place(key(bike(0), HERE), machines.subList(3, 6));
        stage.place(key(bike(0), FAR), destination);
        stage.place(home, machines.subList(0, 3));
        stage.put(bike(0), FAR);
        Set<Object> forwarded = new HashSet<>();
        stage.cluster.network.tap((_, _, message) ->
                message.getStepReply().getForwardsList().forEach(item -> forwarded.add(item.getName())));

        List<Runnable> thaws = destination.stream().map(Machine::pause).toList();
        Details move = new Details(new Details.Patch(true, false), Map.of(), 0, List.of());
        stage.client.write(
                names.stream()
                        .map(name -> new Edit(name, FAR, 0, Change.Condition.NONE, move))
                        .toList(),
                _ -> {});
        stage.world.runFor(2 * SECONDS);

        assertThat(forwarded).hasSizeBetween(1, items / 2);
        thaws.forEach(Runnable::run);
        stage.world.runFor(15 * SECONDS);
        assertThat(stage.client
                        .readNow(Question.search(new Area.Circle(FAR, 1)))
                        .hits())
                .hasSize(items + 1);
        stage.finish();
    }

    @Test
    void aWriteThatWaitsCountsWithTheWholeRequestThatItKeeps() {
        Stage stage = stage(Map.of());
        stage.put(bike(0), HERE);
        Machine home = stage.leader(bike(0).stored().homeKey());
        SimLoop loop = new SimLoop(stage.cluster.network.add("raw", 0));
        Calls calls = new Calls(loop, stage.cluster.network.attach(loop));
        // The first write of each request waits for the log. The second is refused at once, for having no client.
        Write small = Write.newBuilder()
                .setName(bike(0).stored().toWire())
                .setClient(7)
                .setDelete(true)
                .build();
        Write large = small.toBuilder()
                .clearClient()
                .setValue(ByteString.copyFrom(new byte[500_000]))
                .build();
        WriteRequest request =
                WriteRequest.newBuilder().addWrites(small).addWrites(large).build();
        stage.cluster.machines.forEach(machine -> machine.drive.syncNanos = SECONDS / 2);

        List<Message> replies = new ArrayList<>();
        for (int i = 0; i < 20; i++) {
            loop.at(
                    stage.world.now() + i * MILLIS,
                    () -> calls.call(
                            home.computer.address(),
                            Message.newBuilder().setWrite(request),
                            5 * SECONDS,
                            replies::add));
        }
        stage.world.runFor(200 * MILLIS);

        assertThat(replies)
                .hasSizeBetween(10, 12)
                .allMatch(reply ->
                        reply.getWriteReply().getResults(0).getFailure().getCode() == Failure.Code.OVERLOADED);
    }

    @Test
    void movesAreRefusedWhileTheirNotesFillTheirRoomAndNewItemsAreNot() {
        long heapBytes = 4 << 20;
        Stage stage = new Stage(1, 3, new Settings(Map.of("notes.retention-ms", "120000"), new Heap(heapBytes)));
        List<Name> names = IntStream.range(0, 20)
                .mapToObj(i -> new Name("bikes", i + "x".repeat(500)))
                .toList();
        List<Outcome> outcomes = new ArrayList<>();
        for (int round = 0; round < 300 && outcomes.stream().allMatch(each -> each.error() == null); round++) {
            outcomes.clear();
            stage.client.write(
                    names.stream()
                            .map(name -> Edit.put(name, stage.town.place()))
                            .toList(),
                    outcomes::addAll);
            stage.cluster.await("the moves", 60, () -> !outcomes.isEmpty());
            stage.world.runFor(50 * MILLIS);
        }

        assertThat(outcomes)
                .anyMatch(each -> each.error() != null && each.error().code() == ErrorCode.OVERLOADED);
        assertThat(stage.cluster.machines.getFirst().node().groundReplicas().stream()
                        .mapToLong(replica -> replica.state().noteBytes())
                        .sum())
                .isBetween(heapBytes * 3 / 8, heapBytes / 2);
        stage.put(bike(0), stage.town.place());
        stage.world.runFor(140 * SECONDS);
        stage.put(names.getFirst(), stage.town.place());
        stage.finish();
    }

    @Test
    void largeReadsThatWaitAreRefusedOnceTheyFillTheirRoom() {
        Stage stage = stage(Map.of());
        stage.put(bike(0), HERE);
        stage.world.runFor(2 * SECONDS);
        Machine cold = stage.cluster.machines.getLast();
        cold.stop(false);
        cold.drive.readNanos = 30 * SECONDS;
        cold.start();
        stage.world.runFor(5 * SECONDS);
        SimLoop loop = new SimLoop(stage.cluster.network.add("raw", 0));
        Calls calls = new Calls(loop, stage.cluster.network.attach(loop));
        QueryRequest.Builder query = QueryRequest.newBuilder()
                .setLat(HERE.lat())
                .setLon(HERE.lon())
                .setRadiusM(100)
                .addLayers("bikes");
        IntStream.range(0, 250).forEach(i -> query.addLayers(i + "x".repeat(120)));

        for (int round = 0; round < 2; round++) {
            List<Message> replies = new ArrayList<>();
            for (int i = 0; i < 100; i++) {
                loop.at(
                        stage.world.now() + i * MILLIS,
                        () -> calls.call(
                                cold.computer.address(),
                                Message.newBuilder().setQuery(query),
                                5 * SECONDS,
                                replies::add));
            }
            stage.cluster.await("every reply", 10, () -> replies.size() == 100);
            assertThat(replies)
                    .filteredOn(reply -> reply.getFailure().getCode() == Failure.Code.OVERLOADED)
                    .hasSizeBetween(75, 90);
        }
    }

    private static Stage stage(Map<String, String> settings) {
        return new Stage(1, 3, new Settings(settings, new Heap(HEAP_BYTES)));
    }

    private Stage stageWithManyRanges() {
        Stage stage = stage(Map.of());
        for (int i = 0; i < RANGES; i++) {
            places.add(new Point(40 + i, 10));
            stage.put(bike(i), places.get(i));
            stage.split(key(bike(i), places.get(i)));
        }
        return stage;
    }

    /** Each round writes a value to every range. Watches the logs of these servers' ground. */
    private void overwrite(Stage stage, int rounds, List<Machine> watched) {
        for (int i = 0; i < rounds * RANGES; i++) {
            Edit edit = new Edit(bike(i % RANGES), places.get(i % RANGES), VALUE_BYTES, Change.Condition.NONE);
            assertThat(stage.client.writeNow(edit).error()).isNull();
            stage.world.runFor(5 * MILLIS);
            for (Machine machine : watched) {
                mostLogBytes = Math.max(
                        mostLogBytes,
                        machine.node().groundReplicas().stream()
                                .mapToLong(replica -> replica.raft().logBytes())
                                .sum());
            }
        }
    }
}

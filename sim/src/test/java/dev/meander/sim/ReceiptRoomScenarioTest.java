package dev.meander.sim;

import static dev.meander.sim.DropScenarios.call;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.meander.geo.Span;
import dev.meander.protocol.Attributes;
import dev.meander.protocol.Calls;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Link;
import dev.meander.protocol.Principal;
import dev.meander.protocol.Wire;
import dev.meander.server.config.Heap;
import dev.meander.server.config.Settings;
import dev.meander.sim.check.Name;
import dev.meander.sim.cluster.Machine;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.Patch;
import dev.meander.wire.Ping;
import dev.meander.wire.Write;
import dev.meander.wire.WriteRequest;
import dev.meander.wire.WriteResult;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Many clients add to the same items of one home. Each add leaves a receipt with all its item's fields. */
class ReceiptRoomScenarioTest {
    private static final Heap HEAP = new Heap(64 << 20);
    private static final int ITEMS = 100;
    private static final int CLIENTS = 40;
    private static final long YEARS_MICROS = 1_000_000_000_000_000L;
    private static final ByteString FIELDS = attributes(IntStream.range(10, 25)
            .boxed()
            .collect(Collectors.toMap(i -> "f".repeat(30) + i, _ -> "t".repeat(64))));

    private final Stage stage = new Stage(1, 3, new Settings(Map.of(), HEAP));
    private final Span home = Wire.span(stage.cluster.rangeOf(Span.HOMES.start()));
    private final Calls calls = new Calls(stage.client.loop, stage.cluster.network.attach(stage.client.loop));

    private boolean relayed;

    @Test
    void addsAreRefusedWhileTheirReceiptsFillTheirShareOfTheHeap() {
        long saved = IntStream.rangeClosed(1, CLIENTS)
                .mapToLong(client -> add("shops", client, 0))
                .sum();
        assertThat(saved * FIELDS.size()).isBetween(HEAP.bulkyReceipts() / 2, HEAP.bulkyReceipts());
        assertThat(add("shops", 1, 0)).as("of a client that has its receipts").isEqualTo(ITEMS);
        assertThat(add("bikes", 1, 0)).as("of other items").isEqualTo(ITEMS);
        stage.world.runFor(65 * SECONDS);
        assertThat(add("shops", CLIENTS, 0) + add("shops", CLIENTS + 1, 0)).isEqualTo(2 * ITEMS);
    }

    @Test
    void oneLayersBulkyReceiptsLeaveRoomForAnothers() {
        IntStream.rangeClosed(1, CLIENTS).forEach(client -> add("shops", client, 0));
        assertThat(add("bikes", 1, 0)).isEqualTo(ITEMS);

        assertThat(add("bikes", 2, 0)).isPositive();
        assertThat(add("shops", CLIENTS + 1, 0)).isZero();
    }

    @Test
    void oneLayersFarStampsAreBoundedAndLeaveRoomForOtherWrites() {
        long saved = IntStream.rangeClosed(1, CLIENTS)
                .mapToLong(client -> add("shops", client, YEARS_MICROS))
                .sum();
        assertThat(saved * FIELDS.size()).isBetween(128L << 10, 256L << 10);
        assertThat(add("bikes", 1, YEARS_MICROS)).isEqualTo(ITEMS);
        assertThat(add("shops", CLIENTS + 1, 0)).isEqualTo(ITEMS);
    }

    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void aGrantOfManyLayersLeavesRoomForOthers(boolean ahead, boolean throughRelay) {
        List<String> layers = IntStream.range(0, 60).mapToObj(i -> "l" + i).toList();
        Principal other = stage.client.computer.principal;
        stage.client.computer.principal = new Principal("many", Link.Access.GRANT, other.rights(), Set.copyOf(layers));

        relayed = throughRelay;
        long aheadMicros = ahead ? YEARS_MICROS : 0;
        layers.forEach(layer -> IntStream.of(1, 2).forEach(client -> add(layer, client, aheadMicros)));

        stage.client.computer.principal = other;
        assertThat(add("bikes", 1, aheadMicros)).isEqualTo(ITEMS);
        assertThat(add("bikes", 2, aheadMicros)).isPositive();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, YEARS_MICROS})
    void aRestartMakesNoRoom(long aheadMicros) {
        IntStream.rangeClosed(1, CLIENTS).forEach(client -> add("shops", client, aheadMicros));
        stage.world.runFor(2 * SECONDS);
        stage.cluster.machines.forEach(machine -> machine.stop(true));
        stage.cluster.machines.forEach(machine -> machine.start());
        stage.world.runFor(10 * SECONDS);

        assertThat(add("shops", CLIENTS + 1, aheadMicros)).isZero();
    }

    /** Gives how many were saved. */
    private long add(String layer, long client, long aheadMicros) {
        long clock =
                ask(Message.newBuilder().setPing(Ping.getDefaultInstance())).getClock();
        List<Write> writes = IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> new Name(layer, "i" + i).stored())
                .filter(name -> home.contains(name.homeKey()))
                .limit(ITEMS)
                .map(ItemName::toWire)
                .map(name -> Write.newBuilder()
                        .setName(name)
                        .setClient(client)
                        .setStamp(clock + aheadMicros)
                        .setOutranksDoubt(aheadMicros > 0)
                        .setStampedAt(clock)
                        .setAttributes(FIELDS)
                        .setPatch(Patch.newBuilder().setOrInsert(true).setAdd(attributes(Map.of("n", 1.0))))
                        .build())
                .toList();
        List<WriteResult> results = ask(Message.newBuilder()
                        .setWrite(WriteRequest.newBuilder().addAllWrites(writes)))
                .getWriteReply()
                .getResultsList();
        assertThat(results)
                .hasSize(ITEMS)
                .allMatch(result -> !result.hasFailure() || result.getFailure().getCode() == Failure.Code.OVERLOADED);
        return results.stream().filter(result -> !result.hasFailure()).count();
    }

    private Message ask(Message.Builder request) {
        CompletableFuture<Message> reply = new CompletableFuture<>();
        Machine leader = stage.leader(home.start());
        Machine asked = stage.cluster.machines.stream()
                .filter(machine -> machine.equals(leader) != relayed)
                .findFirst()
                .orElseThrow();
        request.setRelayTo(relayed ? leader.host().self().getId() : 0);
        return call(stage, _ -> {
                    calls.call(asked.computer.address(), request, 5 * SECONDS, reply::complete);
                    return reply;
                })
                .join();
    }

    private static ByteString attributes(Map<String, Object> fields) {
        return ByteString.copyFrom(Attributes.of(fields, false));
    }
}

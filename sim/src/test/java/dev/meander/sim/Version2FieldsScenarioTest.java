package dev.meander.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.meander.client.Answer;
import dev.meander.client.AsyncClient;
import dev.meander.client.ClientOptions;
import dev.meander.client.ErrorCode;
import dev.meander.client.Item;
import dev.meander.client.Outcome;
import dev.meander.client.Search;
import dev.meander.client.Write;
import dev.meander.protocol.Filter;
import dev.meander.protocol.Link;
import dev.meander.protocol.Network;
import dev.meander.protocol.OldFields;
import dev.meander.protocol.Protocol;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.world.SimLoop;
import dev.meander.sim.world.World;
import dev.meander.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Until the upgrade, nothing is logged that a server of 0.4.0 would misread. */
class Version2FieldsScenarioTest {
    private static final Write PUT = Write.put("bikes", "a", 1, 2, new byte[0]);
    private static final Write PATCH = Write.patch("bikes", "a").at(3, 4);

    private final Stage stage = Stage.atVersion(2, 1, 3, Map.of());

    @Test
    void aLongIsRefused() {
        assertThat(write(PUT.fields(Map.of("user", 9007199254740993L))).error())
                .hasMessageContaining("meander upgrade");
        assertThat(write(PATCH.where("user=9007199254740993")).error()).hasMessageContaining("meander upgrade");
    }

    @Test
    void aWritesConditionIsReadAsItsFieldsType() {
        List<ByteString> checks = new ArrayList<>();
        stage.cluster.network.tap(
                (_, _, message) -> message.getWrite().getWritesList().forEach(write -> checks.add(write.getWhere())));
        long version = write(PUT.fields(Map.of("user", "12345", "battery", 80, "code", 7)))
                .version();

        for (Write unmet : List.of(
                PATCH.where("user!=12345"),
                PATCH.where("user=12346"),
                PATCH.where("user=12345").where("battery>80"),
                PATCH.where("user=12345").ifVersion(version + 1))) {
            assertThat(write(unmet).error()).hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT);
        }
        for (Write met : List.of(
                PATCH.where("user=12345").ifVersion(version),
                PATCH.where("battery>30").where("user=\"12345\""),
                PATCH.where("battery>30").where("user=12345").where("code=007"))) {
            assertThat(write(met).error()).isNull();
        }
        assertThat(checks).isNotEmpty().noneMatch(OldFields::hasAlternatives);
    }

    /** At no moment has it existed without meeting the condition. */
    @Test
    void anItemThatIsDeletedBeforeItIsReadIsNoConflict() {
        assertThat(write(PUT.fields(Map.of("user", "12345"))).error()).isNull();
        SimClient slow = stage.cluster.addClient(options -> options);
        stage.cluster.network.lag(slow.computer, 100 * World.MILLIS);
        List<Message> replies = new ArrayList<>();
        stage.cluster.network.tap((_, _, message) -> replies.add(message));
        CompletableFuture<List<Outcome>> patch = slow.client.batch(List.of(PATCH.where("user=12345")));
        stage.cluster.await("the conflict", 11, () -> replies.stream().anyMatch(Message::hasWriteReply));

        assertThat(write(Write.delete("bikes", "a")).error()).isNull();

        stage.cluster.await("the patch", 11, patch::isDone);
        assertThat(patch.join().getFirst().error()).hasFieldOrPropertyWithValue("code", ErrorCode.NOT_FOUND);
    }

    /** As from a client that has heard of the upgrade before the home has. Ground of 0.4.0 could not read them. */
    @Test
    void aHomeTestsOnlyTheLastOfSomeAlternatives() {
        assertThat(write(PUT.fields(Map.of("user", "12345"))).error()).isNull();
        stage.cluster.network.setCensor(message -> {
            Message.Builder changed = message.toBuilder();
            if (message.hasWrite()) {
                changed.getWriteBuilder()
                        .getWritesBuilder(0)
                        .setWhere(Filter.ALL.and("user=12345").toWire());
            }
            return changed.build();
        });

        assertThat(write(PATCH).error()).hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aSearchFindsBothTypesOnServersOfEitherRelease(int linkVersion) {
        List<Object> users = List.of(1, "2", "12345", 3, 12345, true, "12345");
        for (int i = 0; i < users.size(); i++) {
            Write put = Write.put("bikes", "b" + i, 1 + i / 100.0, 2, new byte[0]);
            assertThat(write(put.fields(Map.of("user", users.get(i)))).error()).isNull();
        }
        SimLoop loop = new SimLoop(stage.client.computer);
        AsyncClient reader = AsyncClient.on(
                loop,
                new VersionedNetwork(stage.cluster.network.attach(loop), linkVersion),
                ClientOptions.of(
                        List.of(stage.cluster.machines.getFirst().host().self().getAddress())));
        Search search = Search.circle(1, 2, 50_000).where("user=12345");

        assertThat(find(reader, search)).map(Item::id).containsExactlyInAnyOrder("b2", "b4", "b6");
        assertThat(find(reader, search.nearest(2))).map(Item::id).containsExactly("b2", "b4");
        assertThat(find(reader, search.withoutFields()))
                .hasSize(3)
                .allMatch(item -> item.fields().isEmpty());
    }

    private List<Item> find(AsyncClient reader, Search search) {
        CompletableFuture<Answer> answer = reader.search(search);
        stage.cluster.await("the search", 11, answer::isDone);
        return answer.join().items();
    }

    private record VersionedNetwork(Network network, int version) implements Network {
        @Override
        public Link connect(String address, Link.Handler handler) {
            return new VersionedLink(network.connect(address, handler), version);
        }

        @Override
        public void listen(String address, Link.Handler handler) {
            network.listen(address, handler);
        }
    }

    private record VersionedLink(Link link, int version) implements Link {
        @Override
        public void send(Message message) {
            if (version < Protocol.SINCE_0_5) {
                assertThat(OldFields.hasAlternatives(message.getQuery().getWhere()))
                        .isFalse();
            }
            link.send(message);
        }

        @Override
        public boolean writable() {
            return link.writable();
        }

        @Override
        public Access access() {
            return link.access();
        }

        @Override
        public void close() {
            link.close();
        }
    }

    private Outcome write(Write write) {
        CompletableFuture<List<Outcome>> outcomes = stage.client.client.batch(List.of(write));
        stage.cluster.await("the write", 11, outcomes::isDone);
        return outcomes.join().getFirst();
    }
}

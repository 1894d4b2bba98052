package dev.meander.net;

import static dev.meander.net.Probe.next;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.UnknownFieldSet;
import dev.meander.protocol.Link;
import dev.meander.protocol.Protocol;
import dev.meander.protocol.Versions;
import dev.meander.wire.Failure;
import dev.meander.wire.Greeting;
import dev.meander.wire.Message;
import dev.meander.wire.Patch;
import dev.meander.wire.PeerBatch;
import dev.meander.wire.Ping;
import dev.meander.wire.QueryRequest;
import dev.meander.wire.Write;
import dev.meander.wire.WriteRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CompatibilityTest {
    private static final UnknownFieldSet LATER = UnknownFieldSet.newBuilder()
            .addField(999, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
            .build();
    private static final Message.Builder LATER_WRITE = Message.newBuilder()
            .setWrite(WriteRequest.newBuilder()
                    .addWrites(Write.getDefaultInstance())
                    .addWrites(Write.newBuilder().setPatch(Patch.newBuilder().setUnknownFields(LATER))));

    @ParameterizedTest
    @EnumSource
    void aLinkTakesTheNewestVersionThatBothEndsHave(Protocol protocol) throws Exception {
        Versions own = protocol.versions;
        Greeting.Builder later = Compatibility.offer(protocol).setNewest(own.newest() + 5);
        assertThat(Compatibility.agree(later.build())).isEqualTo(own.newest());

        assertThatThrownBy(() ->
                        Compatibility.agree(later.setOldest(own.newest() + 1).build()))
                .hasMessageContainingAll(protocol.label, Protocol.RELEASE, "upgrade the server");
        assertThatThrownBy(() -> Compatibility.agree(
                        later.setOldest(0).setNewest(own.oldest() - 1).build()))
                .hasMessageContaining("upgrade the caller");
    }

    @Test
    void aRequestWithAnUnknownFieldIsRefusedAndTheLinkGoesOn() throws Exception {
        Map<String, Message.Builder> requests = Map.of(
                "QueryRequest",
                        Message.newBuilder().setQuery(QueryRequest.newBuilder().setUnknownFields(LATER)),
                "Patch", LATER_WRITE.clone(),
                "Message", Message.newBuilder().setUnknownFields(LATER));
        try (Probe server = new Probe(Security.none());
                Probe client = new Probe(Security.none())) {
            Link link = client.open(server.listen());
            assertThat(client.ask(link::version)).isEqualTo(Protocol.CLIENT.versions.newest());
            for (Map.Entry<String, Message.Builder> request : requests.entrySet()) {
                client.run(() -> link.send(request.getValue().setCall(7).build()));
                Message reply = next(client.received);
                assertThat(reply.getCall()).isEqualTo(7);
                assertThat(reply.getFailure().getCode()).isEqualTo(Failure.Code.INVALID);
                assertThat(reply.getFailure().getMessage()).contains("field 999 of " + request.getKey());
            }
            Message ping =
                    Message.newBuilder().setPing(Ping.getDefaultInstance()).build();
            client.run(() -> link.send(ping));
            assertThat(next(server.received)).isEqualTo(ping);
        }
    }

    @Test
    void betweenServersOnlyWhatComesFromAClientIsRefused() throws Exception {
        List<Message> replies = new ArrayList<>();
        byte[] batch = Message.newBuilder()
                .setPeer(PeerBatch.newBuilder().setUnknownFields(LATER))
                .build()
                .toByteArray();
        assertThat(Compatibility.request(Protocol.SERVERS, batch, replies::add)).isNotNull();
        assertThat(Compatibility.request(Protocol.SERVERS, LATER_WRITE.build().toByteArray(), replies::add))
                .isNull();
        assertThat(replies).hasSize(1);
    }

    @Test
    void aRequestThatIsOnlyLongerThanItNeedBeIsTaken() throws Exception {
        byte[] callGivenTwice = {8, 1, 8, 2};
        assertThat(Compatibility.request(Protocol.CLIENT, callGivenTwice, reply -> {}))
                .isEqualTo(Message.newBuilder().setCall(2).build());
    }
}

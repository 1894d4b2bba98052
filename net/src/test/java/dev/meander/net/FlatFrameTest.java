package dev.meander.net;

import static dev.meander.net.Probe.next;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import dev.meander.geo.Span;
import dev.meander.protocol.Claim;
import dev.meander.protocol.Flat;
import dev.meander.protocol.FlatReply;
import dev.meander.protocol.FlatRequest;
import dev.meander.protocol.Link;
import dev.meander.protocol.Origin;
import dev.meander.protocol.Pong;
import dev.meander.protocol.WholeAnswer;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.Ping;
import dev.meander.wire.QueryRequest;
import dev.meander.wire.Warmth;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class FlatFrameTest {
    private static final QueryRequest QUERY = QueryRequest.newBuilder()
            .setLat(1)
            .setRadiusM(2)
            .addLayers("bikes")
            .setWindowMicros(FlatRequest.SOLE_WINDOW)
            .build();
    private static final Message SEARCH = Message.newBuilder()
            .setCall(7)
            .setCluster(-8)
            .setTimeoutMs(900)
            .setGrant("partner")
            .addRequestIds("r".repeat(Origin.MAX_ID_CHARS))
            .setQuery(QUERY)
            .build();
    private static final FlatReply.Header HEADER =
            new FlatReply.Header(7, -8, 5, Warmth.WARMING, 70_000, 11, 12, 13, 14);

    private final Probe server = new Probe(Security.none());
    private final Probe client = new Probe(Security.none());

    @AfterEach
    void close() {
        client.close();
        server.close();
    }

    @Test
    void aRequestArrivesAsTheMessageThatItStandsFor() throws Exception {
        Link link = client.open(server.listen());
        for (Message request : List.of(
                SEARCH, SEARCH.toBuilder().setPing(Ping.getDefaultInstance()).build())) {
            client.run(() -> requireNonNull(FlatRequest.of(request)).sendOn(link));
            assertThat(next(server.received)).isEqualTo(request);
        }
    }

    @Test
    void aRequestWithAFieldThatTheFrameLacksStaysAMessage() {
        assertThat(FlatRequest.of(SEARCH.toBuilder().setNewLease(true).build())).isNull();
        assertThat(FlatRequest.of(SEARCH.toBuilder().setRelayTo(3).build())).isNull();
        assertThat(FlatRequest.of(SEARCH.toBuilder().addRequestIds("second").build()))
                .isNull();
        assertThat(FlatRequest.of(SEARCH.toBuilder().setRequestIds(0, "é").build()))
                .isNull();
        assertThat(FlatRequest.of(SEARCH.toBuilder().setLatestClock(3).build())).isNull();
    }

    @Test
    void repliesOfEverySizeArriveWholeAndInOrderAmongMessages() throws Exception {
        client.open(server.listen());
        Link link = next(server.opened);
        Claim claim = new Claim(99, new long[][] {{1, 2, 3}, {4}}, new long[] {-5, 6});
        for (int bytes : new int[] {0, 6, 500, 70_000, 3 << 20}) {
            byte[] rows = rowsOf(bytes);
            WholeAnswer answer = new WholeAnswer(
                    HEADER,
                    100,
                    13,
                    bytes == 6,
                    14,
                    List.of(Span.GROUND),
                    bytes == 0 ? null : claim,
                    bytes == 500,
                    ByteString.copyFrom(rows));
            Pong pong = new Pong(HEADER, 15, 16, 17);
            server.run(() -> {
                link.send(Samples.rows(1, 10));
                // More room is asked for than is used.
                link.endFlat(answer.beginOn(link, bytes + 100).put(rows));
                pong.sendOn(link);
            });
            assertThat(next(client.received)).isEqualTo(Samples.rows(1, 10));
            assertThat(next(client.received).equals(answer.toMessage()))
                    .as("%d bytes", bytes)
                    .isTrue();
            assertThat(next(client.received)).isEqualTo(pong.toMessage());
        }
    }

    private static byte[] rowsOf(int bytes) {
        byte[] rows = new byte[bytes];
        new Random(bytes).nextBytes(rows);
        return rows;
    }

    @Test
    void aSearchWithAnUnknownFieldIsRefusedByName() throws Exception {
        Link link = client.open(server.listen());
        UnknownFieldSet later = UnknownFieldSet.newBuilder()
                .addField(999, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
                .build();
        client.run(() -> new FlatRequest(
                        7,
                        8,
                        0,
                        Origin.NONE,
                        QUERY.toBuilder().setUnknownFields(later).build(),
                        true)
                .sendOn(link));

        Message reply = next(client.received);
        assertThat(reply.getCall()).isEqualTo(7);
        assertThat(reply.getFailure().getCode()).isEqualTo(Failure.Code.INVALID);
        assertThat(reply.getFailure().getMessage()).contains("field 999 of QueryRequest");
        assertThat(server.received).isEmpty();
    }

    @Test
    void aMalformedFrameClosesItsLinkWithTheReason() throws Exception {
        int port = server.listen();
        byte[] badQuery = Arrays.copyOf(new byte[] {Flat.SEARCH}, 30);
        byte[] tooLong = Arrays.copyOf(new byte[] {Flat.SEARCH}, 2000);
        byte[] reply = Arrays.copyOf(new byte[] {Flat.PONG}, 56);
        for (byte[] payload : List.of(new byte[0], new byte[] {99}, new byte[] {Flat.PING}, badQuery, tooLong, reply)) {
            Link link = client.open(port);
            client.run(() -> {
                ByteBuffer frame = link.beginFlat(payload.length);
                link.endFlat(frame.put(payload));
            });
            assertThat(next(client.closed)).startsWith("invalid: ").contains("flat");
        }
        assertThat(server.received).isEmpty();
    }
}

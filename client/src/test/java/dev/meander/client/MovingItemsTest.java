package dev.meander.client;

import static dev.meander.client.VirtualLoop.MS;
import static dev.meander.wire.Message.BodyCase.FETCH;
import static dev.meander.wire.Message.BodyCase.QUERY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.wire.FetchReply;
import dev.meander.wire.Fetched;
import dev.meander.wire.Message;
import dev.meander.wire.Note;
import dev.meander.wire.Place;
import dev.meander.wire.WireItem;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One bike, and a circle that two servers share: n1 is read early, and n2 late. */
class MovingItemsTest {
    private static final Search BOTH = Search.circle(10, 10, 5000);
    private static final double[] EARLY = {10.01, 10.01};
    private static final double[] LATE = {9.99, 9.99};

    private final FakeCluster cluster = new FakeCluster(3, 1);
    private AsyncClient client;

    @BeforeEach
    void splitTheCircle() {
        Key early = FakeCluster.keyAt(EARLY[0], EARLY[1]);
        cluster.place(Span.GROUND, 2);
        cluster.place(new Span(new Key(early.cell() - 1_000_000, 0), new Key(early.cell() + 1_000_000, 0)), 1);
        cluster.server(2).delayNanos = 5 * MS;
        client = cluster.client();
    }

    @Test
    void anItemThatSlipsIntoGroundAlreadyReadIsChased() {
        slipWhileReading(() -> {});

        Answer answer = search();

        assertThat(answer.items()).extracting(Item::lat, Item::text).containsExactly(tuple(EARLY[0], "value of b"));
        assertThat(answer.explain().chases()).isEqualTo(1);
    }

    @Test
    void anItemSeenInBothPlacesComesOnce() {
        move(EARLY);
        beforeLateRead(() -> move(LATE));

        assertThat(search().items()).hasSize(1);
        assertThat(cluster.received(FETCH)).isEmpty();
    }

    @Test
    void aChaseFollowsNewerNotes() {
        slipWhileReading(() -> move(LATE));

        Answer answer = search();

        assertThat(answer.items()).extracting(Item::lat).containsExactly(LATE[0]);
        assertThat(answer.explain().chases()).isEqualTo(2);
    }

    @Test
    void aChaseDropsAnItemThatLeftTheCircle() {
        slipWhileReading(() -> move(new double[] {50, 50}));

        assertThat(search().items()).isEmpty();
        assertThat(cluster.received(FETCH)).hasSize(1);
    }

    @Test
    void anEmptyKeyBelowTheFloorMeansThatTheReplicaIsBehind() {
        move(LATE);
        beforeLateRead(() -> move(EARLY));
        FakeServer.Script behind = (request, serve) ->
                Message.newBuilder().setFetchReply(FetchReply.newBuilder().addResults(Fetched.getDefaultInstance()));
        cluster.server(1).once(FETCH, behind);
        cluster.server(1).once(FETCH, behind);

        assertThat(search().items()).hasSize(1);
        assertThat(cluster.received(FETCH)).hasSize(3);
    }

    @Test
    void anEmptyKeyAtTheFloorMeansLongGone() {
        slipWhileReading(this::deleteAndForget);

        assertThat(search().items()).isEmpty();
    }

    @Test
    void aChaseThatOutlivesTheRetentionFailsRatherThanDropTheItem() {
        cluster.retentionMs = 1000;
        splitTheCircle();
        slipWhileReading(() -> {
            deleteAndForget();
            cluster.server(1).replyDelayNanos = 950 * MS;
        });

        assertThat(cluster.failure(client.search(BOTH))).hasMessageContaining("lost track of bikes/b");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 950})
    void aRetentionThatHasBeenLoweredCountsThoughTheMapIsOlder(int delayMs) {
        splitTheCircle();
        slipWhileReading(() -> {
            deleteAndForget();
            cluster.server(1).replyDelayNanos = delayMs * MS;
        });
        cluster.store.loweredRetentionMs = 1000;

        if (delayMs == 0) {
            assertThat(search().items()).isEmpty();
            assertThat(cluster.received(FETCH)).hasSize(1);
        } else {
            assertThat(cluster.failure(client.search(BOTH))).hasMessageContaining("lost track of bikes/b");
        }
    }

    @Test
    void soDoesOneWhoseOwnClockStoodStillMeanwhile() {
        slipWhileReading(() -> {
            deleteAndForget();
            cluster.missedNanos = cluster.retentionMs * MS;
        });

        assertThat(cluster.failure(client.search(BOTH))).hasMessageContaining("lost track of bikes/b");
    }

    @Test
    void aReplyWhoseWindowIsTooShortIsAskedForAgain() {
        move(LATE);
        cluster.server(2).delayNanos = 80 * MS;
        cluster.loop.schedule(5 * MS, () -> move(EARLY));

        assertThat(search().items()).extracting(Item::lat).containsExactly(EARLY[0]);
        assertThat(cluster.server(2).received(QUERY).size()).isGreaterThan(1);
    }

    @Test
    void aFirstReplyWithAShortWindowVoidsTheRequestsSentBeforeIt() {
        move(EARLY);
        // n2 reads before the move but replies late; n1 reads after it, and has no notes to show.
        cluster.server(2).delayNanos = 0;
        cluster.server(1).delayNanos = MS;
        cluster.server(2).replyDelayNanos = 3 * MS;
        cluster.server(1).once(QUERY, (request, serve) -> {
            move(LATE);
            Message.Builder reply = serve.get();
            reply.getQueryReplyBuilder().clearNotes().setWindowMicros(1);
            return reply;
        });

        assertThat(search().items()).extracting(Item::lat).containsExactly(LATE[0]);
    }

    @Test
    void aPartialReplyWithNoWindowAtAllIsNotUsed() {
        cluster.place(Span.GROUND, 1);
        client = cluster.client(options -> options.withPageBytes(1));
        move(EARLY);
        cluster.store.put("bikes", "other", LATE[0], LATE[1]);
        cluster.server(1).once(QUERY, (request, serve) -> {
            Message.Builder reply = serve.get();
            reply.getQueryReplyBuilder().setWindowMicros(0);
            return reply;
        });

        assertThat(search().items()).hasSize(2);
        Message second = cluster.received(QUERY).get(1);
        assertThat(second.getQuery().getWindowMicros()).isGreaterThan(1000);
        assertThat(cluster.received(QUERY).size()).isGreaterThan(2);
    }

    @Test
    void aReplyThatMayRepeatIsDeduplicated() {
        cluster.place(Span.GROUND, 1);
        client = cluster.client();
        move(EARLY);
        cluster.store.put("lockers", "b", EARLY[0], EARLY[1]);
        for (Search search : List.of(BOTH, BOTH.nearest(5))) {
            cluster.server(1).once(QUERY, (request, serve) -> {
                Message.Builder reply = serve.get();
                ByteString rows = reply.getQueryReply().getRowGroups();
                reply.getQueryReplyBuilder().setRowGroups(rows.concat(rows)).setMayRepeat(true);
                return reply;
            });

            assertThat(cluster.loop.await(client.search(search)).items())
                    .extracting(Item::layer)
                    .containsExactly("bikes", "lockers");
        }
    }

    @Test
    void aRowThatHasLeftCountsOnlyInARangeThatTheChaseHasSearchedBefore() {
        move(LATE);
        beforeLateRead(() -> move(EARLY));
        cluster.server(1).once(FETCH, (request, serve) -> movedOn(request, "perhaps replaced before the query"));
        cluster.server(1).once(FETCH, (request, serve) -> movedOn(request, "left during the query"));

        assertThat(search().items()).extracting(Item::text).containsExactly("left during the query");
    }

    @Test
    void hopsDoNotPutOffTheTimeout() {
        move(LATE);
        beforeLateRead(() -> move(EARLY));
        for (int i = 0; i < 1000; i++) {
            cluster.server(1).once(FETCH, (request, serve) -> {
                cluster.server(1).replyDelayNanos = 40 * MS;
                return movedOn(request, null);
            });
        }
        long began = cluster.loop.nanos();

        assertThatThrownBy(this::search).hasMessageContaining("bikes/b kept moving on");
        assertThat(cluster.loop.nanos() - began).isLessThan(11_000 * MS);
    }

    /** The item has gone to the next cell, and has left a row with this value unless that is null. */
    private static Message.Builder movedOn(Message request, String value) {
        Place place = request.getFetch().getPlaces(0);
        Fetched.Builder fetched = Fetched.newBuilder()
                .setSearched(Wire.of(Span.GROUND))
                .setNote(Note.newBuilder()
                        .setName(place.getName())
                        .setVersion(place.getVersion() + 1)
                        .setToLat(EARLY[0])
                        .setToLon(EARLY[1])
                        .setToCell(place.getCell() + 2));
        if (value != null) {
            fetched.setDeparted(WireItem.newBuilder()
                    .setName(place.getName())
                    .setVersion(place.getVersion())
                    .setLat(EARLY[0])
                    .setLon(EARLY[1])
                    .setValue(ByteString.copyFromUtf8(value)));
        }
        return Message.newBuilder().setFetchReply(FetchReply.newBuilder().addResults(fetched));
    }

    private Answer search() {
        return cluster.loop.await(client.search(BOTH));
    }

    private void move(double[] to) {
        cluster.store.put("bikes", "b", to[0], to[1]);
    }

    private void deleteAndForget() {
        cluster.store.delete(FakeStore.name("bikes", "b"));
        cluster.store.forgetNotes();
    }

    private void beforeLateRead(Runnable change) {
        cluster.server(2).once(QUERY, (request, serve) -> {
            change.run();
            return serve.get();
        });
    }

    private void slipWhileReading(Runnable beforeChase) {
        move(LATE);
        beforeLateRead(() -> move(EARLY));
        cluster.server(1).once(FETCH, (request, serve) -> {
            beforeChase.run();
            return serve.get();
        });
    }
}

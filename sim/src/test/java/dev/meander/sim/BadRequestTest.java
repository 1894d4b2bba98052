package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.SECONDS;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.UnknownFieldSet;
import dev.meander.client.Feed;
import dev.meander.client.Search;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Attributes;
import dev.meander.protocol.Calls;
import dev.meander.protocol.FlatRequest;
import dev.meander.protocol.PackedItems;
import dev.meander.protocol.Wire;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.world.SimLoop;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.Failure;
import dev.meander.wire.FetchRequest;
import dev.meander.wire.HistoryRequest;
import dev.meander.wire.InsertRequest;
import dev.meander.wire.Message;
import dev.meander.wire.Place;
import dev.meander.wire.QueryRequest;
import dev.meander.wire.WireSpan;
import dev.meander.wire.Write;
import dev.meander.wire.WriteRequest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Requests that are well framed, but that the shipped client would never make. */
class BadRequestTest {
    private static final Point PLACE = new Point(48.85, 2.35);
    private static final ByteString NAME = bike(0).stored().toWire();
    private static final List<Double> DOUBLES = List.of(
            0.0, 0.0, -0.0, 2.35, 48.85, 48.85, 90.0, -90.0, 180.0, -180.0, 2e7, 1e308, Double.MIN_VALUE, Double.NaN);
    private static final List<Long> LONGS = List.of(
            0L, 0L, 1L, -1L, Long.MIN_VALUE, Long.MAX_VALUE, PLACE.cell(), Key.FIRST_HOME.cell(), Key.CONTROL.cell());
    private static final List<Integer> INTS = List.of(0, 0, 0, 1, 10_000, -1, Integer.MAX_VALUE);
    private static final List<ByteString> BYTES = List.of(NAME, NAME, ByteString.EMPTY, ByteString.fromHex("ff00"));

    private final Stage stage = new Stage(1, 3, Map.of("range.max-items", "20"));
    private final SimLoop loop = new SimLoop(stage.cluster.network.add("raw", 0));
    private final Calls calls = new Calls(loop, stage.cluster.network.attach(loop));

    @Test
    void everyMixOfExtremeValuesGetsAReplyAndTheServersCarryOn() {
        stage.populate(60);
        List<Message> replies = new ArrayList<>();
        int count = 12_000;
        for (int i = 0; i < count; i++) {
            Message.Builder request = Message.newBuilder();
            switch (i % 8) {
                case 0 -> fill(request.getWriteBuilder());
                case 1 -> fill(request.getFetchBuilder());
                case 2 -> fill(request.getLocateBuilder());
                case 3 -> fill(request.getMapBuilder());
                case 4 -> request.setControl(control());
                default -> fill(request.getQueryBuilder());
            }
            String address = stage.world.pick(stage.cluster.machines).computer.address();
            loop.at(
                    stage.world.now() + i * SECONDS / 1000,
                    () -> calls.call(address, request, 20 * SECONDS, replies::add));
        }
        stage.cluster.await("every reply", 60, () -> replies.size() == count);

        assertThat(replies).allMatch(reply -> reply.getCall() != 0).anyMatch(Message::hasQueryReply);
        Point elsewhere = new Point(10, 10);
        stage.put(bike(1), elsewhere);
        assertThat(stage.client
                        .readNow(Question.search(new Area.Circle(elsewhere, 1)))
                        .hits())
                .hasSize(1);
    }

    @Test
    void soDoesEveryPlainSearch() {
        stage.populate(60);
        calls.setCluster(stage.cluster.machines.getFirst().host().cluster());
        long flatBefore = stage.world.counts().getOrDefault("flat.WholeAnswer", 0L);
        List<Message> replies = new ArrayList<>();
        for (int i = 0; i < 3000; i++) {
            QueryRequest.Builder request = QueryRequest.newBuilder();
            fill(request);
            request.setWindowMicros(FlatRequest.SOLE_WINDOW)
                    .clearSpans()
                    .clearReadUpTo()
                    .clearLaterPage()
                    .clearGridZoom();
            replies.add(ask(Message.newBuilder().setQuery(request)));
        }

        assertThat(replies)
                .allMatch(reply -> reply.getCall() != 0)
                .noneMatch(reply -> reply.getFailure().getCode() == Failure.Code.READ_FAILED);
        assertThat(stage.world.counts().get("flat.WholeAnswer")).isGreaterThan(flatBefore);
        stage.put(bike(1), PLACE);
    }

    @Test
    void soDoesEveryRequestForTheHistory() {
        var _ = stage.client.client.changes(Feed.ofAllLayers());
        stage.populate(60);
        List<Message> replies = new ArrayList<>();
        for (int i = 0; i < 1500; i++) {
            HistoryRequest.Builder request = HistoryRequest.newBuilder();
            fill(request);
            if (i % 3 != 0) {
                // Few would pass the first check otherwise.
                request.clearSpans().addSpans(Wire.of(Span.GROUND)).setUntil(Long.MAX_VALUE);
            }
            replies.add(ask(Message.newBuilder().setHistory(request)));
        }

        assertThat(replies)
                .allMatch(reply -> reply.getCall() != 0)
                .anyMatch(reply -> reply.getHistoryReply().getThrough() != 0);
        stage.put(bike(1), PLACE);
    }

    @Test
    void listsPastTheirLimitsAreRefused() {
        List<Message.Builder> requests = List.of(
                Message.newBuilder().setQuery(QueryRequest.newBuilder().addAllLayers(nCopies(100_000, "bikes"))),
                Message.newBuilder()
                        .setQuery(
                                QueryRequest.newBuilder().addAllSpans(nCopies(100_000, WireSpan.getDefaultInstance()))),
                Message.newBuilder()
                        .setFetch(FetchRequest.newBuilder()
                                .addAllPlaces(nCopies(
                                        100_000,
                                        Place.newBuilder().setName(NAME).build()))),
                Message.newBuilder()
                        .setWrite(
                                WriteRequest.newBuilder().addAllWrites(nCopies(100_000, Write.getDefaultInstance()))));
        for (Message.Builder request : requests) {
            assertThat(ask(request).getFailure().getCode()).isEqualTo(Failure.Code.TOO_LARGE);
        }
    }

    @Test
    void aWritePaddedWithUnknownFieldsIsNotLogged() {
        UnknownFieldSet.Field padding = UnknownFieldSet.Field.newBuilder()
                .addLengthDelimited(ByteString.copyFrom(new byte[2 << 20]))
                .build();
        Write.Builder write = write(now())
                .setUnknownFields(
                        UnknownFieldSet.newBuilder().addField(99, padding).build());

        assertThat(outcome(write)).isEqualTo(Failure.Code.TOO_LARGE);
    }

    @Test
    void noStampMovesTheVersionClock() {
        long clock = now();
        long began = stage.world.now();
        for (long lead = 1000; lead < 1L << 52; lead *= 2) {
            for (int i = 0; i < 20; i++) {
                outcome(write(now() + lead));
            }
        }
        assertClockKeptTime(clock, began);
    }

    @Test
    void noFoldedPutsMoveTheVersionClock() {
        long clock = now();
        long began = stage.world.now();
        for (int folded = 1; folded <= 1 << 24; folded *= 2) {
            for (int i = 0; i < 40; i++) {
                outcome(write(now()).setFolded(folded));
            }
        }
        assertClockKeptTime(clock, began);
    }

    @Test
    void aWriteStampedAheadAppliesOnceHoweverLateItIsRepeated() {
        Write.Builder write = write(now() + 400_000);
        assertThat(outcome(write)).isEqualTo(Failure.Code.UNKNOWN);
        Point elsewhere = new Point(10, 10);
        stage.put(bike(0), elsewhere);
        for (int second = 0; second < 45; second++) {
            outcome(write);
            stage.put(bike(1), PLACE);
            stage.world.runFor(SECONDS);
        }
        assertThat(outcome(write)).isEqualTo(Failure.Code.STALE_STAMP);
        assertThat(stage.client
                        .readNow(Question.search(new Area.Circle(elsewhere, 1)))
                        .hits())
                .hasSize(1);
    }

    /** Also after the home has had a new leader, which reads its versions from the log. */
    private void assertClockKeptTime(long clockMicros, long beganNanos) {
        Key home = bike(0).stored().homeKey();
        Machine old = stage.leader(home);
        stage.lead(
                home,
                stage.cluster.running().stream()
                        .filter(other -> !other.equals(old))
                        .findFirst()
                        .orElseThrow());
        stage.put(bike(0), PLACE);
        long ranMicros = now() - clockMicros;
        // The simulated clocks run up to 2.5% fast.
        assertThat(ranMicros).isLessThan((stage.world.now() - beganNanos) / 1000 * 103 / 100 + 10_000);
    }

    @Test
    void writesCannotRunTheVersionClockOut() {
        long decade = 10L * 365 * 24 * 3600 * 1_000_000;
        for (int i = 0; i < 100; i++) {
            outcome(write(now() + decade));
        }

        assertThat(now()).isLessThan(1L << 53);
        assertThat(outcome(write(now()).setFolded(-1))).isEqualTo(Failure.Code.INVALID);
        stage.put(bike(1), PLACE);
    }

    private static Write.Builder write(long stamp) {
        return Write.newBuilder().setName(NAME).setClient(1).setStamp(stamp);
    }

    private long now() {
        return ask(Message.newBuilder()).getClock();
    }

    private Failure.Code outcome(Write.Builder write) {
        Message reply =
                ask(Message.newBuilder().setWrite(WriteRequest.newBuilder().addWrites(write)));
        return reply.getWriteReply().getResults(0).getFailure().getCode();
    }

    @Test
    void aBulkInsertWithAnyByteChangedOrCutOffIsRefusedOrSound() {
        ByteBuffer packed = ByteBuffer.allocate(200);
        PackedItems.put(
                packed,
                bike(0).stored(),
                1,
                2,
                ByteString.copyFrom(Attributes.of(Map.of("n", 1.0), false)),
                new byte[2]);
        ByteString sound = ByteString.copyFrom(packed.flip());
        assertThat(insert(sound.concat(sound)).getFailure().getCode()).isEqualTo(Failure.Code.INVALID);
        int inserted = 0;
        for (int at = 1; at < sound.size(); at++) {
            assertThat(insert(sound.substring(0, at)).getFailure().getCode()).isEqualTo(Failure.Code.INVALID);
            for (int flip : new int[] {1, 0x40, 0xFF}) {
                byte[] changed = sound.toByteArray();
                changed[at] ^= (byte) flip;
                inserted += insert(ByteString.copyFrom(changed))
                        .getInsertReply()
                        .getReceipt()
                        .getCount();
            }
        }
        var found = stage.client.client.count(Search.circle(0, 0, 3e7));
        stage.cluster.await("a count", 10, found::isDone);
        assertThat(found.join()).isPositive().isEqualTo(inserted);
    }

    private Message insert(ByteString items) {
        return ask(Message.newBuilder()
                .setInsert(InsertRequest.newBuilder()
                        .setItems(items)
                        .setHome(Wire.of(bike(0).stored().homeKey()))
                        .setId(stage.world.random().nextLong())));
    }

    private Message ask(Message.Builder request) {
        Machine home = stage.leader(bike(0).stored().homeKey());
        List<Message> replies = new ArrayList<>();
        loop.at(stage.world.now(), () -> calls.call(home.computer.address(), request, 5 * SECONDS, replies::add));
        stage.cluster.await("a reply", 10, () -> !replies.isEmpty());
        return replies.getFirst();
    }

    private ControlRequest.Builder control() {
        ControlRequest.Builder request = ControlRequest.newBuilder().setDirect(stage.world.chance(0.5));
        switch (stage.world.random().nextInt(3)) {
            case 0 -> fill(request.getStatusBuilder());
            case 1 -> fill(request.getLayoutBuilder());
            default -> fill(request.getDrainBuilder());
        }
        return request;
    }

    private void fill(com.google.protobuf.Message.Builder message) {
        for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
            if (field.isRepeated()) {
                for (int left = stage.world.random().nextInt(4); left > 0; left--) {
                    message.addRepeatedField(field, value(message, field));
                }
            } else if (stage.world.chance(field.hasPresence() ? 0.3 : 0.7)) {
                message.setField(field, value(message, field));
            }
        }
    }

    private Object value(com.google.protobuf.Message.Builder parent, FieldDescriptor field) {
        return switch (field.getJavaType()) {
            case DOUBLE -> stage.world.pick(DOUBLES);
            case LONG -> stage.world.pick(LONGS);
            case INT -> stage.world.pick(INTS);
            case BYTE_STRING -> stage.world.pick(BYTES);
            case STRING -> stage.world.pick(List.of("", "bikes", "x".repeat(300)));
            case BOOLEAN -> stage.world.chance(0.5);
            case MESSAGE -> {
                com.google.protobuf.Message.Builder child = parent.newBuilderForField(field);
                fill(child);
                yield child.build();
            }
            case FLOAT, ENUM -> field.getDefaultValue();
        };
    }
}

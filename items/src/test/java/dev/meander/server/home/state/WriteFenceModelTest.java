package dev.meander.server.home.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.PackedItems;
import dev.meander.protocol.Wire;
import dev.meander.server.home.state.HomeState.Decision;
import dev.meander.storage.Changes;
import dev.meander.wire.Command;
import dev.meander.wire.Drop;
import dev.meander.wire.DropStep;
import dev.meander.wire.HomeBatch;
import dev.meander.wire.InsertRequest;
import dev.meander.wire.Place;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.Write;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every history of three events on one item, against the rule as the manual has it: a gateway's write is refused if, and only if, another
 * caller has saved a write that began after its fence. {@code -Dfence.events=4} takes 50 times as long.
 */
class WriteFenceModelTest {
    private static final ItemName BIKE = ItemName.of("bikes".getBytes(UTF_8), "1".getBytes(UTF_8));
    private static final ItemName OTHER = ItemName.of("bikes".getBytes(UTF_8), "2".getBytes(UTF_8));
    private static final long MILLI = 1000;
    private static final long START = 100_000 * MILLI;
    private static final long PATIENCE = 100 * MILLI;

    private enum Kind {
        PUT,
        /** Its change meets a floor, and gets a later version. */
        RENUMBERED_PUT,
        DELETE,
        CONFLICT,
        LOAD,
        DROP
    }

    /** When it began. The first three are before anything is logged, and 0.2 s apart. */
    private enum Date {
        FIRST,
        SECOND,
        THIRD,
        NOW,
        /** Now, in a pipeline whose fence is that of the first. */
        PIPED
    }

    /** @param caller 0 for a Java client */
    private record Event(long caller, Kind kind, Date date) {}

    @ParameterizedTest
    @ValueSource(strings = {"an empty home", "a home that gateways write to", "an item that exists"})
    void aWriteIsRefusedExactlyIfAnotherHasPassedIt(String start) {
        List<Event> events = new ArrayList<>(List.of(new Event(0, Kind.LOAD, Date.NOW)));
        for (Date date : Date.values()) {
            for (long caller = date == Date.PIPED ? 1 : 0; caller < 3; caller++) {
                for (Kind kind : List.of(Kind.PUT, Kind.DELETE, Kind.CONFLICT)) {
                    events.add(new Event(caller, kind, date));
                }
            }
            if (date != Date.PIPED) {
                events.add(new Event(0, Kind.RENUMBERED_PUT, date));
                events.add(new Event(0, Kind.DROP, date));
            }
        }
        int[] verdicts = new int[2];
        for (List<Event> history :
                Lists.cartesianProduct(Collections.nCopies(Integer.getInteger("fence.events", 3), events))) {
            // Only a gateway's write can show a fault.
            if (history.getLast().caller == 1 && history.getLast().date != Date.NOW) {
                new Run(start, history, verdicts).play();
            }
        }
        assertThat(verdicts[0]).isGreaterThan(10_000);
        assertThat(verdicts[1]).isGreaterThan(10_000);
    }

    private static final class Run {
        final HomeState home = new HomeState(Span.HOMES, RangeMeta.getDefaultInstance());
        final List<Event> history;
        final int[] verdicts;

        /** By caller. */
        final long[] latestSaved = new long[3];

        final long[] fences = new long[3];
        long now = START - 1000 * MILLI;
        long lastCut;

        Run(String start, List<Event> history, int[] verdicts) {
            this.history = history;
            this.verdicts = verdicts;
            home.loader().install();
            if (!start.equals("an empty home")) {
                log(
                        write(start.equals("an item that exists") ? BIKE : OTHER, 9)
                                .setBegan(now)
                                .setFence(now + PATIENCE),
                        false);
            }
            now = START + 1000 * MILLI;
        }

        void play() {
            for (Event event : history) {
                now += 1000 * MILLI;
                long began = switch (event.date) {
                    case FIRST -> START;
                    case SECOND -> START + 200 * MILLI;
                    case THIRD -> START + 400 * MILLI;
                    case NOW, PIPED -> now;
                };
                long fence = (event.date == Date.PIPED ? START : began) + PATIENCE;
                if (event.kind == Kind.DROP
                        ? began <= lastCut
                        : event.caller != 0 && fence < fences[(int) event.caller]) {
                    // No home begins such a drop, and no connection's fences fall.
                    return;
                }
                fences[(int) event.caller] = fence;
                boolean saved = switch (event.kind) {
                    case LOAD -> load();
                    case DROP -> drop(began);
                    default -> write(event, began, fence);
                };
                latestSaved[(int) event.caller] = Math.max(latestSaved[(int) event.caller], saved ? began : 0);
            }
        }

        boolean write(Event event, long began, long fence) {
            Write.Builder write = write(BIKE, event.caller)
                    .setBegan(began)
                    .setFence(event.caller == 0 ? 0 : fence)
                    .setDelete(event.kind == Kind.DELETE)
                    .setUnmet(event.kind == Kind.CONFLICT);
            Decision decision = log(write, event.kind == Kind.RENUMBERED_PUT);
            boolean passed = event.caller != 0
                    && event.kind != Kind.CONFLICT
                    && Math.max(latestSaved[0], latestSaved[3 - (int) event.caller]) > fence;
            boolean refused = decision.result().getFailure().getCause().equals(Wire.OVERTAKEN);
            // A row keeps one beginning. So that of a pipeline's own write can go to another caller, whose delete then
            // hands it to the layer.
            boolean unsure = history.size() > 3 && refused && latestSaved[(int) event.caller] > fence;
            if (refused != passed && !unsure) {
                throw new AssertionError(event + " is wrongly " + (refused ? "refused" : "made") + " in " + history);
            }
            verdicts[refused ? 1 : 0]++;
            return !decision.result().hasFailure();
        }

        Write.Builder write(ItemName name, long caller) {
            return Write.newBuilder()
                    .setName(name.toWire())
                    .setClient(caller + 1)
                    .setStamp(now - 1)
                    .setCaller(caller);
        }

        Decision log(Write.Builder write, boolean renumbered) {
            Decision decision = ((Decision[]) apply(batch().addWrites(write).addCells(5)))[0];
            if (renumbered) {
                now += 300 * MILLI;
                decision = ((Decision[]) apply(batch().addAgain(Place.newBuilder()
                                .setVersion(decision.pending().change.version()))))
                        [0];
            }
            if (decision.pending() != null) {
                apply(batch().addDoneVersions(decision.pending().change.version()));
            }
            return decision;
        }

        boolean load() {
            ByteBuffer packed = ByteBuffer.allocate(100);
            PackedItems.put(packed, BIKE, 0, 0, ByteString.EMPTY, new byte[0]);
            Insertion insertion = (Insertion) apply(batch().setInsert(InsertRequest.newBuilder()
                    .setId(now)
                    .setStamp(now - 1)
                    .setItems(ByteString.copyFrom(packed.flip()))));
            apply(batch().addAllDonePacked(insertion.pending()));
            return !insertion.pending().isEmpty();
        }

        boolean drop(long stamp) {
            Drop drop = Drop.newBuilder()
                    .setLayer("bikes")
                    .setId(now)
                    .setStamp(stamp)
                    .setCloses(true)
                    .build();
            for (DropStep.Kind kind : List.of(DropStep.Kind.CLOSE, DropStep.Kind.CUT, DropStep.Kind.CLEAR)) {
                DropStep.Builder step = DropStep.newBuilder()
                        .setKind(kind)
                        .setOwnHome(Wire.of(Span.HOMES))
                        .setDrop(drop)
                        .setRun(now)
                        .setVersion(kind == DropStep.Kind.CLOSE ? 0 : now)
                        .setClock(now)
                        .setLeavesRows(kind == DropStep.Kind.CLEAR)
                        .setKeepsFences(true);
                home.apply(Command.newBuilder().setDrop(step).build(), new Changes());
            }
            assertThat(home.table().get(BIKE).exists()).isFalse();
            lastCut = now;
            return true;
        }

        HomeBatch.Builder batch() {
            return HomeBatch.newBuilder().setClock(now).setDatesWrites(true);
        }

        Object apply(HomeBatch.Builder batch) {
            return home.apply(Command.newBuilder().setHome(batch).build(), new Changes());
        }
    }
}

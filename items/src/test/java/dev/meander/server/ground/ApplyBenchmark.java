package dev.meander.server.ground;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.meander.geo.Geo;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ChangeRecord;
import dev.meander.protocol.ChangeRecords;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.WriteRecords;
import dev.meander.server.base.Counters;
import dev.meander.server.home.state.HomeState;
import dev.meander.server.home.state.HomeState.Decision;
import dev.meander.server.range.state.Commands;
import dev.meander.server.range.state.RangeState;
import dev.meander.storage.Changes;
import dev.meander.wire.Command;
import dev.meander.wire.HomeBatch;
import dev.meander.wire.LogEntry;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.StepRequest;
import dev.meander.wire.Write;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Times what a follower does for a short move, from the bytes of its two entries to the changed rows, on one thread. A tenth of
 * the moves are of a thousand busy items. Arguments: the items, and the sizes of entries to try.
 */
public final class ApplyBenchmark {
    private static final int HOMES = 12;
    private static final int GROUND_RANGES = 45;
    private static final int MOVES = 300_000;
    private static final int WRITES_PER_CHECKPOINT = 20_000;
    private static final long MICROS_PER_WRITE = 25;

    private final SplittableRandom random = new SplittableRandom(1);
    private final ByteString value = ByteString.copyFrom(new byte[100]);
    private final double[] lats;
    private final double[] lons;
    private final long[] groundStarts = new long[GROUND_RANGES];
    private final List<Home> homes = new ArrayList<>();
    private final List<Ground> grounds = new ArrayList<>();
    private final Cost atHome = new Cost();
    private final Cost onGround = new Cost();
    private Changes changes = new Changes();
    private long clock = 1_000_000_000;

    private record Home(HomeState state, List<Write> writes, Set<Integer> items, List<Long> done) {}

    private record Ground(GroundState state, List<ChangeRecord> steps) {}

    private final class Cost {
        final com.sun.management.ThreadMXBean thread =
                (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        long nanos;
        long bytes;

        Object apply(RangeState state, Command.Builder command) {
            LogEntry entry = LogEntry.newBuilder()
                    .setCommand(command.build().toByteString())
                    .build();
            bytes -= thread.getCurrentThreadAllocatedBytes();
            nanos -= System.nanoTime();
            Object result = state.apply(Commands.of(entry.getCommand()), changes);
            nanos += System.nanoTime();
            bytes += thread.getCurrentThreadAllocatedBytes();
            return requireNonNull(result);
        }

        String take() {
            String text = "%.2f µs, %d bytes".formatted(nanos / 1e3 / MOVES, bytes / MOVES);
            nanos = 0;
            bytes = 0;
            return text;
        }
    }

    private ApplyBenchmark(int items) {
        lats = random.doubles(items, 48, 49).toArray();
        lons = random.doubles(items, 2, 3).toArray();
        long[] cells = IntStream.range(0, items)
                .mapToLong(i -> Geo.cell(lats[i], lons[i]))
                .sorted()
                .toArray();
        Arrays.setAll(groundStarts, i -> i == 0 ? Span.GROUND.start().cell() : cells[items / GROUND_RANGES * i]);
        Departures departures = new Departures(1L << 30);
        for (int i = 0; i < GROUND_RANGES; i++) {
            Span span = new Span(
                    new Key(groundStarts[i], 0),
                    i + 1 < GROUND_RANGES ? new Key(groundStarts[i + 1], 0) : Span.GROUND.end());
            grounds.add(new Ground(
                    loaded(new GroundState(span, RangeMeta.getDefaultInstance(), new Counters(), departures)),
                    new ArrayList<>()));
        }
        for (int i = 0; i < HOMES; i++) {
            Span span = new Span(homeStart(i), i + 1 < HOMES ? homeStart(i + 1) : Span.HOMES.end());
            homes.add(new Home(
                    loaded(new HomeState(span, RangeMeta.getDefaultInstance())),
                    new ArrayList<>(),
                    new HashSet<>(),
                    new ArrayList<>()));
        }
    }

    public static void main(String[] arguments) {
        int items = Integer.parseInt(arguments[0]);
        ApplyBenchmark benchmark = new ApplyBenchmark(items);
        IntStream.range(0, items).forEach(item -> benchmark.move(item, 16));
        benchmark.moveMany(1);
        for (int i = 1; i < arguments.length; i++) {
            System.out.println(arguments[i] + " an entry: " + benchmark.moveMany(Integer.parseInt(arguments[i])));
        }
    }

    private String moveMany(int perEntry) {
        for (int i = 0; i < MOVES; i++) {
            move(random.nextInt(i % 10 == 0 ? 1000 : lats.length), perEntry);
        }
        return "home " + atHome.take() + "; ground " + onGround.take();
    }

    private void move(int item, int perEntry) {
        ItemName name = ItemName.of("bikes".getBytes(UTF_8), ("bike-" + item).getBytes(UTF_8));
        Home home = homes.get(
                (int) Math.min(HOMES - 1, (name.homeKey().cell() - homeStart(0).cell()) / homeWidth()));
        if (!home.items.add(item)) {
            return;
        }
        lats[item] += random.nextDouble(-3e-4, 3e-4);
        lons[item] += random.nextDouble(-3e-4, 3e-4);
        clock += MICROS_PER_WRITE;
        home.writes.add(Write.newBuilder()
                .setName(name.toWire())
                .setLat(lats[item])
                .setLon(lons[item])
                .setValue(value)
                .setClient(1)
                .setStamp(clock)
                .build());
        if (home.writes.size() >= perEntry) {
            log(home, perEntry);
        }
        if (clock / MICROS_PER_WRITE % WRITES_PER_CHECKPOINT == 0) {
            checkpoint();
        }
    }

    private void log(Home home, int perEntry) {
        HomeBatch.Builder batch = HomeBatch.newBuilder().setClock(clock).setNamesBases(true);
        for (long done : home.done) {
            batch.addDoneVersions(done);
        }
        home.writes.forEach(write -> batch.addWrites(write).addCells(Geo.cell(write.getLat(), write.getLon())));
        batch.setRecords(WriteRecords.join(WriteRecords.of(batch.build())))
                .clearWrites()
                .clearCells();
        home.done.clear();
        home.writes.clear();
        home.items.clear();
        for (Decision decision :
                (Decision[]) atHome.apply(home.state, Command.newBuilder().setHome(batch))) {
            ChangeRecord change = requireNonNull(decision.pending()).change;
            home.done.add(change.version());
            send(groundOf(change.cell()), change, perEntry);
            if (change.hasOrigin() && groundOf(change.origin()) != groundOf(change.cell())) {
                send(groundOf(change.origin()), change.departure(), perEntry);
            }
        }
    }

    private void send(int range, ChangeRecord step, int perEntry) {
        Ground ground = grounds.get(range);
        ground.steps.add(step);
        if (ground.steps.size() >= perEntry) {
            StepRequest.Builder request =
                    ChangeRecords.put(StepRequest.newBuilder().setKeepDeparted(true), ground.steps);
            var _ = onGround.apply(ground.state, Command.newBuilder().setSteps(request));
            ground.steps.clear();
        }
    }

    /** Receipts last for 30 s. */
    private void checkpoint() {
        for (Home home : homes) {
            home.state.apply(Command.newBuilder().setForget(clock - 30_000_000).build(), changes);
            while (home.state.tidy(changes)) {}
        }
        Changes written = changes;
        changes = new Changes();
        changes.reuse(written);
    }

    private int groundOf(long cell) {
        int found = Arrays.binarySearch(groundStarts, cell);
        return found >= 0 ? found : -found - 2;
    }

    private static Key homeStart(int number) {
        return new Key(Span.HOMES.start().cell() + number * homeWidth(), 0);
    }

    private static long homeWidth() {
        return (Span.HOMES.end().cell() - Span.HOMES.start().cell()) / HOMES;
    }

    private static <S extends RangeState> S loaded(S state) {
        var loader = state.loader();
        loader.end();
        loader.install();
        return state;
    }
}

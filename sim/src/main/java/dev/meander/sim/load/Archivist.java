package dev.meander.sim.load;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.meander.client.Hit;
import dev.meander.client.Item;
import dev.meander.client.RecordPage;
import dev.meander.sim.check.History;
import dev.meander.sim.check.Read;
import dev.meander.sim.world.Violation;
import dev.meander.sim.world.World;
import dev.meander.transfer.archive.Archiver;
import dev.meander.transfer.archive.Catalog;
import dev.meander.transfer.archive.Replay;
import dev.meander.transfer.archive.Survivors;
import dev.meander.transfer.backup.Share;
import dev.meander.transfer.stream.PatientCalls;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Runs an archive, whose shares crash and come back through any client. What it would restore for a time enters the history as an export
 * of that instant, give or take what the wall clocks have been off by.
 */
public final class Archivist {
    private static final long CLOCK_READING_NANOS = 50 * MILLIS;

    /** A restore's times are in whole milliseconds, and a clock drifts between two readings. */
    private static final long SLACK_NANOS = 10 * MILLIS;

    private final World world;
    private final History history;
    private final List<SimClient> clients;
    private final Supplier<LongStream> wallClocks;
    private final Archiver.Schedule schedule;
    private final List<MemoryShelf> shares = new ArrayList<>();
    private final List<PatientCalls> running = new ArrayList<>();
    private final List<String> notes = new ArrayList<>();

    /** Of any wall clock from the true time, in nanoseconds. */
    private final LongSummaryStatistics leads = new LongSummaryStatistics();

    private double crashChance;

    /** @param wallClocks those of all servers and clients, in microseconds */
    public Archivist(
            World world,
            History history,
            List<SimClient> clients,
            Supplier<LongStream> wallClocks,
            int shareCount,
            Archiver.Schedule schedule) {
        this.world = world;
        this.history = history;
        this.clients = clients;
        this.wallClocks = wallClocks;
        this.schedule = schedule;
        for (int number = 1; number <= shareCount; number++) {
            shares.add(new MemoryShelf(
                    Catalog.empty("simulated", new Share(number, shareCount)), () -> world.chance(crashChance)));
        }
        readClocks();
    }

    /** At each commit. */
    public void crashWith(double chance) {
        crashChance = chance;
    }

    public void start() {
        shares.forEach(this::start);
    }

    public void kill() {
        List.copyOf(running).forEach(calls -> calls.ended().complete(null));
    }

    /** What it has told its operator. */
    public List<String> notes() {
        return notes;
    }

    private void start(MemoryShelf shelf) {
        SimClient through = world.pick(clients);
        PatientCalls calls = new PatientCalls(through.loop, note -> {
            notes.add(note);
            world.trace(() -> "the archive says: " + note);
        });
        running.add(calls);
        var _ = calls.ended().whenComplete((_, failure) -> {
            running.remove(calls);
            if (failure instanceof MemoryShelf.Crash) {
                world.count("archive.crashes");
                world.after(world.between(MILLIS, 3 * SECONDS), () -> start(shelf));
            } else if (failure != null) {
                world.after(1, () -> {
                    throw new IllegalStateException("the archive has ended", failure);
                });
            }
        });
        new Archiver(calls, through.client, shelf, schedule).start(false);
    }

    private void readClocks() {
        wallClocks.get().forEach(micros -> leads.accept(1000 * micros - world.now()));
        world.after(CLOCK_READING_NANOS, this::readClocks);
    }

    /** The wall times that all shares have, in milliseconds. */
    public RangeSet<Long> times() {
        RangeSet<Long> common = TreeRangeSet.create(List.of(Range.all()));
        shares.forEach(share -> common.removeAll(share.catalog().times().complement()));
        return common;
    }

    /** Runs the world until every share has all changes so far. Not for use inside an event. */
    public void catchUp() {
        crashChance = 0;
        world.runFor(4 * SECONDS);
        List<Long> before = shares.stream()
                .map(share -> share.catalog().head().untilMillis())
                .toList();
        BooleanSupplier done = () -> IntStream.range(0, shares.size()).allMatch(i -> {
            Catalog catalog = shares.get(i).catalog();
            return catalog.head().untilMillis() != before.get(i)
                    && catalog.times().contains(catalog.head().untilMillis());
        });
        if (!world.runUntil(done, 120 * SECONDS)) {
            throw new Violation("liveness", "the archive does not catch up: " + notes);
        }
    }

    /** Adds both ends of each period to the history, and so many times within it. */
    public void judge(int within) {
        for (Range<Long> period : times().asRanges()) {
            restore(period.lowerEndpoint());
            restore(period.upperEndpoint());
            for (int i = 0; i < within; i++) {
                restore(world.random().nextLong(period.lowerEndpoint(), period.upperEndpoint() + 1));
            }
        }
    }

    @CanIgnoreReturnValue
    public List<Item> restore(long wallMillis) {
        List<Item> items = new ArrayList<>();
        for (MemoryShelf share : shares) {
            Survivors survivors = new Survivors();
            long clusterMillis = new Replay(share, wallMillis).run(survivors::add);
            survivors.puts().forEach(put -> items.add(RecordPage.item(put, clusterMillis)));
        }
        long begin = Math.clamp(wallMillis * MILLIS - leads.getMax() - SLACK_NANOS, 0, world.now());
        long end = Math.clamp(wallMillis * MILLIS - leads.getMin() + SLACK_NANOS, begin, world.now());
        world.count(
                end - begin <= 2 * SECONDS ? "archive.restores-within-a-second" : "archive.restores-by-wrong-clocks");
        List<Hit> hits = items.stream().map(item -> new Hit(item, Double.NaN)).toList();
        history.add(new Read(
                Read.Question.export(List.of()),
                "the archive as of " + wallMillis,
                begin,
                end,
                hits,
                hits.size(),
                true));
        return items;
    }
}

package dev.meander.server.home.state;

import static dev.meander.server.base.Counters.Event.HOME_ROWS_READ;
import static dev.meander.server.base.Counters.Event.HOME_STRETCHES_READ;
import static java.util.Objects.requireNonNull;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.server.base.Counters;
import dev.meander.server.range.Replicas;
import dev.meander.server.range.core.Replica;
import dev.meander.server.range.state.RangeState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * Reads what is wanted of homes that are not whole in memory, other than for their logs. The rows are in memory while a
 * callback runs, and may be gone afterwards.
 */
public final class HomeReads {
    /** Rows that expire within this time are brought in together, so a home is read through once in so long. */
    private static final long EXPIRY_LOOKAHEAD_MILLIS = 10_000;

    /** Nobody waits for a tombstone to go, so it may lie for this long, as the versions count it, to save rounds. */
    private static final long TOMBSTONE_PATIENCE_MICROS = 30_000_000;

    private static final int SWEEP_ROWS = 4096;
    private static final int MAX_SWEEPS = 2;

    /** Told whether the name's row is in memory. If not, the replica is no longer fit to lead it. */
    public interface Waiter {
        void read(boolean known);
    }

    private final Replicas replicas;
    private final Counters counters;

    /** The names that have been asked for since the last flush. */
    private final Map<Replica, Map<ItemName, List<Waiter>>> asked = new LinkedHashMap<>();

    /** Each reads one stretch, when its turn comes. */
    private final ArrayDeque<Runnable> sweeps = new ArrayDeque<>();

    private int sweeping;

    public HomeReads(Replicas replicas, Counters counters) {
        this.replicas = replicas;
        this.counters = counters;
    }

    /** Brings in one name's row. */
    public void fetch(Replica home, ItemName name, Waiter waiter) {
        counters.count(HOME_ROWS_READ);
        if (asked.isEmpty()) {
            replicas.beforeFlush(this::flush);
        }
        asked.computeIfAbsent(home, _ -> new LinkedHashMap<>())
                .computeIfAbsent(name, _ -> new ArrayList<>(1))
                .add(waiter);
    }

    private void flush() {
        Map<Replica, Map<ItemName, List<Waiter>>> due = new LinkedHashMap<>(asked);
        asked.clear();
        due.forEach((home, waiters) -> {
            HomeState state = (HomeState) home.state();
            RowLookup.begin(state, waiters.keySet(), replicas.readsFor(home), names -> {
                for (ItemName name : names) {
                    boolean own = state.equals(home.state()) && home.span().contains(name.homeKey());
                    requireNonNull(waiters.get(name))
                            .forEach(waiter -> waiter.read(own && state.rows().knows(name)));
                }
            });
        });
    }

    /**
     * Brings in about so many of the wanted rows from this key on. Gives the key up to which memory then has them all,
     * or the first key itself if the replica cannot be read.
     */
    public void search(Replica home, Key from, Predicate<HomeRow> wanted, int most, Consumer<Key> done) {
        HomeState state = (HomeState) home.state();
        Key end = home.span().end();
        long begun = state.rows().beginRead();
        Consumer<Key> finish = next -> {
            state.rows().endRead(begun);
            done.accept(state.equals(home.state()) ? next : from);
        };
        counters.count(HOME_STRETCHES_READ);
        replicas.persistence()
                .readSaved(
                        home,
                        new Span(from, end),
                        new RowSearch(wanted, most),
                        search -> finish.accept(search.finish(state, end)),
                        () -> finish.accept(from));
    }

    /** Has the home's layers counted, unless they are, and then runs the task. That may fail, so look again. */
    public void count(Replica home, Runnable then) {
        HomeState state = (HomeState) home.state();
        LayerCounts counts = state.counts();
        if (counts.whenKnown(then)) {
            counters.count(HOME_STRETCHES_READ);
            replicas.persistence().read(home, new LayerCounts.Census(HomeRow::exists), counts::addStored, () -> {
                state.forgetCounts();
                counts.giveUp();
            });
        }
    }

    /** Gives how many items of a layer have no deadline now, or nothing if the replica cannot be read or has split meanwhile. */
    public void countLasting(Replica home, String layer, Consumer<OptionalLong> then) {
        Span span = home.span();
        counters.count(HOME_STRETCHES_READ);
        replicas.persistence()
                .read(
                        home,
                        new LayerCounts.Census(row -> row.exists() && row.deadline() == 0),
                        census -> then.accept(
                                home.span().equals(span) ? OptionalLong.of(census.of(layer)) : OptionalLong.empty()),
                        () -> then.accept(OptionalLong.empty()));
    }

    /** Goes on looking for the rows outside memory that have expired by this time, or soon will. */
    public void sweepExpiries(Replica home, long millis) {
        HomeState state = (HomeState) home.state();
        if (state.hasExpiring() && state.rows().expiries.isDue(millis + EXPIRY_LOOKAHEAD_MILLIS / 5)) {
            rowSweep(
                    home,
                    state.rows().expiries,
                    row -> row.deadline() == 0 ? Long.MAX_VALUE : row.deadline(),
                    millis + EXPIRY_LOOKAHEAD_MILLIS);
        }
    }

    /** Goes on looking for the rows outside memory that the sweep should delete. */
    public void sweepTombstones(Replica home) {
        if (replicas.loadEstimator.isStarting()) {
            // The home may be about to be loaded whole.
            return;
        }
        HomeState state = (HomeState) home.state();
        // A home that has forgotten all is idle, and its versions stand still.
        long patience = state.forgotten() < state.highestVersion() ? TOMBSTONE_PATIENCE_MICROS : 0;
        if (state.rows().tombstones.isDue(state.forgotten() - patience)) {
            rowSweep(
                    home,
                    state.rows().tombstones,
                    row -> row.exists() ? Long.MAX_VALUE : row.newestVersion(),
                    state.forgotten());
        }
    }

    private void rowSweep(Replica home, RowSweep rowSweep, ToLongFunction<HomeRow> dueAt, long horizon) {
        if (home.state().resident()) {
            return;
        }
        Span span = home.span();
        RangeState state = home.state();
        Key from = Key.min(new Key(rowSweep.begin(span.start().cell(), horizon), 0), span.end());
        long[] earliestPassed = {Long.MAX_VALUE};
        Predicate<HomeRow> isDue = row -> {
            long time = dueAt.applyAsLong(row);
            earliestPassed[0] = time <= horizon ? earliestPassed[0] : Math.min(earliestPassed[0], time);
            return time <= horizon;
        };
        Consumer<Key> end = next -> {
            rowSweep.leftOut(earliestPassed[0]);
            rowSweep.end(next.cell(), span.end().cell());
            sweeping--;
            startSweeps();
        };
        sweeps.add(() -> {
            if (state.equals(home.state()) && home.span().equals(span) && from.isBefore(span.end())) {
                search(home, from, isDue, SWEEP_ROWS, end);
            } else {
                end.accept(from);
            }
        });
        startSweeps();
    }

    private void startSweeps() {
        while (sweeping < MAX_SWEEPS && !sweeps.isEmpty()) {
            sweeping++;
            sweeps.remove().run();
        }
    }
}

package dev.meander.bench.peers;

import static dev.meander.bench.peers.PeersCommand.tenths;

import dev.meander.bench.peers.MixRun.Figures;
import dev.meander.bench.world.World;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;

/** Finds each store's <em>ceiling</em>: the highest rate of the peak mix at which no call fails and query p99 is within 10 ms. */
final class MixComparison {
    private static final double LIMIT_MILLIS = 10;
    private static final double FIRST_RATE = 4000;
    private static final double LEAST_RATE = 100;
    private static final double PRECISION = 1.07;

    /** A rate fails only if so many runs do, since compiling or one slow sync would otherwise cap the whole search. */
    private static final int TRIES = 2;

    final List<Map<String, Object>> rows = new ArrayList<>();

    private final World world;
    private final double seconds;
    private final Consumer<String> progress;
    private double firstCeiling;

    MixComparison(World world, double seconds, Consumer<String> progress) {
        this.world = world;
        this.seconds = seconds;
        this.progress = progress;
    }

    /** Adds the store's row, and returns what was wrong in its answers. The first store is the one that the others are set against. */
    List<String> measure(String name, MixStore store) throws InterruptedException, SQLException {
        List<Figures> runs = new ArrayList<>();
        double first = FIRST_RATE;
        for (double left = store.warmUpSeconds(); left > 0; left -= seconds + MixRun.WARM_UP_SECONDS) {
            runs.add(run(name, store, first));
            first *= passes(runs.getLast()) ? 2 : 1;
        }
        Figures best = null;
        double failed = Double.POSITIVE_INFINITY;
        for (double rate = first; rate >= LEAST_RATE && (best == null || failed > PRECISION * best.rate()); ) {
            boolean passed = false;
            for (int tries = 0; tries < TRIES && !passed; tries++) {
                runs.add(run(name, store, rate));
                passed = passes(runs.getLast());
            }
            best = passed ? runs.getLast() : best;
            failed = passed ? failed : rate;
            rate = best == null ? rate / 2 : Math.min(2 * best.rate(), Math.sqrt(best.rate() * failed));
        }
        Map<String, Object> row = new LinkedHashMap<>();
        row.put("system", name);
        row.put("ceiling", best == null ? 0 : Math.round(best.rate()));
        if (best != null) {
            firstCeiling = rows.isEmpty() ? best.rate() : firstCeiling;
            row.put("meander_times", tenths(firstCeiling / best.rate()));
            row.put("server_us", tenths(best.serverMicros()));
            runs.add(run(name, store, best.rate() / 2));
            row.put("query_p50_ms", millis(runs.getLast().queryMicros(), 50));
            row.put("query_p99_ms", millis(runs.getLast().queryMicros(), 99));
            row.put("write_p50_ms", millis(runs.getLast().writeMicros(), 50));
            row.put("write_p99_ms", millis(runs.getLast().writeMicros(), 99));
        }
        List<String> wrong = runs.stream()
                .flatMap(figures -> figures.wrong().stream())
                .map(what -> name + ": " + what)
                .toList();
        row.put("checked", runs.stream().mapToInt(Figures::checked).sum());
        row.put("wrong", wrong.size());
        rows.add(row);
        // The next store may not start.
        progress.accept(row.toString());
        return wrong;
    }

    private Figures run(String name, MixStore store, double rate) throws InterruptedException, SQLException {
        Figures figures = new MixRun(store, world, rate, seconds).run();
        progress.accept("%s at %,.0f a second: query p99 %.1f ms, %.0f us%s"
                .formatted(
                        name,
                        rate,
                        millis(figures.queryMicros(), 99),
                        figures.serverMicros(),
                        figures.keptUp() ? "" : ", and did not keep up"));
        return figures;
    }

    private static boolean passes(Figures run) {
        return run.keptUp() && millis(run.queryMicros(), 99) <= LIMIT_MILLIS;
    }

    private static double millis(Histogram micros, double percentile) {
        return micros.getValueAtPercentile(percentile) / 1000.0;
    }
}

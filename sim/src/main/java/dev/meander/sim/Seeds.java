package dev.meander.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Runs a range of seeds on all cores. */
public final class Seeds {
    /** What a range of seeds came to. */
    public static final class Summary {
        public final List<Simulation.Result> failures = new ArrayList<>();
        public final NavigableMap<String, Long> totals = new TreeMap<>();
        /** In how many runs each thing came up at all. */
        public final NavigableMap<String, Long> runs = new TreeMap<>();

        private synchronized void add(Simulation.Result result, Consumer<Simulation.Result> onFailure) {
            result.counts().forEach((name, count) -> {
                totals.merge(name, count, Long::sum);
                runs.merge(name, Math.min(count, 1), Long::sum);
            });
            if (result.failure() != null) {
                failures.add(result);
                onFailure.accept(result);
            }
        }
    }

    private Seeds() {}

    public static Summary run(long first, long count, Consumer<Simulation.Result> onFailure) {
        Summary summary = new Summary();
        try (ExecutorService pool =
                Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
            LongStream.range(first, first + count)
                    .forEach(seed -> pool.execute(() -> summary.add(Simulation.run(seed, null), onFailure)));
        }
        return summary;
    }

    /** The seed, and the first line of its failure. */
    public static String headline(Simulation.Result result) {
        return "seed " + result.seed() + " FAILED "
                + String.valueOf(result.failure())
                        .lines()
                        .findFirst()
                        .orElseThrow()
                        .replaceFirst("^[\\w.]+: ", "");
    }
}

package dev.meander.sim;

import java.io.BufferedOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Runs a range of seeds on all cores, or replays one with a trace. */
public final class Seeds {
    private static final String USAGE = """
            usage: run FIRST COUNT   runs COUNT seeds from FIRST on all cores, and prints failures and counts
                   replay SEED       prints every message, call and fault of one seed""";

    /** What a range of seeds came to. */
    public static final class Summary {
        public final List<Simulation.Result> failures = new ArrayList<>();
        public final SortedMap<String, Long> totals = new TreeMap<>();
        /** In how many runs each thing came up at all. */
        public final SortedMap<String, Long> runs = new TreeMap<>();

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

    public static void main(String[] args) {
        String command = String.join(" ", args);
        if (command.matches("run \\d{1,18} \\d{1,9}")) {
            System.exit(report(Long.parseLong(args[1]), Long.parseLong(args[2])) ? 0 : 1);
        } else if (command.matches("replay \\d{1,18}")) {
            System.exit(replay(Long.parseLong(args[1])) ? 0 : 1);
        }
        System.err.println(USAGE);
        System.exit(2);
    }

    private static boolean report(long first, long count) {
        long start = System.nanoTime();
        Summary summary = run(first, count, result -> System.out.println(headline(result)));
        System.out.printf("%-36s %14s %8s%n", "what", "times", "runs");
        summary.totals.forEach(
                (name, total) -> System.out.printf("%-36s %14d %8d%n", name, total, summary.runs.get(name)));
        System.out.printf(
                "%d seeds from %d in %.0f s: %d failed%n",
                count, first, (System.nanoTime() - start) / 1e9, summary.failures.size());
        return summary.failures.isEmpty();
    }

    private static boolean replay(long seed) {
        PrintStream out = new PrintStream(new BufferedOutputStream(System.out), false, StandardCharsets.UTF_8);
        Simulation.Result result = Simulation.run(seed, out);
        out.println(result.counts());
        if (result.failure() != null) {
            result.failure().printStackTrace(out);
        }
        out.flush();
        return result.failure() == null;
    }
}

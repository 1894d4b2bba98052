package dev.meander.sim;

import java.io.BufferedOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;

/** The simulator's command line. */
public final class Main {
    private static final String USAGE = """
            usage: run FIRST COUNT               runs COUNT seeds on all cores, and prints failures and counts
                   replay SEED                   prints every message, call and fault of one seed
                   scale SERVERS RANGES CLIENTS  measures what a large cluster costs each server
                   layout SERVERS ITEMS SLOWNESS the same, while it is laid out for a bulk import, on processors that are
                                                 so many times slower than this one; with 0, work takes no time
                   grow SERVERS MORE ITEMS SLOWNESS
                                                 the same, while more servers join one that holds the items
                   surge SEED SERVERS WRITES QUERIES SECONDS [TWIST...]
                                                 ramps a crowd up on busy servers whose packets are dear; the twists are
                                                 point, even, three, walk, leave, death, faults, one-core, half-core,
                                                 two-cores, slow, light, sparse and messages
                   overload SEED SERVERS CLIENTS CAPACITY SCENE...
                                                 overloads slow servers that carry CAPACITY calls a second; the scenes are
                                                 load:TIMES, pause, blip, restart and zone, and those after the word
                                                 timeline print each second
                   peak SEED SERVERS CLIENTS THINNING SCENE...
                                                 plays the brief's peak at the real build's costs, with one call, range and client
                                                 for every THINNING; the scenes are calm, cold, pause, machine, cut, zone,
                                                 steps and past, and timeline prints each second""";

    private Main() {}

    public static void main(String[] args) {
        String command = String.join(" ", args);
        if (command.matches("run \\d{1,18} \\d{1,9}")) {
            System.exit(report(Long.parseLong(args[1]), Long.parseLong(args[2])) ? 0 : 1);
        } else if (command.matches("replay \\d{1,18}")) {
            System.exit(replay(Long.parseLong(args[1])) ? 0 : 1);
        } else if (command.matches("scale( \\d{1,6}){3}")) {
            Scale.run(Integer.parseInt(args[1]), Integer.parseInt(args[2]), Integer.parseInt(args[3]), System.out);
        } else if (command.matches(
                "surge( \\d{1,6}){5}( (point|even|three|walk|leave|death|faults|one-core|slow|half-core|two-cores|light|sparse|messages))*")) {
            int[] numbers =
                    Stream.of(args).skip(1).limit(5).mapToInt(Integer::parseInt).toArray();
            Surge.Crowd crowd = new Surge.Crowd(numbers[2], numbers[3], numbers[4]);
            var _ = new Surge(numbers[0], numbers[1], crowd, List.of(args).subList(6, args.length), System.out).run();
        } else if (command.matches(
                "overload( \\d{1,6}){4}( (load:\\d+(\\.\\d+)?|pause|blip|restart|zone|timeline))+")) {
            int[] numbers =
                    Stream.of(args).skip(1).limit(4).mapToInt(Integer::parseInt).toArray();
            new Overload(numbers[0], numbers[1], numbers[2], numbers[3])
                    .run(List.of(args).subList(5, args.length), System.out);
        } else if (command.matches("peak( \\d{1,6}){4}( (calm|cold|pause|machine|cut|zone|steps|past|timeline))+")) {
            int[] numbers =
                    Stream.of(args).skip(1).limit(4).mapToInt(Integer::parseInt).toArray();
            Peak.run(
                    numbers[0],
                    numbers[1],
                    numbers[2],
                    numbers[3],
                    List.of(args).subList(5, args.length),
                    System.out);
        } else if (command.matches("layout \\d{1,6} \\d{1,12} \\d{1,3}")) {
            Scale.layOut(Integer.parseInt(args[1]), Long.parseLong(args[2]), Integer.parseInt(args[3]), System.out);
        } else if (command.matches("grow( \\d{1,6}){2} \\d{1,12} \\d{1,3}")) {
            Scale.grow(
                    Integer.parseInt(args[1]),
                    Integer.parseInt(args[2]),
                    Long.parseLong(args[3]),
                    Integer.parseInt(args[4]),
                    System.out);
        } else {
            System.err.println(USAGE);
            System.exit(2);
        }
    }

    private static boolean report(long first, long count) {
        long start = System.nanoTime();
        Seeds.Summary summary = Seeds.run(first, count, result -> System.out.println(Seeds.headline(result)));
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

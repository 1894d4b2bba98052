package dev.meander.index;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ToLongBiFunction;
import java.util.stream.Stream;

/**
 * Runs the {@link VectorKernels} on a thread of its own until they outrun the plain ones, which they do once they are
 * compiled. On a processor without vectors, or without the optimizing compiler, they never do, and it gives up.
 */
final class VectorWarmUp {
    private static final String MODULE = "jdk.incubator.vector";
    private static final String LOADER_PACKAGE = "jdk.internal.module";

    /** So long after searches have begun in earnest, the compiler has done its more urgent work. */
    private static final Duration DELAY = Duration.ofSeconds(8);

    /** It doubles after every eighth race, so that a compiler that is far behind gets a quarter of an hour. */
    private static final Duration FIRST_PAUSE = Duration.ofMillis(20);

    private static final int MOST_RACES = 100;

    /** It tries for so long whether it gets half of a core. A machine that stays full needs the vectors most, and so gets them in the end. */
    private static final long TRIAL_NANOS = 40_000_000;

    private static final Duration TRIAL_PAUSE = Duration.ofSeconds(4);
    private static final int MOST_TRIALS = 30;

    private static final AtomicBoolean BEGUN = new AtomicBoolean();
    private static volatile boolean done;

    /** A block's points, and some scores. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Sample(byte[] points, int rows, Kernels.Plane plane, int[] scores, int count, int rank) {
        /** Of every shape that a search can bring, since a branch that was never taken would undo the compiler's work. */
        static Sample of(Random random) {
            byte[] points = new byte[Integer.BYTES * Block.MAX_ROWS];
            random.nextBytes(points);
            Kernels.Plane plane = new Kernels.Plane();
            plane.y = random.nextFloat(-300, 100);
            plane.x = random.nextFloat(-300, 100);
            plane.yStep = random.nextFloat(0.01f);
            plane.xStep = random.nextFloat(0.01f);
            int count = 1 + random.nextInt(1 << random.nextInt(4, 10));
            int kinds = random.nextInt(4) == 0 ? 3 : Integer.MAX_VALUE;
            double power = random.nextInt(8) == 0 ? 20 : 0.5;
            int[] scores = random.ints(count + Kernels.PADDING, 0, kinds)
                    .map(kind -> Ruler.score(100 * Math.pow(kind / (double) kinds, power)))
                    .toArray();
            return new Sample(points, 1 + random.nextInt(Block.MAX_ROWS), plane, scores, count, random.nextInt(count));
        }
    }

    private VectorWarmUp() {}

    /** Only the first call does anything, and only if Java has the module or lets it be loaded. */
    static void begin() {
        if (!BEGUN.getAndSet(true) && (hasModule() || mayLoadModule())) {
            Thread.ofPlatform().name("vector-warm-up").daemon().start(() -> {
                Uninterruptibles.sleepUninterruptibly(DELAY);
                awaitSpareCore();
                done = loadModule() && race();
            });
        }
    }

    private static boolean hasModule() {
        return ModuleLayer.boot().findModule(MODULE).isPresent();
    }

    private static boolean mayLoadModule() {
        return Object.class.getModule().isExported(LOADER_PACKAGE, VectorWarmUp.class.getModule());
    }

    /**
     * A JVM that is started with an incubator module takes no linked classes from its ahead-of-time cache. So a server loads the
     * module later, in the way that Java loads its own agents. False if this runtime lacks it.
     */
    static boolean loadModule() {
        try {
            if (!hasModule()) {
                Class.forName(LOADER_PACKAGE + ".Modules")
                        .getMethod("loadModule", String.class)
                        .invoke(null, MODULE);
            }
            return true;
        } catch (ReflectiveOperationException e) {
            return false;
        }
    }

    /** The races and their compiling take seconds, which a server that has just started on few cores needs for its calls. */
    private static void awaitSpareCore() {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        for (int trial = 0; trial < MOST_TRIALS; trial++) {
            long began = System.nanoTime();
            long ranBefore = threads.getCurrentThreadCpuTime();
            while (System.nanoTime() - began < TRIAL_NANOS) {
                Thread.onSpinWait();
            }
            if (2 * (threads.getCurrentThreadCpuTime() - ranBefore) > System.nanoTime() - began) {
                return;
            }
            Uninterruptibles.sleepUninterruptibly(TRIAL_PAUSE);
        }
    }

    static boolean isDone() {
        return done;
    }

    /** True once the vector set has won in all three loops. */
    static boolean race() {
        Random random = new Random(1);
        List<Sample> samples =
                Stream.generate(() -> Sample.of(random)).limit(256).toList();
        int[] into = new int[Block.MAX_ROWS];
        int most = Ruler.score(100);
        List<ToLongBiFunction<Kernels, Sample>> loops = List.of(
                (kernels, on) -> kernels.within(on.points, on.rows, on.plane, 1e4f),
                (kernels, on) -> kernels.distances(on.points, on.rows, on.plane, 0.01f, most, into),
                (kernels, on) -> kernels.select(on.scores, on.count, on.rank));
        Kernels plain = new PlainKernels();
        Kernels vector = new VectorKernels();
        for (int race = 0; race < MOST_RACES; race++) {
            long won = loops.stream()
                    .filter(loop -> nanos(loop, vector, samples) < nanos(loop, plain, samples))
                    .count();
            if (won == loops.size()) {
                return true;
            }
            Uninterruptibles.sleepUninterruptibly(FIRST_PAUSE.multipliedBy(1L << (race / 8)));
        }
        return false;
    }

    /** The better of two runs, since the thread may lose its core in one. */
    private static long nanos(ToLongBiFunction<Kernels, Sample> loop, Kernels kernels, List<Sample> samples) {
        long best = Long.MAX_VALUE;
        for (int run = 0; run < 2; run++) {
            long began = System.nanoTime();
            long sum = 0;
            for (Sample sample : samples) {
                sum += loop.applyAsLong(kernels, sample);
            }
            Prefetch.keep((int) sum);
            best = Math.min(best, System.nanoTime() - began);
        }
        return best;
    }
}

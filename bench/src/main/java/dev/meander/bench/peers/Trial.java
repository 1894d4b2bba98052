package dev.meander.bench.peers;

import com.google.common.util.concurrent.Futures;
import dev.meander.bench.peers.Contender.Ask;
import dev.meander.bench.peers.Contender.Session;
import dev.meander.bench.peers.Contender.Spot;
import dev.meander.bench.report.CpuMeter;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.Stream;

/** One kind of search in a closed loop: each session sends {@code depth} of them, waits for all, and goes again. */
record Trial(String name, int sessions, int depth, Function<SplittableRandom, Ask> asks) {
    static final int PIPELINES = 4;
    static final int SINGLES = 32;

    private static final int CHECKS = 20;

    record Timing(double perSecond, double serverMicros, double clientMicros, double itemsMean) {}

    /** The same queries as from callers that cannot pipeline. */
    Trial singly() {
        return new Trial(name + "-single", SINGLES, 1, asks);
    }

    /** Times it, then checks some answers and adds what is wrong to {@code wrong}. */
    Timing run(Contender contender, Places places, int round, Duration duration, List<String> wrong)
            throws IOException, SQLException {
        List<Session> lines = new ArrayList<>();
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            while (lines.size() < sessions) {
                lines.add(contender.open());
            }
            CpuMeter server = new CpuMeter(contender::processes);
            CpuMeter client = new CpuMeter(() -> List.of(ProcessHandle.current()));
            server.microsSinceLastCall();
            client.microsSinceLastCall();
            long start = System.nanoTime();
            LongAdder done = new LongAdder();
            LongAdder items = new LongAdder();
            List<Future<?>> running = new ArrayList<>();
            for (int i = 0; i < sessions; i++) {
                int lane = i;
                SplittableRandom random = new SplittableRandom(((long) name.hashCode() << 32) + round * 1000L + lane);
                running.add(threads.submit(() -> {
                    do {
                        items.add(lines.get(lane).count(draw(random, depth)));
                        done.add(depth);
                    } while (System.nanoTime() - start < duration.toNanos());
                    return null;
                }));
            }
            running.forEach(Futures::getUnchecked);
            double count = done.doubleValue();
            Timing timing = new Timing(
                    count * 1e9 / (System.nanoTime() - start),
                    server.microsSinceLastCall() / count,
                    client.microsSinceLastCall() / count,
                    items.sum() / count);
            for (Ask ask : draw(new SplittableRandom(round), CHECKS)) {
                List<Spot> answer = new ArrayList<>();
                lines.getFirst().find(ask, answer::add);
                places.judge(ask, answer, contender.toleranceMeters())
                        .ifPresent(what -> wrong.add(contender.name() + ": " + what));
            }
            return timing;
        } finally {
            for (Session line : lines) {
                line.close();
            }
        }
    }

    private List<Ask> draw(SplittableRandom random, int count) {
        return Stream.generate(() -> asks.apply(random)).limit(count).toList();
    }
}

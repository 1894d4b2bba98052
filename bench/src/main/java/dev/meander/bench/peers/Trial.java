package dev.meander.bench.peers;

import com.google.common.util.concurrent.Futures;
import dev.meander.bench.peers.Contender.Ask;
import dev.meander.bench.peers.Contender.Move;
import dev.meander.bench.peers.Contender.Session;
import dev.meander.bench.peers.Contender.Spot;
import dev.meander.bench.report.CpuMeter;
import dev.meander.geo.Geo;
import dev.meander.geo.Position;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One kind of operation in a closed loop: each session sends {@code depth} of them, waits for all, and goes again.
 *
 * @param asks draws a query; null for moves
 */
record Trial(String name, int sessions, int depth, @Nullable Function<SplittableRandom, Ask> asks) {
    static final int PIPELINES = 4;
    static final int SINGLES = 32;

    /** The name of the trial whose moves send no value. */
    static final String PATCHES = "move-patch";

    private static final int CHECKS = 20;

    record Timing(double perSecond, double serverMicros, double clientMicros, double itemsMean) {}

    /** The same queries as from callers that cannot pipeline. */
    Trial singly() {
        return new Trial(name + "-single", SINGLES, 1, asks);
    }

    /** Times it, then checks some answers or moves and adds what is wrong to {@code wrong}. */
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
            List<Future<List<Move>>> running = new ArrayList<>();
            for (int i = 0; i < sessions; i++) {
                int lane = i;
                SplittableRandom random = new SplittableRandom(((long) name.hashCode() << 32) + round * 1000L + lane);
                running.add(threads.submit(() -> {
                    List<Move> last = List.of();
                    do {
                        if (asks == null) {
                            last = moves(places, lane, random);
                            lines.get(lane).move(last);
                        } else {
                            items.add(lines.get(lane).count(draw(asks, random, depth)));
                        }
                        done.add(asks == null ? last.size() : depth);
                    } while (System.nanoTime() - start < duration.toNanos());
                    return last;
                }));
            }
            List<List<Move>> lastMoves =
                    running.stream().map(Futures::getUnchecked).toList();
            double count = done.doubleValue();
            Timing timing = new Timing(
                    count * 1e9 / (System.nanoTime() - start),
                    server.microsSinceLastCall() / count,
                    client.microsSinceLastCall() / count,
                    items.sum() / count);
            if (asks == null) {
                checkMoves(contender, lines.getFirst(), lastMoves, wrong);
            } else {
                for (Ask ask : draw(asks, new SplittableRandom(round), CHECKS)) {
                    List<Spot> answer = new ArrayList<>();
                    lines.getFirst().find(ask, answer::add);
                    places.judge(ask, answer, contender.toleranceMeters())
                            .ifPresent(what -> wrong.add(contender.name() + ": " + what));
                }
            }
            return timing;
        } finally {
            for (Session line : lines) {
                line.close();
            }
        }
    }

    private static List<Ask> draw(Function<SplittableRandom, Ask> asks, SplittableRandom random, int count) {
        return Stream.generate(() -> asks.apply(random)).limit(count).toList();
    }

    /** Each lane has items of its own, so no two transactions meet and the last move of an item is known. */
    private List<Move> moves(Places places, int lane, SplittableRandom random) {
        Map<Long, Move> moves = new LinkedHashMap<>();
        for (int i = 0; i < depth; i++) {
            long item = random.nextLong(places.world.items() / sessions) * sessions + lane;
            Move move = places.move(item, random);
            moves.put(item, name.equals(PATCHES) ? new Move(move.to(), null) : move);
        }
        return List.copyOf(moves.values());
    }

    private static void checkMoves(Contender contender, Session line, List<List<Move>> batches, List<String> wrong)
            throws IOException, SQLException {
        for (Move move :
                batches.stream().flatMap(batch -> batch.stream().limit(CHECKS)).toList()) {
            Spot to = move.to();
            List<Spot> around = new ArrayList<>();
            line.find(new Ask(Places.MAIN, new Position(to.lat(), to.lon()), 110, 0), around::add);
            around.removeIf(spot -> !spot.id().equals(to.id()));
            if (around.size() != 1
                    || Geo.distanceMeters(
                                    to.lat(),
                                    to.lon(),
                                    around.getFirst().lat(),
                                    around.getFirst().lon())
                            > contender.toleranceMeters()) {
                wrong.add(contender.name() + ": a move to " + to + " left " + around);
            }
        }
    }
}

package dev.meander.client.internal.routing;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.ClusterMap.Route;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Wire;
import dev.meander.testkit.StillLoop;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RangeHint;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Reads of many ranges wait for one server, which takes one at a time. */
class BacklogTest extends StillLoop implements Loop {
    private static final long MS = 1_000_000;
    private static final int RANGES = 20;

    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final ClusterMap map = new ClusterMap(1);
    private final Window window = new Window(1, 1, 1_000_000 * MS);
    private final Backlog backlog = new Backlog(this, new Crowds(), new OverloadDetector());
    private final List<Integer> served = new ArrayList<>();
    private long now;

    @Test
    void theBacklogOfAShortFailureIsServedInItsOrder() {
        assertThat(firstServedOfAHundred(10 * MS)).allMatch(read -> read < RANGES);
    }

    @Test
    void behindThatOfAnOutageTheNewestGoFirstAndTheOldestStillMove() {
        List<Integer> first = firstServedOfAHundred(100 * MS);

        assertThat(first).filteredOn(read -> read >= 100 - RANGES).hasSize(9);
        assertThat(first).filteredOn(read -> read < RANGES).hasSize(3);
    }

    private List<Integer> firstServedOfAHundred(long gapNanos) {
        window.sent(1, now);
        for (int read = 0; read < 100; read++) {
            join(read);
            pass(gapNanos);
        }
        pass(20 * MS);
        for (int reply = 0; reply < 12; reply++) {
            window.ended(1, now);
            backlog.replied(window, now);
            pass(0);
        }
        return served;
    }

    private void join(int read) {
        int range = read % RANGES + 1;
        map.learn(RangeHint.newBuilder()
                .setRange(RangeDescriptor.newBuilder()
                        .setId(range)
                        .setGeneration(1)
                        .setSpan(Wire.of(new Span(new Key(range, 0), new Key(range + 1, 0)))))
                .build());
        List<Backlog.Place> place = new ArrayList<>();
        Backlog.Waiter waiter = new Backlog.Waiter() {
            @Override
            public void resume() {
                place.get(0).leave();
                window.sent(1, now);
                served.add(read);
            }

            @Override
            public boolean isPatient() {
                return true;
            }

            @Override
            public boolean hasBegun() {
                return false;
            }

            @Override
            public void shed(Route route) {
                throw new AssertionError();
            }
        };
        place.add(backlog.join(requireNonNull(map.route(new Key(range, 0))), List.of(window), waiter, now));
    }

    private void pass(long nanos) {
        now += nanos;
        for (int due = tasks.size(); due > 0; due--) {
            tasks.remove().run();
        }
    }

    @Override
    public long nanos() {
        return now;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        tasks.add(task);
    }
}

package dev.meander.server.cluster;

import dev.meander.protocol.Loop;
import java.util.ArrayDeque;

/**
 * Answers only a few reports in each turn of the loop. Every server may have one waiting, and a slow leader that answered
 * them as they came would send no heartbeat for longer than its followers wait.
 */
final class ReportQueue {
    private static final int PER_TURN = 16;
    private static final int MAX_WAITING = 2048;

    private final Loop loop;
    private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();
    private int answered;

    ReportQueue(Loop loop) {
        this.loop = loop;
    }

    void add(Runnable answer) {
        waiting.add(answer);
        drain();
    }

    private void drain() {
        while (!waiting.isEmpty() && (answered < PER_TURN || waiting.size() > MAX_WAITING)) {
            if (answered++ == 0) {
                loop.executeLast(this::beginTurn);
            }
            waiting.remove().run();
        }
    }

    private void beginTurn() {
        answered = 0;
        drain();
    }
}

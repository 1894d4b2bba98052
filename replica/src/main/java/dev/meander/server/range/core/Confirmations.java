package dev.meander.server.range.core;

import dev.meander.server.base.Member;
import java.util.ArrayDeque;

/** The tasks that wait for a majority to confirm a leader, within one term. */
final class Confirmations {
    private record Waiter(long round, long index, Runnable confirmed, Runnable lost) {}

    private final Member replica;
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>(0);

    Confirmations(Member replica) {
        this.replica = replica;
    }

    void add(Runnable confirmed, Runnable lost) {
        waiters.add(new Waiter(replica.raft().confirm(), replica.raft().commit(), confirmed, lost));
    }

    void advance() {
        while (!waiters.isEmpty()
                && waiters.element().round <= replica.raft().confirmed()
                && waiters.element().index <= replica.applied()) {
            waiters.remove().confirmed.run();
        }
    }

    void lose() {
        while (!waiters.isEmpty()) {
            waiters.remove().lost.run();
        }
    }
}

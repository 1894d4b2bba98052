package dev.meander.check.fault;

import dev.meander.check.history.Event.BrokenLink;
import dev.meander.check.load.Tasks;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Faults of one machine's clocks. */
record ClockFaults(Outages outages, RandomGenerator random) {
    /**
     * The server wakes believing that its leases still run. It hears from no peer, and clients can reach no other
     * server, so if it would give a stale answer, it is asked for one.
     */
    String stop() {
        Rig rig = outages.rig();
        Outages.Target target = outages.target(random);
        String server = target.replicas().getFirst();
        rig.freeze(List.of(server));
        Tasks.sleep(Duration.ofMillis(20));
        long frozen = System.nanoTime();
        rig.cut((from, to) -> from.equals(server) || to.equals(server));
        Tasks.sleep(random, 3000, 6000);
        Tasks.atOnce(target.sample(), outages.probes()::put);
        rig.cutAny((from, to) ->
                (from.equals(server) || to.equals(server)) != List.of(from, to).contains(BrokenLink.CLIENTS));
        rig.clocks().miss(server, Duration.ofNanos(System.nanoTime() - frozen));
        rig.thaw(List.of(server));
        outages.probe(target.sample());
        rig.heal(random.nextBoolean());
        rig.clocks().setWallClock(server, Duration.ZERO);
        return server;
    }

    String skew(String server) {
        Duration ahead = Duration.ofHours(random.nextInt(4) == 0 ? -1 : 1);
        outages.rig().clocks().setWallClock(server, ahead);
        Tasks.sleep(random, 5000, 10_000);
        outages.rig().clocks().setWallClock(server, Duration.ZERO);
        return server + (ahead.isNegative() ? " an hour behind" : " an hour ahead");
    }
}

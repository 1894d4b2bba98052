package dev.meander.sim.cluster;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;

import dev.meander.geo.Span;
import dev.meander.protocol.Areas;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Wire;
import dev.meander.sim.world.Computer;
import dev.meander.sim.world.Violation;
import dev.meander.sim.world.World;
import dev.meander.wire.Message;
import dev.meander.wire.Place;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RangeHint;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Watches the wire: a query goes only to a server that holds ground in its area, or held some a moment ago. While
 * faults can keep news from a client its map may be of any age, so this holds only in calm.
 */
public final class RoutingCheck {
    /** How far a client's map may be behind. */
    static final long STALE_NANOS = 5 * SECONDS;

    private final SimCluster cluster;
    private final World world;
    private final Map<Computer, Map<Span, Long>> lastHeld = new HashMap<>();
    private final Set<RangeDescriptor> announced = new HashSet<>();
    private long calmSince = Long.MAX_VALUE;
    private Runnable untap = () -> {};

    public RoutingCheck(SimCluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world;
    }

    /** There are no faults from now on. */
    public void start() {
        if (calmSince == Long.MAX_VALUE) {
            calmSince = world.now();
            untap = cluster.network.tap((from, to, message) -> sent(to, message));
            sample();
        }
    }

    public void stop() {
        untap.run();
    }

    private void sample() {
        noteHoldings();
        world.after(250 * MILLIS, this::sample);
    }

    private void noteHoldings() {
        for (Machine machine : cluster.machines) {
            machine.ranges().forEach(local -> held(machine, local.hint().getRange()));
        }
    }

    private void held(Machine machine, RangeDescriptor range) {
        lastHeld.computeIfAbsent(machine.computer, _ -> new HashMap<>()).put(Wire.span(range), world.now());
    }

    private void sent(Computer to, Message message) {
        switch (message.getBodyCase()) {
            case QUERY -> expect(to, Areas.read(message.getQuery())::meets, message);
            case FETCH -> {
                for (Place place : message.getFetch().getPlacesList()) {
                    expect(
                            to,
                            span -> span.contains(ItemName.of(place.getName()).groundKey(place.getCell())),
                            message);
                }
            }
            case MAP_REPLY -> announce(message.getMapReply().getRangesList());
            case QUERY_REPLY -> announce(message.getQueryReply().getHintsList());
            case FETCH_REPLY ->
                message.getFetchReply()
                        .getResultsList()
                        .forEach(result -> announce(result.getFailure().getHintsList()));
            case FAILURE -> announce(message.getFailure().getHintsList());
            default -> {}
        }
    }

    /** A replica may come and go between two samples. */
    private void announce(List<RangeHint> hints) {
        for (RangeHint hint : hints) {
            if (announced.add(hint.getRange())) {
                cluster.holders(hint.getRange()).forEach(machine -> held(machine, hint.getRange()));
            }
        }
    }

    private void expect(Computer server, Predicate<Span> needed, Message request) {
        long oldest = world.now() - STALE_NANOS;
        if (oldest < calmSince) {
            return;
        }
        world.count("check.routing");
        if (hasHeld(server, needed, oldest)) {
            return;
        }
        // It may have got its replica since the last sample.
        noteHoldings();
        if (!hasHeld(server, needed, oldest)) {
            throw new Violation("only the servers needed", server + " was asked " + request + cluster.describe());
        }
    }

    private boolean hasHeld(Computer server, Predicate<Span> needed, long since) {
        Map<Span, Long> spans = lastHeld.getOrDefault(server, new HashMap<>());
        spans.values().removeIf(time -> time < since);
        return spans.keySet().stream().anyMatch(needed);
    }
}

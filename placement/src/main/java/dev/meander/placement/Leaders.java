package dev.meander.placement;

import dev.meander.protocol.RangeKind;
import dev.meander.wire.Order;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Evens out who leads the ranges of one kind. A server that leads too much may only have busy neighbours, so
 * leadership is passed along a path of servers to one that leads too little.
 */
final class Leaders {
    private static final int GIVERS = 64;
    private static final int HANDOVERS_PER_GIVER = 16;
    private static final int SEARCH_STEPS = 600;
    /** In mean servers: smaller differences are noise. */
    private static final double BAND = 0.2;
    /** Work above this many mean servers' makes a server shed leaders, which takes no copying. */
    private static final double OVERWORKED = 1.35;

    private record Handover(Site from, Piece piece) {}

    private final Sites sites;
    private final Territories territories;
    private final Orders orders;
    private final double workUnit;
    private final double[] loads;
    private final List<List<Piece>> led = new ArrayList<>();
    /** A server starts to shed above this, and then sheds a little more than it must. */
    private double enough;

    Leaders(Sites sites, Territories territories, Orders orders) {
        this.sites = sites;
        this.territories = territories;
        this.orders = orders;
        workUnit = sites.workUnit();
        loads = new double[sites.all.size()];
        for (Site site : sites.all) {
            led.add(new ArrayList<>());
            loads[site.index] = 3 * Math.max(0, (site.calmWork + site.surgeWork) / workUnit - OVERWORKED * site.scale);
        }
    }

    /** Takes every piece. */
    void note(Piece piece) {
        Order pending = piece.state.pending();
        Site leader = sites.get(pending != null && pending.hasLead() ? pending.getLead() : piece.state.leader());
        if (!piece.goal.contains(leader)) {
            return;
        }
        loads[leader.index] += weight(piece);
        if (!piece.busy && piece.arrived()) {
            led.get(leader.index).add(piece);
        }
    }

    /** A mean server leads about 1. */
    private double weight(Piece piece) {
        double bySize = Policy.COPIES * piece.size / territories.unit();
        return piece.kind == RangeKind.HOME ? bySize : bySize / 2 + 4 * piece.traffic.leaderWork() / workUnit;
    }

    /** For what the server can carry. */
    private double load(Site site) {
        return loads[site.index] / site.scale;
    }

    List<Site> givers() {
        enough = Arrays.stream(loads).sum() / Math.max(1, sites.staying.size()) + BAND;
        return sites.staying.stream()
                .filter(site -> load(site) > enough && !led.get(site.index).isEmpty())
                .sorted(Comparator.comparingDouble(site -> -load(site)))
                .limit(GIVERS)
                .toList();
    }

    void relieve(Site giver) {
        led.get(giver.index).sort(Comparator.comparingDouble(piece -> -weight(piece)));
        int handed = 0;
        while (handed < HANDOVERS_PER_GIVER && load(giver) > enough - BAND / 2 && handOver(giver)) {
            handed++;
        }
    }

    private boolean handOver(Site giver) {
        Map<Site, Handover> reached = new LinkedHashMap<>();
        Deque<Site> frontier = new ArrayDeque<>(List.of(giver));
        int steps = 0;
        while (!frontier.isEmpty() && steps < SEARCH_STEPS) {
            Site from = frontier.remove();
            for (Piece piece : led.get(from.index)) {
                steps++;
                for (Site to : piece.busy ? List.<Site>of() : piece.now) {
                    if (to == giver
                            || to == from
                            || !to.mayLead()
                            || to.unfit
                            || (from != giver && reached.containsKey(to))) {
                        continue;
                    }
                    Handover last = new Handover(from, piece);
                    if (evensOut(to, last, reached)) {
                        order(to, last, reached);
                        return true;
                    }
                    if (reached.putIfAbsent(to, last) == null) {
                        frontier.add(to);
                    }
                }
            }
        }
        return false;
    }

    /** Whether the path lowers the sum of the squares of the loads by more than noise would. */
    private boolean evensOut(Site end, Handover last, Map<Site, Handover> reached) {
        double change = 0;
        double passedOn = 0;
        double handed = 0;
        Site at = end;
        for (Handover step = last; step != null; step = reached.get(at)) {
            double weight = weight(step.piece);
            change += squareChange(at, weight - passedOn);
            passedOn = weight;
            handed = Math.max(handed, weight);
            at = step.from;
        }
        return change + squareChange(at, -passedOn) < -2 * BAND * handed - 1e-4;
    }

    private double squareChange(Site site, double gain) {
        return gain * (2 * loads[site.index] + gain) / site.scale;
    }

    private void order(Site end, Handover last, Map<Site, Handover> reached) {
        Site to = end;
        for (Handover step = last; step != null; step = reached.get(to)) {
            orders.add(step.piece, step.piece.order().setLead(to.id));
            loads[to.index] += weight(step.piece);
            loads[step.from.index] -= weight(step.piece);
            to = step.from;
        }
    }
}

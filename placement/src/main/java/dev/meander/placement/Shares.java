package dev.meander.placement;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Sets each server's {@link Site#share}. All shares rise in proportion to what their servers can carry. Those of a server,
 * a machine or a zone stop rising when it holds as many copies as it may.
 */
final class Shares {
    private static final double ROUNDING = 1e-9;

    /** Servers that together hold at most so many copies. */
    private record Limit(List<Site> sites, double copies) {
        double room() {
            return copies - sites.stream().mapToDouble(site -> site.share).sum();
        }
    }

    private Shares() {}

    static void divide(List<Site> staying) {
        List<Limit> limits = new ArrayList<>(List.of(new Limit(staying, Policy.COPIES)));
        staying.forEach(site -> limits.add(new Limit(List.of(site), 1)));
        limits.addAll(spreadOver(Sites.byZone(staying)));
        List<Limit> withMachines = new ArrayList<>(limits);
        withMachines.addAll(spreadOver(Sites.byMachine(
                staying.stream().filter(site -> site.machine != 0).toList())));
        raise(staying, withMachines);
        // Zones come first, and may force more on a machine.
        raise(staying, limits);
    }

    private static List<Limit> spreadOver(List<List<Site>> places) {
        int most = Math.max(1, Policy.COPIES + 1 - places.size());
        return places.stream().map(sites -> new Limit(sites, most)).toList();
    }

    private static void raise(Collection<Site> sites, List<Limit> limits) {
        Set<Site> rising = new LinkedHashSet<>(sites);
        while (true) {
            limits.stream()
                    .filter(limit -> limit.room() < ROUNDING)
                    .forEach(limit -> limit.sites.forEach(rising::remove));
            if (rising.isEmpty()) {
                return;
            }
            double step = Double.POSITIVE_INFINITY;
            for (Limit limit : limits) {
                double pace = limit.sites.stream()
                        .filter(rising::contains)
                        .mapToDouble(site -> site.scale)
                        .sum();
                step = pace > 0 ? Math.min(step, limit.room() / pace) : step;
            }
            for (Site site : rising) {
                site.share += step * site.scale;
            }
        }
    }
}

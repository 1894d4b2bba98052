package dev.meander.placement;

import dev.meander.wire.Order;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Relieves the servers that a crowd leaves short of room. Spreading has a price, so a crowd stays where it is until then.
 * Half of it then goes, in one stretch, to one other server for each replica.
 *
 * <p>This settles whatever the servers measure. Nothing else moves a crowd for balance, and a server only takes pieces if
 * it then has less of the crowds than the giver had. So under steady traffic each step lowers the sum of the squares of
 * those loads. Measurements only decide whether the next step is taken.
 */
final class Crowds {
    /** A server is short if it has no room for its crowds to grow by this share. */
    private static final double GROWTH = 0.4;
    /** The same for a crowd that is new. It may go on growing while it is moved, and a copy is the dearer the later it is made. */
    private static final double RISING_GROWTH = 1;
    /** A load is that of the loop. With the kernel, the disk and the collector, a machine pays this many times as much. */
    private static final double WHOLE_COST = 2;
    /** A lesser load is not what fills a server of two cores or more, and spreading it would add packets to all. */
    private static final double LEAST_LOAD = 0.2;
    /** About that at which a range first splits. */
    private static final double FIRST_LOAD = 0.12;
    /** A piece with less than this share of the heaviest one's work is only popular ground that the same server holds. */
    private static final double LEAST_PIECE = 0.1;
    /** A taker must have this much to spare. If all are saturated, spreading would only add to that. */
    private static final double LEAST_ROOM = 0.15;
    /** A taker ends up with at most this share of the crowds that the giver had, so that noise cannot undo the step. */
    private static final double MOST_TAKEN = 0.8;
    /** For a move to show in a server's measurement. */
    private static final long MEASURE_MILLIS = 3000;

    private final Sites sites;
    private final Territories ground;
    private final Policy policy;
    private final Orders orders;
    /** By server: its crowds have just moved or split, so their load is not known. */
    private final boolean[] unsettled;
    /** By server: the share of it that its crowds are estimated to take. */
    private final double[] loads;
    /** By server: the same for the part of their searches that every further server would repeat. */
    private final double[] repeated;
    /** By server: the share of it that its crowds may yet need. */
    private final double[] growth;
    /** By server: how busy it is, or will be after this round's moves. */
    private final double[] busy;

    Crowds(Sites sites, Territories ground, Policy policy, Orders orders) {
        this.sites = sites;
        this.ground = ground;
        this.policy = policy;
        this.orders = orders;
        unsettled = new boolean[sites.all.size()];
        loads = new double[sites.all.size()];
        repeated = new double[sites.all.size()];
        growth = new double[sites.all.size()];
        busy = new double[sites.all.size()];
        ground.pieces.forEach(this::note);
        sites.all.forEach(site -> busy[site.index] = Math.max(busy[site.index], site.busy));
    }

    private void note(Piece piece) {
        for (Site site : piece.goal) {
            double load = policy.load(piece.traffic, site.cores);
            busy[site.index] += load;
            if (piece.isCrowded()) {
                loads[site.index] += load;
                growth[site.index] +=
                        (piece.isRising() ? RISING_GROWTH : GROWTH) * load * (site.small ? WHOLE_COST : 1);
                repeated[site.index] +=
                        policy.load(new Traffic(0, piece.state.load().getRepeatedMicros()), site.cores);
            }
        }
        boolean moving = piece.changing || !piece.arrived() || piece.state.movedMillis() < MEASURE_MILLIS;
        if (piece.isBeingMeasured() || (moving && (piece.isCrowded() || piece.isNew()))) {
            piece.goal.forEach(site -> unsettled[site.index] = true);
            // The servers that it has left are those of the other half, which is beside it.
            ground.around(piece).forEach(near -> near.now.forEach(site -> unsettled[site.index] = true));
        }
    }

    void relieve() {
        for (Site site : sites.staying) {
            if (isShort(site)) {
                halve(site);
            }
        }
    }

    /** Also false if spreading would multiply more of its crowds' work than it would divide. */
    private boolean isShort(Site site) {
        double load = loads[site.index];
        return load > repeated[site.index]
                && !site.silent()
                && !unsettled[site.index]
                && (lacksRoom(site) || isOutgrownSoon(site));
    }

    private boolean lacksRoom(Site site) {
        return (loads[site.index] > LEAST_LOAD || site.cores < 2) && busy[site.index] + growth[site.index] > 1;
    }

    /** Once three small machines show a new crowd's load, they have no room left to copy it. So its first step does not wait for that. */
    private boolean isOutgrownSoon(Site site) {
        if (!site.small || site.cores < 2 || loads[site.index] <= FIRST_LOAD) {
            return false;
        }
        List<Piece> hot = ground.heldBy(site).stream().filter(Crowds::isHot).toList();
        return hot.stream().anyMatch(Piece::isRising)
                && hot.stream()
                        .flatMap(piece -> ground.around(piece).stream())
                        .filter(Crowds::isHot)
                        .allMatch(near -> near.goal.contains(site));
    }

    private static boolean isHot(Piece piece) {
        return piece.warm && piece.isCrowded();
    }

    private void halve(Site site) {
        List<Piece> crowded =
                ground.heldBy(site).stream().filter(Piece::isCrowded).toList();
        Piece heaviest = Collections.max(crowded, Comparator.comparingDouble(Piece::work));
        List<Piece> crowd = crowded.stream()
                .filter(piece -> piece.work() >= LEAST_PIECE * heaviest.work())
                .sorted(Comparator.comparingInt(piece -> piece.index))
                .toList();
        List<Piece> half = lighterHalf(crowd, site);
        double busiestTaker = 1 - LEAST_ROOM;
        if (load(half, site) < (1 - MOST_TAKEN) * loads[site.index]) {
            split(heaviest);
        } else if (handOver(half, site, Math.min(busiestTaker, busy[site.index]))) {
            // The other replicas go too, or they would soon be short themselves, and each cut the crowd differently.
            half.stream()
                    .flatMap(piece -> piece.goal.stream().filter(piece.now::contains))
                    .distinct()
                    .toList()
                    .forEach(other -> handOver(half, other, busiestTaker));
        }
    }

    /** Of the most even cut along the curve. */
    private List<Piece> lighterHalf(List<Piece> crowd, Site site) {
        double whole = load(crowd, site);
        double before = 0;
        int cut = 0;
        for (Piece piece : crowd) {
            double load = policy.load(piece.traffic, site.cores);
            if (before + load / 2 > whole / 2) {
                break;
            }
            before += load;
            cut++;
        }
        return before < whole / 2 ? crowd.subList(0, cut) : crowd.subList(cut, crowd.size());
    }

    private boolean handOver(List<Piece> half, Site giver, double busiestTaker) {
        List<Piece> part =
                half.stream().filter(piece -> piece.goal.contains(giver)).toList();
        Traffic traffic = traffic(part);
        Site taker = sites.staying.stream()
                .filter(site -> busy[site.index] <= busiestTaker
                        && loads[site.index] + policy.load(traffic, site.cores) <= MOST_TAKEN * loads[giver.index]
                        && part.stream().allMatch(piece -> site.canRelieve(giver, piece.goal)))
                .min(Comparator.comparingDouble(
                        site -> busy[site.index] + loads[site.index] + policy.load(traffic, site.cores)))
                .orElse(null);
        if (taker == null || part.stream().anyMatch(Piece::weakened)) {
            return false;
        }
        for (Piece piece : part) {
            ground.take(piece, giver);
            ground.give(piece, taker);
        }
        add(giver, -policy.load(traffic, giver.cores));
        add(taker, policy.load(traffic, taker.cores));
        return true;
    }

    private void add(Site site, double load) {
        unsettled[site.index] = true;
        loads[site.index] += load;
        busy[site.index] += load;
    }

    /** On a slow server, a range that its leader finds cool enough may still be too much. Its parts must not merge again. */
    private void split(Piece piece) {
        int ways = (int) Math.min(Policy.COPIES, policy.load(piece.traffic, 1) / (1.25 * Policy.LEAST_CROWD_LOAD));
        if (ways > 1 && piece.state.divisible() && !piece.busy) {
            orders.add(piece, piece.order().setSplit(Order.Split.newBuilder().setWays(ways)));
        }
    }

    private double load(List<Piece> pieces, Site site) {
        return policy.load(traffic(pieces), site.cores);
    }

    private static Traffic traffic(List<Piece> pieces) {
        return pieces.stream().map(piece -> piece.traffic).reduce(Traffic.NONE, Traffic::plus);
    }
}

package dev.meander.placement;

import dev.meander.protocol.RangeKind;
import dev.meander.wire.Order;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes ranges towards their goals, one replica at a time and only as fast as the servers can copy in peace. */
final class Moves {
    /** The full ranges that one server may be sending, or receiving, at once. */
    private static final double BUDGET = 3;
    /** Repairs and surges have some budget to themselves, so they never queue behind slow balancing. */
    private static final double URGENT_BUDGET = 10;

    /** In microseconds a second. A lesser crowd leaves its servers room for other copies. */
    private static final double LEAST_SURGE_WORK = 30_000;

    private static final double LEAST_COST = 0.05;
    /** A range cannot split while it moves, so one that is too large is given this long first. */
    private static final long SPLIT_FIRST_MILLIS = 3000;

    private final Sites sites;
    private final Orders orders;
    private final double[] sending;
    private final double[] receiving;
    /** By server: it has a new crowd, or is getting one. Its other copies wait for that minute. */
    private final boolean[] surging;

    private final List<Piece> urgent = new ArrayList<>();
    private final List<Piece> others = new ArrayList<>();

    Moves(Sites sites, Orders orders) {
        this.sites = sites;
        this.orders = orders;
        sending = new double[sites.all.size()];
        surging = new boolean[sites.all.size()];
        receiving = new double[sites.all.size()];
    }

    /** Takes every piece, once the goals are final. */
    void note(Piece piece) {
        if (piece.isRising() && piece.surgeWork > LEAST_SURGE_WORK) {
            Stream.concat(piece.now.stream(), piece.goal.stream()).forEach(site -> surging[site.index] = true);
        }
        if (piece.arriving != null) {
            charge(piece, piece.arriving);
        }
        if (piece.arrived() || piece.busy) {
            return;
        }
        if (piece.kind == RangeKind.CONTROL) {
            urgent.addFirst(piece);
        } else {
            (isUrgent(piece) ? urgent : others).add(piece);
        }
    }

    List<Piece> queue() {
        List<Piece> queue = new ArrayList<>(urgent);
        queue.addAll(others);
        return queue;
    }

    private static boolean isUrgent(Piece piece) {
        return piece.surgeWork > 0 || needsRepair(piece);
    }

    private static boolean needsRepair(Piece piece) {
        return piece.now.size() < Policy.COPIES
                || piece.now.stream()
                        .anyMatch(site -> site.standing == Site.Standing.LOST && !piece.goal.contains(site));
    }

    void start(Piece piece) {
        boolean splitsFirst = piece.stored > 1 && piece.state.ageMillis() < SPLIT_FIRST_MILLIS;
        Site remove = piece.now.size() < piece.goal.size() ? null : toRemove(piece);
        Site add = piece.now.size() > piece.goal.size() ? null : toAdd(piece, remove);
        // A silent voter may be away for as long as its zone. Replacing another leaves the group no weaker.
        boolean drains = add != null && remove != null && remove.isLeaving();
        if (!needsRepair(piece) && ((piece.weakened() && !drains) || splitsFirst)) {
            return;
        }
        if (add != null && !reserve(piece, add)) {
            return;
        }
        orders.add(
                piece,
                piece.order()
                        .setMove(Order.Move.newBuilder()
                                .setAdd(add == null ? 0 : add.id)
                                .setRemove(remove == null ? 0 : remove.id)));
    }

    /** False if the copy has to wait. The leader sends it, so a swamped one hands over to an idle member. */
    private boolean reserve(Piece piece, Site receiver) {
        double budget = isUrgent(piece) ? URGENT_BUDGET : BUDGET;
        boolean rationed = piece.kind != RangeKind.CONTROL;
        if (!receiver.accepts() || (rationed && receiving[receiver.index] >= budget)) {
            return false;
        }
        Site leader = sites.get(piece.state.leader());
        if (rationed && !isUrgent(piece) && !piece.isCrowded() && (surging[leader.index] || surging[receiver.index])) {
            return false;
        }
        if (rationed && sending[leader.index] >= budget) {
            piece.now.stream()
                    .filter(site -> site.mayLead() && sending[site.index] < budget / 2)
                    .min(Comparator.comparingDouble(site -> sending[site.index]))
                    .ifPresent(site -> {
                        sending[site.index] += LEAST_COST + piece.stored;
                        orders.add(piece, piece.order().setLead(site.id));
                    });
            return false;
        }
        charge(piece, receiver);
        return true;
    }

    /**
     * The dead first, then one that shares its zone or machine, and the leader last. In a surge the leader has the most to gain,
     * so it goes as soon as it can hand over to a server that stays.
     */
    private static @Nullable Site toRemove(Piece piece) {
        boolean leaderFirst = piece.surgeWork > 0 && piece.now.stream().anyMatch(piece.goal::contains);
        return piece.now.stream()
                .filter(site -> !piece.goal.contains(site))
                .max(Comparator.comparing(Site::silent)
                        .thenComparingInt(site -> site.crowding(piece.now, site))
                        .thenComparing(site -> (site.id == piece.state.leader()) == leaderFirst))
                .orElse(null);
    }

    private static @Nullable Site toAdd(Piece piece, @Nullable Site remove) {
        return piece.goal.stream()
                .filter(site -> !piece.now.contains(site))
                .min(Comparator.comparingInt(site -> site.crowding(piece.now, remove == null ? site : remove)))
                .orElse(null);
    }

    private void charge(Piece piece, Site receiver) {
        double cost = LEAST_COST + piece.stored;
        sending[sites.get(piece.state.leader()).index] += cost;
        receiving[receiver.index] += cost;
    }
}

package dev.meander.placement;

import dev.meander.geo.Key;
import dev.meander.placement.ClusterState.RangeState;
import dev.meander.protocol.RangeKind;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * One round of planning: a pure function from a cluster's state and the last round's {@link Memory} to a {@link Plan}.
 * It first decides where every range should be, then orders as many steps that way as the servers can take. It
 * changes none of its input, so any thread may run it.
 */
public final class Planner {
    /** Ground is balanced in full ranges, and homes in shares of all names. */
    private static final double LEAST_GROUND_UNIT = 1.5;

    private static final double LEAST_HOME_UNIT = 1e-9;
    /** A range may have this much of a mean server's work, or this multiple of what its size explains, and hold no crowd. */
    private static final double SURGE_WORK = 0.01;

    private static final double SURGE_DENSITY = 3;

    /** A layout need not wait for one range in this many, beyond the few that any cluster soon settles. */
    private static final int RANGES_PER_STRAGGLER = 20;

    private static final int FEW_RANGES = 200;

    private final ClusterState state;
    private final Policy policy;
    private final Memory memory;
    private final Patience patience;
    private final Sites sites;
    private final boolean sameServers;
    private final Territories ground;
    private final Territories homes;
    private final Territories control;
    private final List<Piece> pieces = new ArrayList<>();
    private final Orders orders = new Orders();
    private final NavigableMap<Key, Memory.Goal> goals = new TreeMap<>();
    private final Set<RangeKind> dealing = EnumSet.noneOf(RangeKind.class);
    private Adjacency groundLinks;
    private boolean tiled = true;
    private boolean reshaping;

    private Planner(ClusterState state, Policy policy, Memory memory) {
        this.state = state;
        this.policy = policy;
        this.memory = memory;
        patience = new Patience(policy, memory.excused);
        sites = new Sites(state, policy, patience);
        sameServers = sites.membership() == memory.membership;
        ground = new Territories(sites, LEAST_GROUND_UNIT);
        homes = new Territories(sites, LEAST_HOME_UNIT);
        control = new Territories(sites, 1);
        groundLinks = memory.ground;
        dealing.addAll(memory.dealing);
    }

    public static Plan plan(ClusterState state, Policy policy, Memory memory) {
        return new Planner(state, policy, memory).run();
    }

    private Plan run() {
        state.ranges().forEach(this::take);
        repair(control, sites.controlCopies);
        repair(homes, Policy.COPIES);
        repair(ground, Policy.COPIES);
        if (state.complete()) {
            weighTraffic();
            arrange(homes, RangeKind.HOME);
            arrange(ground, RangeKind.GROUND);
        }
        Moves moves = new Moves(sites, orders);
        pieces.forEach(moves::note);
        pieces.forEach(this::remember);
        moves.queue().forEach(moves::start);
        if (state.complete()) {
            List.of(homes, ground).forEach(this::balanceLeaders);
        }
        return result();
    }

    private Plan result() {
        long unsettled =
                pieces.stream().filter(piece -> piece.busy || !piece.arrived()).count();
        boolean shaped = state.complete() && state.steady() && sameServers && !reshaping;
        int quietRounds = inARow(memory.quietRounds, shaped && unsettled == 0);
        int calmRounds = inARow(
                memory.calmRounds,
                shaped && unsettled <= Math.max(0, pieces.size() - FEW_RANGES) / RANGES_PER_STRAGGLER);
        int sweep = Balancer.roundsPerSweep(sites.staying.size());
        return new Plan(
                orders.given,
                quietRounds > sweep,
                calmRounds > sweep,
                new Memory(
                        memory.round + 1,
                        quietRounds,
                        calmRounds,
                        sites.membership(),
                        goals,
                        groundLinks,
                        dealing,
                        patience.excused()));
    }

    private static int inARow(int before, boolean again) {
        return again ? Math.min(before + 1, Integer.MAX_VALUE - 1) : 0;
    }

    private void take(RangeState range) {
        Piece piece = new Piece(range, sites, policy);
        tiled &= piece.span
                .start()
                .equals(pieces.isEmpty() ? Key.FIRST : pieces.getLast().span.end());
        pieces.add(piece);
        sites.recent =
                sites.recent.plus(range.lasting().work() > range.usual().work() ? range.lasting() : range.usual());
        // Pieces or receipts that make it too large may be such that no cut divides them.
        reshaping |= range.load().getItems() > 1
                && policy.fullness(piece.kind, (double) range.load().getItems(), (double)
                                range.load().getBytes())
                        > 1;
        List<Site> goal = piece.now;
        List<Long> remembered = sameServers ? memory.goalAt(piece.span.start()) : List.of();
        if (!remembered.isEmpty()) {
            List<Site> earlier = remembered.stream().map(sites::get).toList();
            if (earlier.stream().allMatch(site -> (site.accepts() && !site.unfit) || piece.now.contains(site))) {
                goal = earlier;
            }
        }
        Forecast forecast = state.forecast();
        switch (piece.kind) {
            case GROUND ->
                ground.add(piece, Math.max(piece.stored, forecast == null ? 0 : forecast.size(piece.span)), goal);
            case HOME -> homes.add(piece, Splits.width(piece.span), goal);
            case CONTROL -> control.add(piece, 0, goal);
        }
    }

    private void repair(Territories territories, int copies) {
        territories.pieces.forEach(new Repair(sites, policy, territories, copies)::mend);
    }

    private void weighTraffic() {
        homes.pieces.forEach(piece -> homes.weigh(piece, Double.POSITIVE_INFINITY));
        for (Piece piece : ground.pieces) {
            double bySize = SURGE_DENSITY * piece.size / ground.unit() * sites.meanWork();
            ground.weigh(piece, Math.max(SURGE_WORK * sites.workUnit(), bySize));
            // A crowd's newest pieces look idle until their leaders have measured them.
            piece.pinned |= state.forecast() == null
                    && piece.isNew()
                    && (piece.state.leader() == 0 || piece.state.load().getUnmeasured());
            reshaping |= piece.isCrowded() && piece.isNew();
        }
    }

    /** Cuts the ranges of one kind and sets their goals. */
    private void arrange(Territories territories, RangeKind kind) {
        // Layouts that follow each other must not add up without end.
        boolean crowded = pieces.size() > 2 * Forecast.mostRanges(sites.staying.size());
        Splits splits = new Splits(sites.staying.size(), homes.pieces, crowded ? null : state.forecast());
        Chain chain = new Chain(sites, territories, kind);
        Dealer dealer = new Dealer(territories, chain, dealing.remove(kind));
        territories.pieces.stream()
                .filter(piece -> splits.coarse(piece).length > 0)
                .forEach(dealer.uncut::add);
        dealer.decide(tiled, state.steady());
        if (dealer.isDealing()) {
            dealing.add(kind);
            reshaping = true;
        }
        dealer.toPlace().forEach(chain::place);
        dealer.toPlace().forEach(new Repair(sites, policy, territories, Policy.COPIES)::mend);
        for (Piece piece : dealer.uncut) {
            if (dealer.mayCut(piece)) {
                split(piece, splits.coarse(piece), chain.isLong() ? Chain.WAYS : Splits.MAX_WAYS);
            }
        }
        if (kind == RangeKind.GROUND) {
            Merges merges = new Merges(sites, ground, policy, orders);
            dealer.toBalance().forEach(merges::note);
            dealer.toBalance().forEach(merges::consider);
            merges.finish();
        }
        balance(territories, kind, dealer.toBalance());
        if (state.forecast() != null) {
            for (Piece piece : dealer.toCutFinely()) {
                if (piece.arrived()) {
                    split(piece, splits.fine(piece), Splits.MAX_WAYS);
                }
            }
        }
    }

    /** Orders the split if the piece can take one now. */
    private void split(Piece piece, long[] cuts, int maxWays) {
        if (cuts.length == 0) {
            return;
        }
        reshaping = true;
        // Replicas are added first: once for the range, rather than once for each of its pieces.
        boolean replicated = piece.now.size() >= piece.goal.size() && piece.now.size() >= policy.minReplicas();
        if (!piece.busy
                && replicated
                && state.steady()
                && piece.now.stream().allMatch(site -> site.stays() || piece.goal.contains(site))) {
            orders.add(piece, Splits.order(piece, cuts, maxWays));
        }
    }

    private void balance(Territories territories, RangeKind kind, List<Piece> toBalance) {
        boolean worthwhile = sites.staying.size() > Policy.COPIES && state.steady();
        if (!worthwhile) {
            return;
        }
        boolean known = memory.ground.fits(territories.pieces);
        Adjacency links = known ? memory.ground : new Adjacency(territories.pieces);
        if (!known) {
            territories.pieces.forEach(piece -> links.connect(piece, memory.ground));
        }
        if (kind == RangeKind.GROUND) {
            groundLinks = links;
            new Crowds(sites, ground, policy, orders).relieve();
        }
        if (!toBalance.isEmpty()) {
            Balancer balancer = new Balancer(sites, territories, links, new Score(sites, territories, kind));
            List<Site> turns = balancer.turns(memory.round, sameServers ? memory.quietRounds : 0);
            // A turn that finds something adds more turns.
            for (int i = 0; i < turns.size(); i++) {
                balancer.takeTurn(turns.get(i));
            }
        }
    }

    private void balanceLeaders(Territories territories) {
        Leaders leaders = new Leaders(sites, territories, orders);
        territories.pieces.forEach(leaders::note);
        leaders.givers().forEach(leaders::relieve);
    }

    private void remember(Piece piece) {
        if (!piece.arrived()) {
            goals.put(
                    piece.span.start(),
                    new Memory.Goal(
                            piece.span, piece.goal.stream().map(site -> site.id).toList()));
        }
    }
}

package dev.meander.placement;

import dev.meander.geo.Span;
import dev.meander.placement.ClusterState.RangeState;
import dev.meander.protocol.Ids;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.Wire;
import dev.meander.wire.Members;
import dev.meander.wire.Order;
import dev.meander.wire.RangeDescriptor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A range during one round of planning. */
final class Piece {
    /** One more than it takes to move every replica. Traffic that asks for more is not steady enough to follow. */
    private static final double RESTLESS_MOVES = 3.5;

    private static final long NEW_MILLIS = 2000;

    final RangeState state;
    final Span span;
    final RangeKind kind;
    /** Where its voters are, once the move in progress is over. */
    final List<Site> now = new ArrayList<>(Policy.COPIES + 1);
    /** Where they should be. */
    final List<Site> goal = new ArrayList<>(Policy.COPIES + 1);
    /** What a move has to copy, as a share of a full range. */
    final double stored;
    /** It has been {@link Policy#WARM} too lately to merge. */
    final boolean warm;
    /** It was warm a moment ago, and is not now. */
    private final boolean inLull;
    /** It has enough traffic to hold a crowd. */
    private final boolean loaded;
    /** The traffic that it is placed by. */
    Traffic traffic = Traffic.NONE;
    /** That traffic in microseconds a second on each replica: what its size explains, and a crowd's beyond that. */
    double calmWork;

    double surgeWork;
    private boolean crowded;
    /** Microseconds of search a second that count for keeping it with its neighbours. */
    double searches;

    /** Its place among the ranges of its kind. */
    int index;
    /** What it counts for when sizes are balanced. */
    double size;

    /** Its goal is not to be changed for the sake of balance. */
    boolean pinned;
    /** It takes no order in this round: it has one, is changing, or has no leader. */
    boolean busy;

    /** Its members or its span are changing, or have been ordered to. A change of its leader does not count. */
    final boolean changing;

    @Nullable
    Site arriving;

    Piece(RangeState state, Sites sites, Policy policy) {
        this.state = state;
        RangeDescriptor range = state.range();
        span = Wire.span(range);
        kind = RangeKind.of(span.start());
        stored = policy.fullness(kind, (double) state.load().getItems(), (double)
                (state.load().getBytes() + state.load().getExtraBytes()));
        warm = state.coldMillis() < policy.mergeMillis();
        inLull = warm && state.coldMillis() < state.ageMillis() && policy.heat(state.load()) <= Policy.WARM;
        double load = Math.max(policy.load(state.lasting(), 1), policy.load(Traffic.of(state.load()), 1));
        loaded = warm || load > Policy.LEAST_CROWD_LOAD;
        pinned = state.recentMoves() > RESTLESS_MOVES;
        Members members = range.getMembers();
        for (int i = 0; i < members.getVotersCount(); i++) {
            now.add(sites.get(Ids.nodeOf(members.getVoters(i))));
        }
        Order pending = state.pending();
        if (range.getJoining() != 0 || range.getLeaving() != 0) {
            expect(sites, Ids.nodeOf(range.getJoining()), Ids.nodeOf(range.getLeaving()));
        } else if (pending != null && pending.hasMove()) {
            expect(sites, pending.getMove().getAdd(), pending.getMove().getRemove());
        }
        changing = isChanging(range) || (pending != null && !pending.hasLead());
        busy = changing || pending != null || state.leader() == 0;
    }

    /**
     * The balancer sees only the work that its size explains, as that proves usual. A loaded range with more holds a crowd,
     * and is left to {@link Crowds}, also through a lull.
     */
    void weigh(double explained) {
        calmWork = Math.min(explained, state.usual().work());
        surgeWork = loaded ? Math.max(0, state.lasting().work() - explained) : 0;
        Traffic calm = state.usual().worth(calmWork);
        searches = calm.readMicros();
        double lately = Math.max(state.usual().work(), Traffic.of(state.load()).work());
        crowded = surgeWork > 0 || (loaded && lately > explained);
        pinned |= crowded || inLull || isBeingMeasured();
        traffic = surgeWork > 0 ? state.lasting() : calm;
    }

    boolean isCrowded() {
        return crowded;
    }

    /** The rates of the pieces of a split take a moment to come apart. */
    boolean isBeingMeasured() {
        return isNew()
                && state.load().getUnmeasured()
                && Traffic.of(state.load()).work() > 0;
    }

    boolean isNew() {
        return state.ageMillis() < NEW_MILLIS;
    }

    /** Whether it is in a surge that began within the last minute or so. */
    boolean isRising() {
        return surgeWork > 0 && state.lasting().work() > 2 * state.usual().work();
    }

    double work() {
        return calmWork + surgeWork;
    }

    private static boolean isChanging(RangeDescriptor range) {
        return range.getMembers().getLearnersCount() > 0
                || range.getMembers().getOldVotersCount() > 0
                || range.getJoining() != 0
                || range.getLeaving() != 0
                || range.hasMerge()
                || range.getFrozenInto() != 0;
    }

    private void expect(Sites sites, long add, long remove) {
        if (remove != 0) {
            now.remove(sites.get(remove));
        }
        if (add != 0 && !now.contains(sites.get(add))) {
            arriving = sites.get(add);
            now.add(arriving);
        }
    }

    boolean arrived() {
        return now.size() == goal.size() && now.containsAll(goal);
    }

    /** Whether a voter is silent, so that the group has none to spare. */
    boolean weakened() {
        for (int i = 0; i < now.size(); i++) {
            if (now.get(i).silent()) {
                return true;
            }
        }
        return false;
    }

    Order.Builder order() {
        return Order.newBuilder()
                .setRange(state.range().getId())
                .setGeneration(state.range().getGeneration());
    }
}

package dev.meander.placement;

import java.util.ArrayList;
import java.util.List;

/**
 * Says, for one kind of range and one round, whether the {@link Chain} is laid and which coarse cuts may be made. A
 * small cluster makes all the cuts and then places the pieces. A large one deals them out as a tree: a piece goes to
 * its place on the chain before it is cut further, so no server holds or sends more than a few.
 */
final class Dealer {
    /** The pieces that have coarse cuts inside. */
    final List<Piece> uncut = new ArrayList<>();

    private final Territories territories;
    private final Chain chain;
    private boolean dealing;
    private boolean laid;

    /** @param dealing as the last round left it */
    Dealer(Territories territories, Chain chain, boolean dealing) {
        this.territories = territories;
        this.chain = chain;
        this.dealing = dealing;
    }

    /** Once {@link #uncut} is filled. A gap among the pieces, or a server yet to join, would shift the whole chain. */
    void decide(boolean tiled, boolean steady) {
        boolean deals = (dealing || !uncut.isEmpty()) && chain.canDeal();
        laid = tiled && chain.hasEnoughServers() && (deals ? steady : uncut.isEmpty() && chain.isNeeded());
        // The pieces of the last cuts need one more round.
        dealing = deals && !(laid && uncut.isEmpty());
    }

    boolean isDealing() {
        return dealing;
    }

    List<Piece> toPlace() {
        return laid ? territories.pieces : List.of();
    }

    boolean mayCut(Piece piece) {
        return !dealing || (laid && piece.arrived());
    }

    /** Ranges that hold data are balanced whether or not they are cut. */
    List<Piece> toBalance() {
        return !dealing && (uncut.isEmpty() || territories.stored() > 1) ? territories.pieces : List.of();
    }

    List<Piece> toCutFinely() {
        return !dealing && uncut.isEmpty() ? territories.pieces : List.of();
    }
}

package dev.meander.client;

import java.util.HashMap;
import java.util.Map;

/**
 * Learns which layers' writes are mostly short moves: those that stay in one ground range. Such a layer's writes try
 * the ground first, and ask their homes to lend the items to it.
 */
final class MovingLayers {
    /**
     * With a share p of short moves, p² of the writes save a commit, p(1-p) pay one more to take an item back, and 1-p²
     * waste a call, which is about a fifth of a commit. That breaks even at 0.62.
     */
    static final double WORTHWHILE_SHARE = 0.65;

    private static final double FADE = 1.0 / 32;
    private static final int MAX_LAYERS = 4096;

    private static final class Share {
        double ofShortMoves;
    }

    private final Map<String, Share> shares = new HashMap<>();
    private final double worthwhile;

    MovingLayers(double worthwhile) {
        this.worthwhile = worthwhile;
    }

    boolean isMoving(Write write) {
        Share share = shares.isEmpty() ? null : shares.get(write.layer());
        return (share == null ? 0 : share.ofShortMoves) >= worthwhile;
    }

    void saved(Write write, boolean shortMove) {
        Share share = shares.isEmpty() ? null : shares.get(write.layer());
        if (share == null && shortMove) {
            if (shares.size() == MAX_LAYERS) {
                shares.clear();
            }
            share = new Share();
            shares.put(write.layer(), share);
        }
        if (share != null) {
            share.ofShortMoves += FADE * ((shortMove ? 1 : 0) - share.ofShortMoves);
        }
    }
}

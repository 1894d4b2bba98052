package dev.meander.server.shape;

import dev.meander.geo.Geo;
import dev.meander.geo.Key;
import dev.meander.protocol.ItemName;
import dev.meander.wire.ShapeStep;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.TreeSet;

/** Names the pieces that an entry or a lookup must have in memory: those of some shapes, and those over some leaves. */
public final class PieceNeed {
    final Set<Long> nameHashes = new LinkedHashSet<>();
    private final TreeSet<Long> leaves = new TreeSet<>();
    private boolean all;

    public void add(ShapeStep step) {
        switch (step.getActionCase()) {
            case PUT -> nameHashes.add(ItemName.of(step.getPut().getName()).hash());
            case LOOK ->
                addLeaf(Geo.cell(step.getLook().getLat(), step.getLook().getLon()));
            case REBUILD -> all |= step.getRebuild();
            case SHOW_ROW, ACTION_NOT_SET -> {}
        }
    }

    public void addLeaf(long leaf) {
        leaves.add(leaf);
    }

    /** Those that a split there would cut. */
    public void addCut(Key key) {
        addLeaf(Piece.leafFrom(key));
    }

    boolean goesByLeaves() {
        return all || !leaves.isEmpty();
    }

    /** If it {@link #goesByLeaves}. */
    long firstLeaf() {
        return all ? 0 : leaves.first();
    }

    long lastLeaf() {
        return all ? Long.MAX_VALUE : leaves.last();
    }

    boolean includes(Extent piece) {
        Long leaf = leaves.ceiling(piece.from());
        return all || (leaf != null && leaf < piece.to()) || nameHashes.contains(piece.nameHash());
    }
}

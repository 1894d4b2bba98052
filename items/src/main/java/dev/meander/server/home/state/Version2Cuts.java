package dev.meander.server.home.state;

import dev.meander.protocol.ItemName;
import dev.meander.server.range.state.RestoreFence;
import dev.meander.wire.Cut;
import dev.meander.wire.Drop;
import dev.meander.wire.DropStep;
import dev.meander.wire.RangeMeta;

/**
 * A home's rules for drops that began at cluster version 2 or 1, in which it chooses a cut of its own and takes writes
 * throughout. See {@code drop.Version2Drops}.
 */
final class Version2Cuts {
    private final LayerCuts cuts;

    /** See {@code RangeMeta.forgotten_drop}. */
    private long forgottenDrop;

    private final long markWhenLost;
    private long forgottenDropWhenLost;

    Version2Cuts(LayerCuts cuts, RangeMeta meta) {
        this.cuts = cuts;
        markWhenLost = meta.getMarkWhenLost();
        forgottenDropWhenLost = meta.getForgottenDropWhenLost();
        forgottenDrop = meta.getForgottenDrop();
    }

    RangeMeta.Builder describe(RangeMeta.Builder meta) {
        return meta.setForgottenDrop(forgottenDrop)
                .setMarkWhenLost(markWhenLost)
                .setForgottenDropWhenLost(forgottenDropWhenLost);
    }

    /**
     * Takes a step that cuts, and returns the home's highest version after it. A cut is cleared under a version above its
     * stamp and above {@code since}, so one that is forgotten is not made again.
     */
    long take(DropStep step, long highestVersion, long forgotten, RestoreFence fence) {
        Drop drop = step.getDrop();
        if (cuts.of(drop, 0) != null) {
            return highestVersion;
        }
        Cut.Builder cut = Cut.newBuilder().setDrop(drop);
        if (step.getBackdated()) {
            cuts.put(cut.setVersion(backdatedVersion(step)).setBackdated(true).build());
            if (step.getEndsRestore()) {
                fence.endUpTo(cut.getVersion());
            }
        } else if (Math.max(drop.getStamp(), step.getSince()) >= forgotten
                || (step.getTracked() && isAbove(drop, forgottenDrop))) {
            cuts.put(cut.setVersion(Math.max(highestVersion + 1, Math.max(step.getClock(), drop.getStamp() + 1)))
                    .setFirst(step.getFirst())
                    .setTracked(step.getFirst() || step.getTracked())
                    .build());
            if (step.getEndsRestore()) {
                fence.end(cut.getVersion());
            }
        }
        return Math.max(highestVersion, cut.getVersion());
    }

    /** Whether the drop is later than those that are forgotten, and than the layer's that are not. */
    private boolean isAbove(Drop drop, long forgottenStamp) {
        return drop.getStamp() > Math.max(forgottenStamp, cuts.upTo(drop.getLayer()));
    }

    /** If the copy that this home was revived from had not cut for the drop, any cut that was lost came after all that it holds. */
    long backdatedVersion(DropStep step) {
        Drop drop = step.getDrop();
        boolean newWhenLost = step.getTracked() && isAbove(drop, forgottenDropWhenLost);
        return Math.max(drop.getStamp(), newWhenLost ? markWhenLost : 0);
    }

    /** A cut of cluster version 1 makes writes stale only once it is cleared. */
    static boolean outdatesAtOnce(Cut cut) {
        return cut.getTracked() || cut.getBackdated();
    }

    /** A dropped item whose row is replaced will not be there to count when its cut is cleared. */
    void countReplaced(ItemName name, HomeRow old, HomeRow row) {
        if (!old.exists() || !cuts.covers(name, old.version()) || (row.exists() && cuts.covers(name, row.version()))) {
            return;
        }
        cuts.underWay().stream()
                .filter(cut -> cut.getDrop().getLayer().equals(name.layer()))
                .filter(cut -> cut.getTracked() && old.version() <= cut.getVersion())
                .findFirst()
                .ifPresent(cut -> cuts.put(
                        cut.toBuilder().setDeleted(cut.getDeleted() + 1).build()));
    }

    /**
     * The home has been revived, and may lack any cut up to this version. And a cut may stand uncleared here, though other
     * homes have long cleared and forgotten theirs.
     */
    void setBack(long version) {
        forgottenDrop = Math.max(forgottenDrop, version);
        cuts.all().stream()
                .filter(Cut::getFirst)
                .forEach(cut -> cuts.put(cut.toBuilder().clearFirst().build()));
    }

    void forgot(Cut cut) {
        forgottenDrop = Math.max(forgottenDrop, cut.getTracked() ? cut.getDrop().getStamp() : 0);
        if (cut.getVersion() <= markWhenLost) {
            // The copy did have it, however long the recovery takes.
            forgottenDropWhenLost =
                    Math.max(forgottenDropWhenLost, cut.getDrop().getStamp());
        }
    }
}

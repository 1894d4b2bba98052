package dev.meander.server.home.state;

import dev.meander.geo.Span;
import dev.meander.protocol.LayerNames;
import dev.meander.server.range.state.RestoreFence;
import dev.meander.wire.PolicyCopy;
import dev.meander.wire.PolicyReply;
import dev.meander.wire.PolicyRequest;
import dev.meander.wire.RangeMeta;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Which layers are protected from drops, of those whose keys one home owns. That home's log also has the step by which a drop
 * begins, so no drop begins after a protection has been acknowledged. A mirror's does, since its source has made it.
 */
public final class LayerPolicies {
    /** They are saved with every checkpoint of the home. */
    public static final int MAX_PROTECTED = 1024;

    private final NavigableSet<String> protectedLayers;
    private long revision;
    public final PolicyCopies copies;

    LayerPolicies(RangeMeta meta) {
        protectedLayers = new TreeSet<>(meta.getProtectedLayersList());
        revision = meta.getPolicyRevision();
        copies = new PolicyCopies(meta);
    }

    public boolean protects(String layer) {
        return protectedLayers.contains(layer);
    }

    public List<String> protectedLayers() {
        return List.copyOf(protectedLayers);
    }

    public long revision() {
        return revision;
    }

    /** A restore or a mirror copies what its source has taken, which may have had more homes. */
    public boolean hasRoomFor(PolicyRequest request) {
        return protectedLayers.size() < MAX_PROTECTED
                || !request.getChange().getProtects()
                || protects(request.getLayer())
                || request.getChange().getRestore() != 0;
    }

    public PolicyReply of(String layer) {
        return PolicyReply.newBuilder()
                .setProtects(protects(layer))
                .setRevision(revision)
                .build();
    }

    /** Gives the layer's policy from then on, or null if a split has taken the layer away. */
    @Nullable
    PolicyReply apply(PolicyRequest request, Span home, RestoreFence fence) {
        String layer = request.getLayer();
        if (!home.contains(LayerNames.homeKey(layer))) {
            return null;
        }
        if (request.getChange().getRevision() == revision
                && fence.whyNotOpen(request.getChange().getRestore()) == null) {
            revision++;
            if (request.getChange().getProtects()) {
                protectedLayers.add(layer);
            } else {
                protectedLayers.remove(layer);
            }
        }
        return of(layer);
    }

    /** For a home that has been revived: takes up the protections that it has missed. */
    void catchUp(List<PolicyCopy> known, Span home) {
        List<PolicyCopy> missed = known.stream()
                .filter(copy -> copy.getRevision() > revision && home.contains(LayerNames.homeKey(copy.getLayer())))
                .toList();
        for (PolicyCopy copy : missed) {
            protectedLayers.add(copy.getLayer());
            revision = Math.max(revision, copy.getRevision());
        }
        copies.addAll(known);
    }

    RangeMeta.Builder describe(RangeMeta.Builder meta) {
        return meta.addAllPolicyCopies(copies.all())
                .addAllProtectedLayers(protectedLayers)
                .setPolicyRevision(revision);
    }

    /** Describes the right part of a split. */
    void splitOff(Span right, RangeMeta.Builder meta) {
        List<String> moved = protectedLayers.stream()
                .filter(layer -> right.contains(LayerNames.homeKey(layer)))
                .toList();
        moved.forEach(protectedLayers::remove);
        meta.clearProtectedLayers().addAllProtectedLayers(moved);
    }
}

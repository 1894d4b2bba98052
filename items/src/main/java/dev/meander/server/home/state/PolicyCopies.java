package dev.meander.server.home.state;

import dev.meander.geo.Span;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.Wire;
import dev.meander.wire.HomePolicies;
import dev.meander.wire.PolicyCopy;
import dev.meander.wire.RangeMeta;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The layers that any home protects, as one home has heard. Only a recovery reads them, for a home that has lost its own. A lift that
 * has been missed or overtaken leaves a layer here, which errs on the safe side.
 */
public final class PolicyCopies {
    /** By layer, the latest revision of its own home at which it was protected. */
    private final NavigableMap<String, Long> revisions = new TreeMap<>();

    public PolicyCopies(RangeMeta meta) {
        addAll(meta.getPolicyCopiesList());
    }

    public void addAll(List<PolicyCopy> copies) {
        copies.forEach(copy -> revisions.merge(copy.getLayer(), copy.getRevision(), Math::max));
    }

    public List<PolicyCopy> all() {
        return revisions.entrySet().stream()
                .map(copy -> PolicyCopy.newBuilder()
                        .setLayer(copy.getKey())
                        .setRevision(copy.getValue())
                        .build())
                .toList();
    }

    public boolean wouldChange(HomePolicies told) {
        Map<String, Long> after = new TreeMap<>(revisions);
        take(told, after);
        return !after.equals(revisions);
    }

    void take(HomePolicies told) {
        take(told, revisions);
    }

    private static void take(HomePolicies told, Map<String, Long> revisions) {
        Span keys = Wire.span(told.getSpan());
        revisions
                .entrySet()
                .removeIf(copy ->
                        copy.getValue() < told.getRevision() && keys.contains(LayerNames.homeKey(copy.getKey())));
        told.getProtectedLayersList().forEach(layer -> revisions.putIfAbsent(layer, told.getRevision()));
    }
}

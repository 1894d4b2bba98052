package dev.meander.server.query;

import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.Tiling;
import dev.meander.protocol.Wire;
import dev.meander.server.ground.GroundState;
import dev.meander.server.range.Replicas;
import dev.meander.server.range.core.Replica;
import dev.meander.server.range.state.RestoreFence;
import dev.meander.server.shape.RangeShapes;
import dev.meander.wire.Failure;
import dev.meander.wire.QueryRequest;
import org.jspecify.annotations.Nullable;

/** A search for the shapes that contain a point. It reads the pieces of one range, and so needs neither notes nor pages. */
final class ShapeLookup {
    private static final int MAX_BYTES = 8 << 20;

    final Key key;

    /** Null unless it is here, and has a lease. */
    final @Nullable Replica replica;

    /** Null if the range cannot be read yet, or ever. */
    final @Nullable ByteString rows;

    /** If there is one, no other replica would do better. */
    final @Nullable Failure failure;

    /** Holds the range, if it can. */
    ShapeLookup(QueryRequest request, Replicas replicas, HeldRanges ranges) {
        Tiling.Probe probe = new Tiling.Probe(request.getLat(), request.getLon());
        key = new Key(probe.leaf, 0);
        Replica owner = replicas.owning(key);
        replica = owner != null && ranges.isLeased(owner) ? owner : null;
        GroundState state = replica == null ? null : ranges.hold(replica);
        RangeShapes shapes = state == null ? null : state.shapesAt(probe.leaf);
        if (replica != null && state != null && shapes == null) {
            ranges.want(replica, Span.of(key));
        }
        RestoreFence fence = ranges.fenceAgainst(request.getLayersList());
        ByteString found = shapes == null
                ? null
                : shapes.containing(request, probe, fence == null ? "" : fence.onlyLayer(), MAX_BYTES);
        if (shapes != null && shapes.isRebuilding()) {
            failure = Wire.failure(Failure.Code.READ_FAILED, RangeShapes.REBUILDING);
        } else if (fence != null && (fence.onlyLayer().isEmpty() || request.getLayersCount() > 0)) {
            failure = fence.noReads();
        } else if (shapes != null && (found == null || found.size() > MAX_BYTES)) {
            failure = Wire.failure(
                    Failure.Code.TOO_LARGE,
                    "the shapes that contain the point take over 8 MiB; leave out their values, or add a condition");
        } else {
            failure = null;
        }
        rows = failure == null ? found : null;
    }
}

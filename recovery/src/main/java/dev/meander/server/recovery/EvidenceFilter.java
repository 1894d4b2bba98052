package dev.meander.server.recovery;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Wire;
import dev.meander.wire.Change;
import dev.meander.wire.RecoveryRequest.Scan;
import java.util.List;
import java.util.Set;

/** Picks the rows that a scan asks for, so that no others leave the server. */
final class EvidenceFilter {
    private final SpanSet homes;
    private final SpanSet ground;
    private final Set<ByteString> names;
    private final long cutsFrom;

    EvidenceFilter(Scan scan) {
        Scan.Only only = scan.getOnly();
        homes = new SpanSet(scan.hasOnly() ? Lists.transform(only.getHomesList(), Wire::span) : List.of(Span.HOMES));
        ground = new SpanSet(Lists.transform(only.getGroundList(), Wire::span));
        names = Set.copyOf(only.getNamesList());
        cutsFrom = only.hasCutsFrom() ? only.getCutsFrom() : Long.MAX_VALUE;
    }

    boolean wantsCut(long version) {
        return version >= cutsFrom;
    }

    /** Whether all that is said of the item is wanted. */
    boolean wantsItem(ByteString name, Key homeKey) {
        return homes.contains(homeKey) || (!names.isEmpty() && names.contains(name));
    }

    /** Whether all that lies at the key, or leads to it, is wanted. */
    boolean wantsGround(Key key) {
        return ground.contains(key);
    }

    boolean wantsGroundOf(ItemName name, Change pending) {
        return (pending.hasOrigin() && wantsGround(name.groundKey(pending.getOrigin())))
                || (pending.getArrive() && wantsGround(name.groundKey(pending.getCell())));
    }

    /** Whether nothing but notes can be wanted of this ground. */
    boolean wantsOnlyNotes(Span range) {
        return homes.isEmpty() && names.isEmpty() && !ground.overlaps(range);
    }
}

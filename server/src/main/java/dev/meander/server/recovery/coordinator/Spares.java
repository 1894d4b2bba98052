package dev.meander.server.recovery.coordinator;

import com.google.protobuf.ByteString;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.ItemName;
import dev.meander.server.base.Protos;
import dev.meander.server.home.HomeRow;
import dev.meander.wire.Change;
import dev.meander.wire.Evidence;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Items that a lagging copy has, and the best copy of their range lacks. One may have moved into a bad block since, and
 * the lagging copy is gone by the time that the comparison with the homes tells which.
 */
final class Spares {
    /** What one takes in memory beyond its encoded size. */
    private static final long ITEM_BYTES = 300;

    private final Map<ByteString, Change> byName = new HashMap<>();
    private final SpanSet badBlocks = new SpanSet();
    private long room;

    Spares(long maxBytes) {
        this.room = maxBytes;
    }

    /** What does not fit is left out, and is then listed as lost if it is. */
    void add(Change item) {
        long bytes = ITEM_BYTES + item.getSerializedSize();
        if (bytes <= room) {
            room -= bytes;
            // It shares its bytes with the whole page that it came in.
            Change own = Protos.parse(Change.parser(), item.toByteString());
            byName.merge(own.getName(), own, (one, other) -> one.getVersion() > other.getVersion() ? one : other);
        }
    }

    boolean isFull() {
        return room <= ITEM_BYTES * 2;
    }

    void addBadBlock(Span keys) {
        badBlocks.add(keys);
    }

    /** Only if its home has the item in a bad block. Any other that the best copy lacks may have been deleted. */
    @Nullable
    Change of(List<Evidence> evidence) {
        ByteString name = evidence.getFirst().getName();
        boolean inBadBlock = evidence.stream()
                .filter(each -> each.getKind() == Evidence.Kind.HOME && each.getCell() != HomeRow.NOWHERE)
                .anyMatch(home -> badBlocks.contains(ItemName.of(name).groundKey(home.getCell())));
        return inBadBlock ? byName.get(name) : null;
    }
}

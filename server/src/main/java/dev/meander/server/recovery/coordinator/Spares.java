package dev.meander.server.recovery.coordinator;

import com.google.protobuf.ByteString;
import dev.meander.wire.Change;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Items that a lagging copy has, and the best copy of their range lacks. One may have moved into a bad block since, and
 * the lagging copy is gone by the time that the comparison with the homes tells which.
 */
final class Spares {
    private final Map<ByteString, Change> byName = new HashMap<>();
    private long room;

    Spares(long maxBytes) {
        this.room = maxBytes;
    }

    /** What does not fit is left out, and is then listed as lost if it is. */
    void add(Change item) {
        if (item.getSerializedSize() <= room) {
            room -= item.getSerializedSize();
            byName.merge(item.getName(), item, (one, other) -> one.getVersion() > other.getVersion() ? one : other);
        }
    }

    @Nullable
    Change of(ByteString name) {
        return byName.get(name);
    }
}

package dev.meander.server.recovery;

import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.protocol.ItemName;
import dev.meander.server.ground.GroundRows;
import dev.meander.server.ground.KeptRows;
import dev.meander.storage.Disk;
import dev.meander.wire.Place;
import dev.meander.wire.RecoveryReply;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds out which of some items had left their keys, by a sound copy of the ground. Those are the items that it lacks,
 * and would refuse as late: it has a later note of them, or its floor has reached their version.
 */
final class GroundDenial implements Disk.RowReader {
    private final Set<Place> held = new HashSet<>();
    private final Map<ByteString, Long> lastNotes = new HashMap<>();

    private GroundDenial() {}

    /** The copy must be of one span, with all the items' keys. */
    static RecoveryReply.Builder of(Rebuild.Result copy, List<Place> items) {
        GroundDenial read = new GroundDenial();
        RowTable.of(copy.rows()).passAll(read);
        RecoveryReply.Builder reply = RecoveryReply.newBuilder();
        for (Place item : items) {
            boolean late = item.getVersion() <= copy.floor()
                    || item.getVersion() < read.lastNotes.getOrDefault(item.getName(), 0L);
            if (late && !read.held.contains(at(item.getName(), item.getCell()))) {
                reply.addGone(item);
            }
        }
        return reply;
    }

    @Override
    public void row(Key key, byte[] name, byte[] value) {
        if (GroundRows.isItem(name)) {
            held.add(at(new ItemName(name).toWire(), key.cell()));
        } else if (!KeptRows.isKept(name)) {
            GroundRows.forEachNote(
                    key, value, (note, _) -> lastNotes.merge(note.getName(), note.getVersion(), Math::max));
        }
    }

    private static Place at(ByteString name, long cell) {
        return Place.newBuilder().setName(name).setCell(cell).build();
    }
}

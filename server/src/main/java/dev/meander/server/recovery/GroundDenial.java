package dev.meander.server.recovery;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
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
import java.util.function.Consumer;

/**
 * Finds out which of some items had left their keys, by a sound copy of the ground. Those are the items that it lacks,
 * and would refuse as late: it has a later note of them, or its floor has reached their version.
 */
final class GroundDenial implements Disk.RowReader {
    private final Set<Place> held = new HashSet<>();
    private final Map<ByteString, Long> lastNotes = new HashMap<>();

    private final Set<ByteString> asked;

    private GroundDenial(List<Place> items) {
        asked = Set.copyOf(Lists.transform(items, Place::getName));
    }

    /** The span must have all the items' keys. */
    static void run(Rebuild copy, Span span, List<Place> items, Consumer<RecoveryReply.Builder> done) {
        GroundDenial read = new GroundDenial(items);
        copy.read(span, read, () -> false, () -> done.accept(read.answer(copy.floor(), items)));
    }

    private RecoveryReply.Builder answer(long floor, List<Place> items) {
        RecoveryReply.Builder reply = RecoveryReply.newBuilder();
        for (Place item : items) {
            boolean late = item.getVersion() <= floor || item.getVersion() < lastNotes.getOrDefault(item.getName(), 0L);
            if (late && !held.contains(at(item.getName(), item.getCell()))) {
                reply.addGone(item);
            }
        }
        return reply;
    }

    @Override
    public void row(Key key, byte[] name, byte[] value) {
        if (GroundRows.isItem(name)) {
            ByteString item = new ItemName(name).toWire();
            if (asked.contains(item)) {
                held.add(at(item, key.cell()));
            }
        } else if (!KeptRows.isKept(name)) {
            GroundRows.forEachNote(
                    key, value, (note, _) -> lastNotes.merge(note.getName(), note.getVersion(), Math::max));
        }
    }

    private static Place at(ByteString name, long cell) {
        return Place.newBuilder().setName(name).setCell(cell).build();
    }
}

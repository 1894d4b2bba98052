package dev.meander.server.recovery;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Wire;
import dev.meander.server.ground.GroundRows;
import dev.meander.server.ground.KeptRows;
import dev.meander.storage.Disk;
import dev.meander.wire.Place;
import dev.meander.wire.RecoveryReply;
import dev.meander.wire.RecoveryRequest;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Picks one page of the {@link KeptRows} that are asked for from a range's stored rows. May run on the disk's thread. */
final class RecallPage implements Disk.RowReader {
    private final Map<ByteBuffer, ItemName> wanted;
    private final RecoveryReply.Builder page = RecoveryReply.newBuilder();
    private Key last;
    private Key end;
    private int room;
    private boolean full;

    RecallPage(RecoveryRequest request, Span range, int pageBytes) {
        wanted = byRowName(request.getRecall().getNotesList());
        last = range.start();
        end = range.end();
        room = pageBytes;
    }

    /** The notes' items, by the names of their kept rows. */
    static Map<ByteBuffer, ItemName> byRowName(List<Place> notes) {
        Map<ByteBuffer, ItemName> items = new HashMap<>();
        for (Place note : notes) {
            ItemName name = ItemName.of(note.getName());
            items.put(ByteBuffer.wrap(KeptRows.rowName(name, note.getVersion())), name);
        }
        return items;
    }

    RecoveryReply.Builder page() {
        return page.setNext(Wire.of(end));
    }

    @Override
    public boolean isFull() {
        return full;
    }

    @Override
    public void row(Key key, byte[] rowName, byte[] value) {
        ItemName name = KeptRows.isKept(rowName) && key.isBefore(end) ? wanted.get(ByteBuffer.wrap(rowName)) : null;
        if (name == null) {
            return;
        }
        if (room <= 0 && !key.equals(last)) {
            end = key;
            full = true;
        } else {
            page.addFound(GroundRows.arrival(key.cell(), name, value));
            room -= rowName.length + value.length;
            last = key;
        }
    }
}

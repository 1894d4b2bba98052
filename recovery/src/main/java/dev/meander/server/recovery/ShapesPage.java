package dev.meander.server.recovery;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Outlines;
import dev.meander.protocol.Wire;
import dev.meander.server.ground.GroundRows;
import dev.meander.storage.Disk;
import dev.meander.wire.RecoveryReply;

/** Picks one page of the shapes' own rows from a range's stored rows. May run on the disk's thread. */
final class ShapesPage implements Disk.RowReader {
    private final RecoveryReply.Builder page = RecoveryReply.newBuilder();
    private Key last;
    private Key end;
    private int room;
    private boolean full;

    ShapesPage(Span keys, int pageBytes) {
        last = keys.start();
        end = keys.end();
        room = pageBytes;
    }

    RecoveryReply.Builder page() {
        return page.setNext(Wire.of(end));
    }

    @Override
    public boolean isFull() {
        return full;
    }

    @Override
    public void row(Key key, byte[] name, byte[] value) {
        if (key.isBefore(last) || !key.isBefore(end) || !GroundRows.isItem(name) || Outlines.length(value) == 0) {
            return;
        }
        if (room <= 0 && !key.equals(last)) {
            end = key;
            full = true;
        } else {
            page.addFound(GroundRows.arrival(key.cell(), new ItemName(name), value));
            room -= name.length + value.length;
            last = key;
        }
    }
}

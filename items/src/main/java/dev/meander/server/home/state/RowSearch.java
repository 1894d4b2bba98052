package dev.meander.server.home.state;

import dev.meander.geo.Cells;
import dev.meander.geo.Key;
import dev.meander.protocol.ItemName;
import dev.meander.storage.Disk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One read through a stretch of a home's stored rows, for those of some kind. The stretch ends where it has had enough. */
final class RowSearch implements Disk.RowReader {
    /** Some milliseconds' work. */
    private static final int MAX_READ = 64_000;

    private record Found(ItemName name, HomeRow row) {}

    private final Predicate<HomeRow> wanted;
    private final int most;
    private final List<Found> found = new ArrayList<>();
    private int read;
    private long lastCell;
    private @Nullable Key next;

    /** {@code wanted} runs on a thread of the disk. */
    RowSearch(Predicate<HomeRow> wanted, int most) {
        this.wanted = wanted;
        this.most = most;
    }

    @Override
    public void row(Key key, byte[] name, byte[] value) {
        if (KeySegment.isSegment(name)) {
            return;
        }
        if ((found.size() >= most || ++read > MAX_READ) && key.cell() != lastCell) {
            // A listing shows this, and the row may be of any layer.
            next = Cells.coarseBetween(new Key(lastCell, 0), key);
            return;
        }
        lastCell = key.cell();
        HomeRow row = HomeRow.decode(ByteBuffer.wrap(value));
        if (!CutRows.isCut(name) && wanted.test(row)) {
            found.add(new Found(new ItemName(name), row));
        }
    }

    @Override
    public boolean isFull() {
        return next != null;
    }

    /** Gives the home what it has found, and returns where the stretch has ended, if before {@code end}. */
    Key finish(HomeState home, Key end) {
        found.forEach(each -> home.offer(each.name, each.row));
        return next == null ? end : next;
    }
}

package dev.meander.server.range.history;

import dev.meander.server.config.Setting;
import dev.meander.server.config.Settings;
import dev.meander.storage.Disk;
import java.util.List;

/**
 * How much of one server's history its <em>named readers</em>, such as an archive, still need. Each tells the control range the time
 * up to which it has all records, and servers hear those times with the replies to their reports. A record after any of them is
 * <em>held</em>: it neither ages nor is thinned out.
 *
 * <p>Holds only ever keep records longer, so no answer rests on them. They give way when the history passes its share of the disk.
 * The oldest records then go as usual, a reader that needed them gets {@code CURSOR_EXPIRED}, and its time holds nothing more here.
 */
final class Holds {
    /** So the history takes at most a quarter of the room that it shares with the free space. */
    private static final int FREE_BYTES_PER_BYTE = 3;

    final long maxBytes;

    private final Disk disk;
    private List<Long> times;

    Holds(Settings settings, Disk disk, List<Long> saved) {
        this.maxBytes = settings.get(Setting.HISTORY_HELD_MB) << 20;
        this.disk = disk;
        this.times = saved;
    }

    List<Long> times() {
        return times;
    }

    /** Returns whether that is news. */
    boolean learn(List<Long> heard) {
        boolean changed = !heard.equals(times);
        times = List.copyOf(heard);
        return changed;
    }

    /** The time after which records are held, in a history of this size that is whole from that time on. */
    long after(long bytes, long wholeFrom) {
        if (times.isEmpty()
                || bytes > maxBytes
                || bytes > disk.freeBytes() / FREE_BYTES_PER_BYTE
                || !disk.hasRoomToSpare()) {
            return Long.MAX_VALUE;
        }
        return times.stream()
                .filter(time -> time >= wholeFrom)
                .min(Long::compare)
                .orElse(Long.MAX_VALUE);
    }
}

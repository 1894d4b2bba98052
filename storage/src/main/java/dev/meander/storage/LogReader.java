package dev.meander.storage;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the log after a checkpoint, and decides where it ends. A group is written only after the one before it is
 * synced, and only into segments that exist, with a sector to spare. So the first sector that is not current is:
 *
 * <ul>
 *   <li>old, with no later group beyond it: the end. Its group, if one was begun, was never synced;
 *   <li>invalid, with no later group beyond it: a doubtful end. Either a loss of power tore a group that was never
 *       synced, or a synced one has decayed. Only peers can tell which;
 *   <li>either, with a later group beyond it: a synced write that the disk has lost.
 * </ul>
 */
final class LogReader {
    interface Input {
        /** Null where there is no segment. Valid until the next call. */
        @Nullable
        ByteBuffer sector(long position) throws IOException;
    }

    /**
     * @param markedCheckpoint the highest checkpoint that the log knows to have been durable
     * @param lastGroup where the last whole group starts
     * @param end where it ends
     * @param tornEnd where the remains of an unfinished group end
     * @param doubtful whether that group may have been synced
     */
    record Contents(
            List<byte[]> batches, long markedCheckpoint, long lastGroup, long end, long tornEnd, boolean doubtful) {}

    private final Input input;
    private final List<byte[]> batches = new ArrayList<>();
    private final byte[] payload = new byte[Sector.PAYLOAD_BYTES];
    private long markedCheckpoint;
    private long lastGroup;
    private long end;
    private boolean doubtful;

    private LogReader(Input input, long start) {
        this.input = input;
        this.lastGroup = start;
        this.end = start;
    }

    static Contents read(Input input, long start) throws IOException {
        LogReader reader = new LogReader(input, start);
        reader.readGroups();
        return reader.contents(reader.tornEnd());
    }

    /** The groups up to the first that is not whole, whatever is wrong with that one. */
    static Contents salvage(Input input, long start) throws IOException {
        LogReader reader = new LogReader(input, start);
        try {
            reader.readGroups();
            return reader.contents(reader.tornEnd());
        } catch (DamagedDiskException | NoSuchFileException e) {
            reader.doubtful = true;
            return reader.contents(reader.end);
        }
    }

    private Contents contents(long tornEnd) {
        return new Contents(batches, markedCheckpoint, lastGroup, end, tornEnd, doubtful);
    }

    private void readGroups() throws IOException {
        for (ByteBuffer group = group(end); group != null; group = group(end)) {
            lastGroup = end;
            end += Sector.count(group.limit());
            decode(group, lastGroup);
        }
    }

    /** Null if it was never finished. Grows by the sectors read, never by the length that it claims. */
    private @Nullable ByteBuffer group(long start) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        int length = 4;
        for (long position = start; bytes.size() < length; position++) {
            ByteBuffer sector = input.sector(position);
            if (sector == null) {
                throw new NoSuchFileException("the log's segment for sector " + position);
            }
            Sector.State state = Sector.state(sector, position);
            if (state != Sector.State.CURRENT) {
                doubtful = state == Sector.State.DAMAGED;
                return null;
            }
            if (Sector.groupStart(sector) != start) {
                throw damaged(position, "it belongs to another group");
            }
            if (position == start) {
                length += sector.getInt(Sector.HEADER_BYTES);
                if (length < 4) {
                    throw damaged(position, "its group's length is impossible");
                }
            }
            sector.get(Sector.HEADER_BYTES, payload);
            bytes.writeBytes(payload);
        }
        return ByteBuffer.wrap(bytes.toByteArray(), 4, length - 4);
    }

    private void decode(ByteBuffer entries, long position) {
        while (entries.hasRemaining()) {
            int length = entries.remaining() < 4 ? Integer.MIN_VALUE : entries.getInt();
            if (length == GroupWriter.FILLER) {
                return;
            } else if (length == GroupWriter.MARK && entries.remaining() >= 8) {
                markedCheckpoint = Math.max(markedCheckpoint, entries.getLong());
            } else if (length >= 0 && length <= entries.remaining()) {
                byte[] batch = new byte[length];
                entries.get(batch);
                batches.add(batch);
            } else {
                throw damaged(position, "an entry overruns its group");
            }
        }
    }

    /** Unused sectors that have rotted are cut with the torn ones, before the log's end reaches them. */
    private long tornEnd() throws IOException {
        long tornEnd = end;
        for (long position = end; ; position++) {
            ByteBuffer sector = input.sector(position);
            if (sector == null) {
                return tornEnd;
            }
            Sector.State state = Sector.state(sector, position);
            if (state == Sector.State.CURRENT && Sector.groupStart(sector) != end) {
                throw damaged(end, "a synced write is lost, for the log goes on at sector " + position);
            }
            if (state != Sector.State.OLD) {
                tornEnd = position + 1;
            }
        }
    }

    private static DamagedDiskException damaged(long position, String cause) {
        return new DamagedDiskException("the log is damaged at sector " + position + ": " + cause);
    }
}

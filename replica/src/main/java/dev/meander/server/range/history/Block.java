package dev.meander.server.range.history;

import static java.util.Objects.requireNonNull;

import dev.meander.protocol.HistoryRecord;
import dev.meander.storage.Changes;
import dev.meander.storage.HistoryEdit;
import dev.meander.wire.HistoryBlock;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Records that lie together in the history file, and what a reader needs to know to skip them. */
public final class Block {
    private static final int FIRST_BYTES = 1024;

    final long serial;
    final long offset;
    private int length;
    private int savedLength;
    private int checksum;
    private long minTime = Long.MAX_VALUE;
    private long maxTime;
    private long minVersion = Long.MAX_VALUE;
    private long layers;
    private byte @Nullable [] bytes;

    /** By the number of a layer's bit. */
    final int[] layerBytes = new int[Long.SIZE];

    /** 0.5.0 saved no {@link #layerBytes}, so each of its layers counts as the whole block until it is measured. */
    boolean unmeasured;

    /** It holds what was left of thinned blocks, and has their age. */
    boolean remnant;

    /** When it was last saved, by the log's clock, and the {@link Changes#number} of that. */
    long savedMillis;

    long savedIn;

    Block(long serial, long offset) {
        this.serial = serial;
        this.offset = offset;
        this.bytes = new byte[FIRST_BYTES];
    }

    Block(HistoryBlock saved) {
        this.serial = saved.getSerial();
        this.offset = saved.getOffset();
        this.length = saved.getLength();
        this.savedLength = length;
        this.checksum = saved.getChecksum();
        this.minTime = saved.getMinTime();
        this.maxTime = saved.getMaxTime();
        this.minVersion = saved.getMinVersion();
        this.layers = saved.getLayers();
        this.savedMillis = saved.getSavedMs();
        this.remnant = saved.getRemnant();
        Iterator<Integer> sizes = saved.getLayerBytesList().iterator();
        bitsOf(layers).forEach(bit -> layerBytes[bit] = sizes.hasNext() ? sizes.next() : length);
        this.unmeasured = saved.getLayerBytesCount() == 0 && Long.bitCount(layers) > 1;
    }

    void measure(byte[] read) {
        Arrays.fill(layerBytes, 0);
        HistoryRecord.listOf(read).forEach(this::count);
    }

    private void count(HistoryRecord record) {
        layerBytes[Long.numberOfTrailingZeros(record.layerBits())] += record.length();
    }

    static IntStream bitsOf(long layers) {
        return BitSet.valueOf(new long[] {layers}).stream();
    }

    long layers() {
        return layers;
    }

    public int length() {
        return length;
    }

    long end() {
        return offset + length;
    }

    public long minTime() {
        return minTime;
    }

    public long maxTime() {
        return maxTime;
    }

    /** Whether it may have a record of one of these layers, up to that version. */
    public boolean mayHold(long layerBits, long maxVersion) {
        return (layers & layerBits) != 0 && minVersion <= maxVersion;
    }

    /** Null if they are only on the disk. The first {@link #length} never change. */
    public byte @Nullable [] bytes() {
        return bytes;
    }

    void add(HistoryRecord record, int fullBytes) {
        byte[] room = requireNonNull(bytes);
        int end = length + record.length();
        if (end > room.length) {
            room = Arrays.copyOf(room, Math.max(end, Math.min(fullBytes, 16 * room.length)));
            bytes = room;
        }
        record.copyTo(room, length);
        length = end;
        minTime = Math.min(minTime, record.time());
        maxTime = Math.max(maxTime, record.time());
        minVersion = Math.min(minVersion, record.isOfItem() ? record.version() : 0);
        layers |= record.layerBits();
        count(record);
    }

    boolean isSaved() {
        return savedLength == length;
    }

    /** Appends its new records to the file, and gives what the manifest must say of it. */
    HistoryBlock save(Changes changes, long nowMillis) {
        byte[] all = requireNonNull(bytes);
        changes.editHistory(
                new HistoryEdit.Append(offset + savedLength, ByteBuffer.wrap(all, savedLength, length - savedLength)));
        savedLength = length;
        savedMillis = remnant ? savedMillis : nowMillis;
        savedIn = changes.number();
        checksum = checksumOf(all);
        return HistoryBlock.newBuilder()
                .setSerial(serial)
                .setOffset(offset)
                .setLength(length)
                .setChecksum(checksum)
                .setMinTime(minTime)
                .setMaxTime(maxTime)
                .setMinVersion(minVersion)
                .setLayers(layers)
                .setSavedMs(savedMillis)
                .addAllLayerBytes(
                        bitsOf(layers).mapToObj(bit -> layerBytes[bit]).toList())
                .setRemnant(remnant)
                .build();
    }

    boolean isIntact(byte[] read) {
        return checksumOf(read) == checksum;
    }

    void evict() {
        bytes = null;
    }

    private int checksumOf(byte[] all) {
        CRC32C crc = new CRC32C();
        crc.update(all, 0, length);
        return (int) crc.getValue();
    }
}

package dev.meander.server.ground;

import dev.meander.protocol.ItemName;
import dev.meander.wire.Loan;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The row by which a ground range orders the writes of an item that its home has lent to it. It stays at the key where
 * it was made, while the item moves about the range.
 *
 * <p>A view of one array: the length of the stored name (2 bytes), that name, and the stored value. The stored name is
 * the item's after a byte that no item's starts with. The value is the fields below, big-endian, and then the receipts.
 */
public final class Anchor {
    private static final byte MARK = -1;
    private static final int NAME = 2;
    private static final int KEY_CELL = 0;
    private static final int SINCE = 8;
    private static final int CELL = 16;
    private static final int VERSION = 24;
    private static final int SEALED = 32;
    private static final int RECEIPTS = 33;
    // Within a receipt, which starts with the client.
    private static final int STAMP = 8;
    private static final int RECEIPT_VERSION = 16;
    private static final int CONFLICT = 24;
    private static final int RECEIPT_BYTES = 25;

    private ByteBuffer bytes;
    private final int value;

    Anchor(byte[] array) {
        bytes = ByteBuffer.wrap(array);
        value = NAME + bytes.getChar(0);
    }

    /** For an item that has just arrived in this cell, at this version. */
    static Anchor of(ItemName name, long cell, long since) {
        return new Anchor(ByteBuffer.allocate(NAME + 1 + name.bytes().length + RECEIPTS)
                .putChar((char) (1 + name.bytes().length))
                .put(MARK)
                .put(name.bytes())
                .putLong(cell)
                .putLong(since)
                .putLong(cell)
                .putLong(since)
                .array());
    }

    public static boolean isAnchor(byte[] rowName) {
        return rowName[0] == MARK;
    }

    public static Anchor stored(byte[] rowName, byte[] value) {
        return new Anchor(ByteBuffer.allocate(NAME + rowName.length + value.length)
                .putChar((char) rowName.length)
                .put(rowName)
                .put(value)
                .array());
    }

    byte[] array() {
        return bytes.array();
    }

    int valueAt() {
        return value;
    }

    byte[] rowName() {
        return Arrays.copyOfRange(array(), NAME, value);
    }

    public ItemName name() {
        return new ItemName(Arrays.copyOfRange(array(), NAME + 1, value));
    }

    boolean isNamed(ItemName name) {
        return Arrays.equals(array(), NAME + 1, value, name.bytes(), 0, name.bytes().length);
    }

    /** That of its own key, which the home knows. */
    public long keyCell() {
        return bytes.getLong(value + KEY_CELL);
    }

    /** The version of the change that lent the item. */
    public long since() {
        return bytes.getLong(value + SINCE);
    }

    /** Where the item is. */
    public long cell() {
        return bytes.getLong(value + CELL);
    }

    public long version() {
        return bytes.getLong(value + VERSION);
    }

    /** The home has asked for the item back, so the anchor takes no more writes. */
    public boolean isSealed() {
        return bytes.get(value + SEALED) != 0;
    }

    void seal() {
        bytes.put(value + SEALED, (byte) 1);
    }

    void move(long cell, long version) {
        bytes.putLong(value + CELL, cell).putLong(value + VERSION, version);
    }

    /** The address of this client's receipt, or -1. A receipt expires when the floor reaches its version. */
    int receiptOf(long client, long floor) {
        for (int at = value + RECEIPTS; at < bytes.capacity(); at += RECEIPT_BYTES) {
            if (bytes.getLong(at) == client && versionOf(at) > floor) {
                return at;
            }
        }
        return -1;
    }

    long stampOf(int receipt) {
        return bytes.getLong(receipt + STAMP);
    }

    long versionOf(int receipt) {
        return bytes.getLong(receipt + RECEIPT_VERSION);
    }

    boolean isConflict(int receipt) {
        return bytes.get(receipt + CONFLICT) != 0;
    }

    int liveReceipts(long floor) {
        int live = 0;
        for (int at = value + RECEIPTS; at < bytes.capacity(); at += RECEIPT_BYTES) {
            live += versionOf(at) > floor ? 1 : 0;
        }
        return live;
    }

    /** Takes the place of the client's last receipt, or else of one that has expired. May change {@link #array}. */
    void addReceipt(long client, long stamp, long version, boolean conflict, long floor) {
        int at = receiptOf(client, floor);
        if (at < 0) {
            at = value + RECEIPTS;
            while (at < bytes.capacity() && versionOf(at) > floor) {
                at += RECEIPT_BYTES;
            }
        }
        if (at == bytes.capacity()) {
            bytes = ByteBuffer.wrap(Arrays.copyOf(array(), at + RECEIPT_BYTES));
        }
        bytes.putLong(at, client)
                .putLong(at + STAMP, stamp)
                .putLong(at + RECEIPT_VERSION, version)
                .put(at + CONFLICT, (byte) (conflict ? 1 : 0));
    }

    /** What the home takes back. */
    Loan toWire(long floor) {
        Loan.Builder loan =
                Loan.newBuilder().setCell(cell()).setVersion(version()).setFloor(floor);
        for (int at = value + RECEIPTS; at < bytes.capacity(); at += RECEIPT_BYTES) {
            if (versionOf(at) > floor) {
                loan.addReceipts(Loan.Receipt.newBuilder()
                        .setClient(bytes.getLong(at))
                        .setStamp(stampOf(at))
                        .setVersion(versionOf(at))
                        .setConflict(isConflict(at)));
            }
        }
        return loan.build();
    }
}

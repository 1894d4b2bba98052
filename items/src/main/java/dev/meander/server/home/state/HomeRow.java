package dev.meander.server.home.state;

import com.google.protobuf.ByteString;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a home knows of one name: the item's cell, version and deadline (0 if it never expires), and a receipt for each client that has written it lately.
 * Stored as those numbers in that order, big-endian. A deadline is stored only if there is one, after a byte that no receipt starts with.
 */
public record HomeRow(long cell, long version, long deadline, List<Receipt> receipts) {
    /** The cell of an item that does not exist. Its row stays only while it has receipts. */
    public static final long NOWHERE = -1;

    public static final HomeRow ABSENT = new HomeRow(NOWHERE, 0, List.of());

    private static final int FIXED_BYTES = 16;
    private static final int RECEIPT_BYTES = 25;
    private static final int STAMP_AT = 9;
    private static final int EXISTED = 1;
    private static final int CONFLICT = 2;
    private static final int WITH_FIELDS = 4;
    private static final byte DEADLINE = 0x40;
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    /** A client's last write of this name and how it went. It expires when its home has forgotten its version and its stamp.
     *
     * @param fields those that an add has left, which its retry must be told too. If any, they are stored last, after their length.
     */
    public record Receipt(long client, long stamp, long version, boolean existed, boolean conflict, ByteString fields) {
        public Receipt(long client, long stamp, long version, boolean existed, boolean conflict) {
            this(client, stamp, version, existed, conflict, ByteString.EMPTY);
        }

        /** The version at which one expires. */
        static long lapse(long stamp, long version) {
            return stamp < version ? version : Math.min(stamp, Long.MAX_VALUE - 1) + 1;
        }

        /** Whether it lasts longer than its version. */
        boolean isAhead() {
            return stamp >= version;
        }

        /** As it is stored. */
        int bytes() {
            return bytesWith(fields);
        }

        static int bytesWith(ByteString fields) {
            return RECEIPT_BYTES + (fields.isEmpty() ? 0 : Short.BYTES + fields.size());
        }

        boolean outlasts(long forgotten) {
            return lapse(stamp, version) > forgotten;
        }
    }

    public HomeRow(long cell, long version, List<Receipt> receipts) {
        this(cell, version, 0, receipts);
    }

    public static HomeRow decode(ByteBuffer bytes) {
        long cell = bytes.getLong();
        long version = bytes.getLong();
        long deadline = 0;
        if (bytes.hasRemaining() && bytes.get(bytes.position()) == DEADLINE) {
            bytes.get();
            deadline = bytes.getLong();
        }
        List<Receipt> receipts = bytes.hasRemaining() ? new ArrayList<>(bytes.remaining() / RECEIPT_BYTES) : List.of();
        while (bytes.hasRemaining()) {
            int flags = bytes.get();
            receipts.add(new Receipt(
                    bytes.getLong(),
                    bytes.getLong(),
                    bytes.getLong(),
                    (flags & EXISTED) != 0,
                    (flags & CONFLICT) != 0,
                    (flags & WITH_FIELDS) == 0 ? ByteString.EMPTY : ByteString.copyFrom(bytes, bytes.getShort())));
        }
        return new HomeRow(cell, version, deadline, receipts);
    }

    /** Whether a stored row is of an item that exists, with no deadline and no receipt past this version. */
    static boolean isPlain(byte[] bytes, int from, int to, long expired) {
        for (int at = from + FIXED_BYTES; at < to; at += RECEIPT_BYTES) {
            if (bytes[at] == DEADLINE
                    || (bytes[at] & WITH_FIELDS) != 0
                    || Receipt.lapse(longAt(bytes, at + STAMP_AT), longAt(bytes, at + STAMP_AT + Long.BYTES))
                            > expired) {
                return false;
            }
        }
        return cell(bytes, from) != NOWHERE;
    }

    /** Of the stored row that starts there. */
    static long cell(byte[] bytes, int at) {
        return longAt(bytes, at);
    }

    static long version(byte[] bytes, int at) {
        return longAt(bytes, at + Long.BYTES);
    }

    private static long longAt(byte[] bytes, int at) {
        return (long) LONG.get(bytes, at);
    }

    public byte[] encode() {
        int size = FIXED_BYTES + (deadline == 0 ? 0 : 1 + Long.BYTES);
        for (int i = 0; i < receipts.size(); i++) {
            Receipt receipt = receipts.get(i);
            size += receipt.bytes();
        }
        ByteBuffer bytes = ByteBuffer.allocate(size).putLong(cell).putLong(version);
        if (deadline != 0) {
            bytes.put(DEADLINE).putLong(deadline);
        }
        for (int i = 0; i < receipts.size(); i++) {
            Receipt receipt = receipts.get(i);
            bytes.put((byte) ((receipt.existed ? EXISTED : 0)
                            | (receipt.conflict ? CONFLICT : 0)
                            | (receipt.fields.isEmpty() ? 0 : WITH_FIELDS)))
                    .putLong(receipt.client)
                    .putLong(receipt.stamp)
                    .putLong(receipt.version);
            if (!receipt.fields.isEmpty()) {
                receipt.fields.copyTo(bytes.putShort((short) receipt.fields.size()));
            }
        }
        return bytes.array();
    }

    HomeRow with(List<Receipt> others) {
        return new HomeRow(cell, version, deadline, others);
    }

    /**
     * Without the receipts up to this version. The row of a deleted item keeps them, so that the sweep comes to delete it from
     * the disk.
     */
    HomeRow asLoaded(long expired) {
        return exists() && !receipts.isEmpty() ? with(liveReceipts(expired, null)) : this;
    }

    /** That of its last change, be it only to a receipt. */
    long newestVersion() {
        long newest = version;
        for (int i = 0; i < receipts.size(); i++) {
            Receipt receipt = receipts.get(i);
            newest = Math.max(newest, receipt.version);
        }
        return newest;
    }

    /** Whether nothing in it matters to a home that has forgotten the versions up to this one. */
    boolean isForgottenBy(long forgotten) {
        return !exists()
                && version <= forgotten
                && (receipts.isEmpty() || liveReceipts(forgotten, null).isEmpty());
    }

    public boolean exists() {
        return cell != NOWHERE;
    }

    @Nullable
    Receipt receiptOf(long client, long forgotten) {
        for (int i = 0; i < receipts.size(); i++) {
            Receipt receipt = receipts.get(i);
            if (receipt.client == client && receipt.outlasts(forgotten)) {
                return receipt;
            }
        }
        return null;
    }

    /** How many of the other clients' receipts last longer than their versions. */
    long receiptsAhead(long forgotten, long client) {
        return receipts.stream()
                .filter(receipt -> receipt.client != client && receipt.isAhead() && receipt.outlasts(forgotten))
                .count();
    }

    /** The receipts that have not expired, with {@code newest}, if given, in place of its client's last. */
    List<Receipt> liveReceipts(long forgotten, @Nullable Receipt newest) {
        List<Receipt> live = new ArrayList<>(receipts.size() + 1);
        for (int i = 0; i < receipts.size(); i++) {
            Receipt receipt = receipts.get(i);
            if (receipt.outlasts(forgotten) && (newest == null || receipt.client != newest.client)) {
                live.add(receipt);
            }
        }
        if (newest != null) {
            live.add(newest);
        }
        return live;
    }
}

package dev.meander.server.query;

import com.google.protobuf.ByteString;
import dev.meander.geo.Cells;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Filter;
import dev.meander.protocol.IndexEntries;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.RowPage;
import dev.meander.protocol.Rows;
import dev.meander.protocol.Wire;
import dev.meander.server.ground.GroundRows;
import dev.meander.storage.Disk;
import dev.meander.wire.ScanReply;
import dev.meander.wire.ScanRequest;
import java.util.Arrays;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * Turns stored rows into the reply to a scan, on a thread of the disk. The caller may have no right to other layers than those
 * that it names. So a page ends at a row of its own, or at the roundest key among megabytes of the others'.
 */
final class ScanPage implements Disk.RowReader {
    private static final int MAX_BYTES = 4 << 20;

    /** However few of the rows are wanted, a page reads no more than so many times its size. */
    private static final int MAX_READ_PAGES = 8;

    private final Span span;
    private final byte[] after;
    private final Span homes;
    private final Set<String> layers;
    private final Filter where;
    private final RowPage page;
    private final BooleanSupplier answered;
    private long unreadBytes;
    private long rowsLeft;

    /** Of other layers' rows. It varies, or a caller could find one by moving the start until the page ends elsewhere. */
    private final long mostOtherBytes;

    private long otherBytes;

    /** The last key in the first half of those. */
    private Key halfway;

    private Key lastKey;
    private byte[] lastName;

    /** The span starts where the request's does. Once that has been answered, nobody wants the page and its read ends. */
    ScanPage(ScanRequest request, Span span, RandomGenerator random, BooleanSupplier answered) {
        this.answered = answered;
        int bytes = Math.clamp(Integer.toUnsignedLong(request.getPageBytes()), 1, MAX_BYTES);
        this.span = span;
        this.after = request.getAfter().toByteArray();
        this.homes = Wire.span(request.getHomes());
        this.layers = Set.copyOf(request.getLayersList());
        this.where = Filter.of(request.getWhere());
        this.page = new RowPage(bytes);
        this.unreadBytes = (long) MAX_READ_PAGES * bytes;
        this.rowsLeft = request.getLimit() == 0 ? Long.MAX_VALUE : Integer.toUnsignedLong(request.getLimit());
        long least = Math.max(unreadBytes, 2L * ShownBounds.CROWD_BYTES);
        this.mostOtherBytes = layers.isEmpty() ? least : least + random.nextInt(ShownBounds.CROWD_BYTES);
        this.halfway = span.start();
        this.lastKey = span.start();
        this.lastName = after;
    }

    @Override
    public void row(Key key, byte[] name, byte[] value) {
        if (!GroundRows.isItem(name) || (key.equals(span.start()) && Arrays.compareUnsigned(name, after) <= 0)) {
            return;
        }
        if (IndexEntries.isEntry(name) || (!layers.isEmpty() && !layers.contains(new ItemName(name).layer()))) {
            pass(key, name.length + value.length);
            return;
        }
        lastKey = key;
        lastName = name;
        unreadBytes -= name.length + value.length;
        if (homes.contains(Key.home(key.hash())) && where.matches(value, Rows.attributesAt(value), value.length)) {
            page.add(name, value);
            rowsLeft--;
        }
    }

    private void pass(Key key, int bytes) {
        otherBytes += bytes;
        if (otherBytes <= mostOtherBytes / 2) {
            halfway = key;
        } else if (otherBytes >= mostOtherBytes && halfway.isBefore(key)) {
            unreadBytes = 0;
            if (!halfway.isBefore(lastKey)) {
                lastKey = Cells.coarseBetween(halfway, key);
                lastName = new byte[0];
            }
        }
    }

    @Override
    public boolean isFull() {
        return page.isFull() || unreadBytes <= 0 || rowsLeft == 0 || answered.getAsBoolean();
    }

    ScanReply.Builder reply() {
        ScanReply.Builder reply = ScanReply.newBuilder().setRows(page.toWire());
        return isFull()
                ? reply.setNext(Wire.of(lastKey)).setAfter(ByteString.copyFrom(lastName))
                : reply.setNext(Wire.of(span.end()));
    }
}

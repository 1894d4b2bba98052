package dev.meander.server.query;

import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Filter;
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

/** Turns stored rows into the reply to a scan, on a thread of the disk. */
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
    private long unreadBytes;
    private long rowsLeft;
    private Key lastKey;
    private byte[] lastName;

    /** The span starts where the request's does. */
    ScanPage(ScanRequest request, Span span) {
        int bytes = Math.clamp(Integer.toUnsignedLong(request.getPageBytes()), 1, MAX_BYTES);
        this.span = span;
        this.after = request.getAfter().toByteArray();
        this.homes = Wire.span(request.getHomes());
        this.layers = Set.copyOf(request.getLayersList());
        this.where = Filter.of(request.getWhere());
        this.page = new RowPage(bytes);
        this.unreadBytes = (long) MAX_READ_PAGES * bytes;
        this.rowsLeft = request.getLimit() == 0 ? Long.MAX_VALUE : Integer.toUnsignedLong(request.getLimit());
        this.lastKey = span.start();
        this.lastName = after;
    }

    @Override
    public void row(Key key, byte[] name, byte[] value) {
        if (!GroundRows.isItem(name) || (key.equals(span.start()) && Arrays.compareUnsigned(name, after) <= 0)) {
            return;
        }
        lastKey = key;
        lastName = name;
        unreadBytes -= name.length + value.length;
        if (homes.contains(Key.home(key.hash()))
                && (layers.isEmpty() || layers.contains(new ItemName(name).layer()))
                && where.matches(value, Rows.attributesAt(value), value.length)) {
            page.add(name, value);
            rowsLeft--;
        }
    }

    @Override
    public boolean isFull() {
        return page.isFull() || unreadBytes <= 0 || rowsLeft == 0;
    }

    ScanReply.Builder reply() {
        ScanReply.Builder reply = ScanReply.newBuilder().setRows(page.toWire());
        return isFull()
                ? reply.setNext(Wire.of(lastKey)).setAfter(ByteString.copyFrom(lastName))
                : reply.setNext(Wire.of(span.end()));
    }
}

package dev.meander.server.home;

import dev.meander.server.home.HomeRow.Receipt;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * The receipts of one page, each with the address of its row. Few rows have any, so they lie apart, where a row keeps
 * its size and a sweep reads nothing else. A row's receipts keep their order.
 */
final class PageReceipts {
    /** Fills a place that its row no longer needs. It counts as expired. */
    private static final Receipt BLANK = new Receipt(0, 0, 0, false, false);

    private static final int FIELDS = 3;
    private static final int EXISTED = 1;
    private static final int CONFLICT = 2;
    private static final int LEAST_CAPACITY = 8;

    private int[] rows;
    private byte[] flags;
    /** Client, stamp and version. */
    private long[] fields;

    private int count;
    /** No receipt has a lower version. */
    private long oldest = Long.MAX_VALUE;

    PageReceipts(int capacity) {
        rows = new int[capacity];
        flags = new byte[capacity];
        fields = new long[FIELDS * capacity];
    }

    int count() {
        return count;
    }

    int memoryBytes() {
        return rows.length * (Integer.BYTES + 1 + FIELDS * Long.BYTES);
    }

    int row(int place) {
        return rows[place];
    }

    List<Receipt> of(int row) {
        int place = find(row, 0);
        if (place == count) {
            return List.of();
        }
        List<Receipt> found = new ArrayList<>(2);
        for (; place < count; place = find(row, place + 1)) {
            if (version(place) != BLANK.version()) {
                found.add(get(place));
            }
        }
        return found;
    }

    boolean has(int row) {
        return find(row, 0) < count;
    }

    void replace(int row, List<Receipt> receipts) {
        int used = 0;
        for (int place = find(row, 0); place < count; place = find(row, place + 1)) {
            set(place, used < receipts.size() ? receipts.get(used++) : BLANK);
        }
        while (used < receipts.size()) {
            add(row, receipts.get(used++));
        }
    }

    /** Has the next sweep report this row. */
    void remind(int row) {
        add(row, BLANK);
    }

    void add(int row, Receipt receipt) {
        if (count == rows.length) {
            resize(Math.max(LEAST_CAPACITY, count + count / 2));
        }
        rows[count] = row;
        set(count++, receipt);
    }

    Receipt get(int place) {
        return new Receipt(
                fields[FIELDS * place],
                fields[FIELDS * place + 1],
                version(place),
                (flags[place] & EXISTED) != 0,
                (flags[place] & CONFLICT) != 0);
    }

    /** Drops the receipts up to this version, and then reports the row of each. */
    void expire(long forgotten, IntConsumer lost) {
        if (oldest > forgotten) {
            return;
        }
        int before = count;
        count = 0;
        oldest = Long.MAX_VALUE;
        for (int place = 0; place < before; place++) {
            if (version(place) > forgotten) {
                oldest = Math.min(oldest, version(place));
                // A swap, so that the rows of the expired gather behind the others.
                int row = rows[place];
                rows[place] = rows[count];
                rows[count] = row;
                flags[count] = flags[place];
                System.arraycopy(fields, FIELDS * place, fields, FIELDS * count++, FIELDS);
            }
        }
        for (int place = count; place < before; place++) {
            lost.accept(rows[place]);
        }
        if (count <= rows.length / 4) {
            resize(2 * count);
        }
    }

    private int find(int row, int from) {
        int place = from;
        while (place < count && rows[place] != row) {
            place++;
        }
        return place;
    }

    private long version(int place) {
        return fields[FIELDS * place + 2];
    }

    private void set(int place, Receipt receipt) {
        flags[place] = (byte) ((receipt.existed() ? EXISTED : 0) | (receipt.conflict() ? CONFLICT : 0));
        fields[FIELDS * place] = receipt.client();
        fields[FIELDS * place + 1] = receipt.stamp();
        fields[FIELDS * place + 2] = receipt.version();
        oldest = Math.min(oldest, receipt.version());
    }

    private void resize(int capacity) {
        rows = Arrays.copyOf(rows, capacity);
        flags = Arrays.copyOf(flags, capacity);
        fields = Arrays.copyOf(fields, FIELDS * capacity);
    }
}

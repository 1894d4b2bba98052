package dev.meander.server.home.state;

import com.google.protobuf.ByteString;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.PackedItems;
import dev.meander.wire.Change;
import dev.meander.wire.Failure;
import dev.meander.wire.InsertReceipt;
import dev.meander.wire.InsertRequest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What became of a logged bulk insert.
 *
 * @param pending a packed change for each stretch of items that the home has taken, for the ground to follow
 */
public record Insertion(@Nullable Failure failure, InsertReceipt receipt, List<Change> pending) {

    interface Taker {
        /** Stores the row, unless the item is to be skipped. */
        boolean take(ItemName name, HomeRow row);
    }

    static Insertion failed(Failure failure) {
        return new Insertion(failure, InsertReceipt.getDefaultInstance(), List.of());
    }

    /** Offers each item that is not busy. Those that are taken get the versions from this one on. */
    static Insertion of(InsertRequest request, long version, HomeTable table, Taker taker) {
        List<ItemName> names = PackedItems.names(request.getItems());
        BitSet skipped = BitSet.valueOf(request.getBusy().toByteArray());
        List<Change> pending = new ArrayList<>(1);
        PackedItems item = new PackedItems(request.getItems());
        int taken = 0;
        int inStretch = 0;
        RowPrefetch prefetch = new RowPrefetch(names.size());
        int stretchStart = 0;
        for (int i = 0; i <= names.size(); i++) {
            if (i % RowPrefetch.CAPACITY == 0) {
                names.subList(i, Math.min(names.size(), i + RowPrefetch.CAPACITY))
                        .forEach(name -> prefetch.add(table, name.hash()));
                prefetch.run();
            }
            if (item.next()
                    && !skipped.get(i)
                    && taker.take(names.get(i), new HomeRow(item.cell(), version + taken, List.of()))) {
                taken++;
                stretchStart = inStretch++ == 0 ? item.start() : stretchStart;
                continue;
            }
            skipped.set(i, i < names.size());
            if (inStretch > 0) {
                ByteString stretch = request.getItems().substring(stretchStart, item.start());
                pending.add(PackedItems.change(stretch, inStretch, version + taken - inStretch));
                inStretch = 0;
            }
        }
        InsertReceipt.Builder receipt = InsertReceipt.newBuilder()
                .setId(request.getId())
                .setSkipped(ByteString.copyFrom(skipped.toByteArray()))
                .setCount(taken)
                .setVersion(version);
        return new Insertion(null, receipt.build(), pending);
    }
}

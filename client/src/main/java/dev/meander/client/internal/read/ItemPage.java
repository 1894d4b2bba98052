package dev.meander.client.internal.read;

import com.google.common.base.Suppliers;
import com.google.common.collect.ForwardingList;
import dev.meander.client.Item;
import java.util.ArrayList;
import java.util.List;
import java.util.RandomAccess;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** A page that is decoded when it is first read. While it waits it stays small: a field takes 30 times its bytes in an item. */
final class ItemPage extends ForwardingList<Item> implements RandomAccess {
    private final Supplier<List<Item>> items;

    /** @param rows each may be called on any thread */
    ItemPage(List<Supplier<Item>> rows) {
        items = Suppliers.memoize(
                () -> rows.stream().map(Supplier::get).collect(Collectors.toCollection(ArrayList::new)));
    }

    @Override
    protected List<Item> delegate() {
        return items.get();
    }
}

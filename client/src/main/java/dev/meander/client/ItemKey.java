package dev.meander.client;

import dev.meander.client.internal.call.Checks;
import dev.meander.protocol.ItemName;
import org.jspecify.annotations.Nullable;

/** The layer and id of one item. */
public final class ItemKey {
    final ItemName name;

    private ItemKey(ItemName name) {
        this.name = name;
    }

    /** Throws {@link MeanderException} on bad input. */
    public static ItemKey of(String layer, String id) {
        return new ItemKey(Checks.name(layer, id));
    }

    public String layer() {
        return name.layer();
    }

    public String id() {
        return name.id();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ItemKey key && name.equals(key.name);
    }

    @Override
    public int hashCode() {
        return name.hashCode();
    }

    @Override
    public String toString() {
        return name.toString();
    }
}

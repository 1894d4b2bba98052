package dev.meander.sim.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.meander.client.Item;
import dev.meander.protocol.ItemName;
import java.util.Comparator;

/** Identifies an item. */
public record Name(String layer, String id) {
    static final Comparator<Name> ORDER = Comparator.comparing(Name::layer).thenComparing(Name::id);

    public static Name of(Item item) {
        return new Name(item.layer(), item.id());
    }

    public ItemName stored() {
        return ItemName.of(layer.getBytes(UTF_8), id.getBytes(UTF_8));
    }

    @Override
    public String toString() {
        return layer + "/" + id;
    }
}

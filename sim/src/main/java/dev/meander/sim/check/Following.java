package dev.meander.sim.check;

import dev.meander.client.Item;
import dev.meander.client.ItemChange;
import dev.meander.protocol.NameSlices;
import dev.meander.sim.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What one consumer has been given along its chain of cursors. */
public final class Following {
    /**
     * What the feed is of.
     *
     * @param layers none means all
     * @param area null for all ground
     */
    public record Terms(List<String> layers, @Nullable Area area, int slice, int slices, boolean snapshot) {
        public boolean wants(Name name) {
            return (layers.isEmpty() || layers.contains(name.layer())) && NameSlices.of(name.stored(), slices) == slice;
        }
    }

    public final Terms terms;
    public final List<ItemChange> changes = new ArrayList<>();

    /** When its first call ended. */
    final long opened;

    /** It is owed every write that was acknowledged before this. */
    long caughtUp;

    Following(Terms terms, long opened) {
        this.terms = terms;
        this.opened = opened;
    }

    public void caughtUpTo(long time) {
        caughtUp = time;
    }

    /** The items that its changes leave. */
    public Map<Name, Item> replay() {
        Map<Name, Item> items = new HashMap<>();
        for (ItemChange change : changes) {
            if (change.op() == ItemChange.Op.DROP) {
                items.keySet().removeIf(name -> name.layer().equals(change.layer()));
            } else {
                items.compute(new Name(change.layer(), change.id()), (_, _) -> change.item());
            }
        }
        return items;
    }

    @Override
    public String toString() {
        return "the feed of " + terms + " from " + World.format(opened);
    }
}

package dev.meander.check.load;

import com.google.common.collect.Lists;
import dev.meander.check.history.Event.Role;
import dev.meander.check.history.Place;
import dev.meander.check.history.Query;
import dev.meander.check.history.Query.Kind;
import dev.meander.check.load.Clients.Seen;
import dev.meander.check.load.Door.Row;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Calls with a purpose, beside the load. They have the client's full timeout. */
public final class Probes {
    private static final int GETTERS = 32;

    private final Clients clients;
    private final World world;
    private final AtomicInteger written = new AtomicInteger();

    public Probes(Clients clients, World world) {
        this.clients = clients;
        this.world = world;
    }

    /** Whether a search of the meter around this place is answered. */
    public boolean search(Place place) {
        return clients.read(Query.search(Kind.CIRCLE, place, 1, world.layers()), Role.PROBE)
                .read()
                .call()
                .ok();
    }

    /** Whether a new item is saved at this place. */
    public boolean put(Place place) {
        return clients.write(clients.change(world.item("probe", written.getAndIncrement()), place), Role.PROBE)
                .call()
                .ok();
    }

    /** Saves a new item at this place, gets it, and deletes it. */
    public void visit(Place place) {
        String item = world.item("probe", written.getAndIncrement());
        clients.write(clients.change(item, place), Role.PROBE);
        clients.read(Query.get(item), Role.PROBE);
        clients.write(clients.change(item, null), Role.PROBE);
    }

    /** Exports, searches the whole globe and gets every item. False if a read failed or a write was still landing. */
    public boolean readEverything() {
        Seen exported = clients.read(Query.everything(Kind.EXPORT, world.layers()), Role.FINAL);
        Seen found = clients.read(Query.everything(Kind.STREAM, world.layers()), Role.FINAL);
        if (!exported.read().call().ok()
                || !found.read().call().ok()
                || !Arrays.equals(sorted(exported), sorted(found))) {
            return false;
        }
        List<String> items = exported.rows().stream().map(Row::item).toList();
        Tasks.atOnce(
                Lists.partition(items, items.size() / GETTERS + 1),
                some -> some.forEach(item -> clients.read(Query.get(item), Role.FINAL)));
        return true;
    }

    private static int[] sorted(Seen seen) {
        return Arrays.stream(seen.read().copies()).sorted().toArray();
    }
}

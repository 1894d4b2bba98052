package dev.meander.check.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import dev.meander.check.history.Change;
import dev.meander.check.history.Event.Role;
import dev.meander.check.history.Place;
import dev.meander.check.history.Query;
import dev.meander.check.history.Query.Kind;
import dev.meander.check.history.Values;
import dev.meander.check.load.Clients.Seen;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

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
        return clients.read(around(place), Role.PROBE).ok();
    }

    public boolean searchOverHttp(Place place) {
        return clients.readOverHttp(around(place)).ok();
    }

    /** What such a search fails with; empty if it is answered. */
    public String failure(Place place) {
        return clients.read(around(place), Role.PROBE).read().call().message();
    }

    private Query around(Place place) {
        return Query.search(Kind.CIRCLE, place, 1, world.layers());
    }

    /** Whether this place takes a write and answers a search, in the end. */
    public boolean isServed(Place place) {
        return Tasks.eventually(() -> search(place) && put(place));
    }

    /** Saves a new item at this place, and gives its value, by which it can be found in a file. */
    public byte[] mark(Place place) {
        Change change = clients.change(world.item("probe", written.getAndIncrement()), place)
                .padded(40);
        clients.write(change, Role.PROBE);
        return Values.expand(change.value()).getBytes(UTF_8);
    }

    public Hoard hoard(RandomGenerator random) {
        return new Hoard(clients, world.layer("hoard" + written.getAndIncrement()), random);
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
        Seen exported = clients.read(Query.everything(Kind.EXPORT, world.lasting()), Role.FINAL);
        Seen found = clients.read(Query.everything(Kind.STREAM, world.lasting()), Role.FINAL);
        if (!exported.ok() || !found.ok() || !Arrays.equals(sorted(exported), sorted(found))) {
            return false;
        }
        List<String> items =
                exported.rows().stream().map(row -> row.copy().item()).toList();
        Tasks.atOnce(
                Lists.partition(items, items.size() / GETTERS + 1),
                some -> some.forEach(item -> clients.read(Query.get(item), Role.FINAL)));
        return true;
    }

    private static int[] sorted(Seen seen) {
        return Arrays.stream(seen.read().copies()).sorted().toArray();
    }
}

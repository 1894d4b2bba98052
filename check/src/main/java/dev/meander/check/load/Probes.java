package dev.meander.check.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import dev.meander.check.history.Change;
import dev.meander.check.history.Event.Copy;
import dev.meander.check.history.Event.Count;
import dev.meander.check.history.Event.Role;
import dev.meander.check.history.Place;
import dev.meander.check.history.Query;
import dev.meander.check.history.Query.Kind;
import dev.meander.check.history.Values;
import dev.meander.check.load.Clients.Seen;
import dev.meander.check.load.Door.Row;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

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

    /** Exports and searches the whole globe, which reads the ground, and then asks the homes: it counts each layer, and gets every item that was ever written. False if a read failed or they disagree, as while a write is still landing. */
    public boolean readEverything() {
        Seen exported = clients.read(Query.everything(Kind.EXPORT, world.lasting()), Role.FINAL);
        Seen found = clients.read(Query.everything(Kind.STREAM, world.lasting()), Role.FINAL);
        if (!exported.ok() || !found.ok() || !Arrays.equals(sorted(exported), sorted(found))) {
            return false;
        }
        Map<String, Copy> items = new HashMap<>();
        exported.rows().forEach(row -> items.put(row.copy().item(), row.copy()));
        List<String> names = clients.written(world.lasting());
        AtomicBoolean agreed = new AtomicBoolean(world.lasting().stream().allMatch(layer -> countAgrees(layer, items)));
        Tasks.atOnce(Lists.partition(names, names.size() / GETTERS + 1), some -> {
            if (!some.stream().allMatch(item -> agreed.get() && getAgrees(item, items))) {
                agreed.set(false);
            }
        });
        return agreed.get();
    }

    private boolean countAgrees(String layer, Map<String, Copy> items) {
        Count count = clients.count(Query.everything(Kind.EXPORT, List.of(layer)), Role.FINAL);
        return count.call().ok()
                && count.items()
                        == items.keySet().stream()
                                .filter(item -> Query.layerOf(item).equals(layer))
                                .count();
    }

    private boolean getAgrees(String item, Map<String, Copy> items) {
        Seen seen = clients.read(Query.get(item), Role.FINAL);
        return seen.ok()
                && seen.rows().stream()
                        .map(Row::copy)
                        .toList()
                        .equals(Stream.ofNullable(items.get(item)).toList());
    }

    private static int[] sorted(Seen seen) {
        return Arrays.stream(seen.read().copies()).sorted().toArray();
    }
}

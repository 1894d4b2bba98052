package dev.meander.sim;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import dev.meander.client.Search;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.world.Violation;
import dev.meander.sim.world.World;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.HdrHistogram.Histogram;

/**
 * Searches and short moves from many clients, which come at random and do not wait for earlier calls. A search must find
 * the item that it is aimed at. Each call counts in the second in which it was made.
 */
final class OpenLoad {
    private static final double WRITE_SHARE = 0.2;
    private static final double RADIUS_METERS = 20;

    /** About a metre. */
    private static final double STEP_DEGREES = 1e-5;

    private static final byte[] VALUE = new byte[100];

    /** What has become of the calls of one kind. */
    static final class Tally {
        final Histogram goodMillis = new Histogram(2);
        long failed;

        long good() {
            return goodMillis.getTotalCount();
        }

        void add(Tally other) {
            goodMillis.add(other.goodMillis);
            failed += other.failed;
        }
    }

    /** The errors' messages are without their numbers. */
    record Second(Tally searches, Tally writes, Multiset<String> errors) {
        Second() {
            this(new Tally(), new Tally(), TreeMultiset.create());
        }

        static Second sum(List<Second> seconds) {
            Second sum = new Second();
            for (Second second : seconds) {
                sum.searches.add(second.searches);
                sum.writes.add(second.writes);
                sum.errors.addAll(second.errors);
            }
            return sum;
        }

        long good() {
            return searches.good() + writes.good();
        }

        long failed() {
            return searches.failed + writes.failed;
        }
    }

    private final World world;
    private final List<SimClient> clients;
    private final List<Edit> items;
    private final int namesPerItem;
    private int running;

    /** The writes move {@code namesPerItem} other items about each of the {@code items}, so that few meet one another. */
    OpenLoad(World world, List<SimClient> clients, List<Edit> items, int namesPerItem) {
        this.world = world;
        this.clients = clients;
        this.items = items;
        this.namesPerItem = namesPerItem;
    }

    /** Schedules the calls of the next second. The result fills as they end. */
    Second offer(int calls) {
        Second second = new Second();
        for (int i = 0; i < calls; i++) {
            SimClient client = world.pick(clients);
            Edit item = world.pick(items);
            long due = world.now() + world.random().nextLong(SECONDS);
            boolean writes = world.chance(WRITE_SHARE);
            client.loop.at(due, () -> {
                if (writes) {
                    count(move(client, item), due, second.writes, second);
                } else {
                    count(search(client, item), due, second.searches, second);
                }
            });
        }
        return second;
    }

    /** Calls that have been made and have not ended. */
    int running() {
        return running;
    }

    private CompletableFuture<?> move(SimClient client, Edit item) {
        Point place = requireNonNull(item.place());
        double step = Math.copySign(world.random().nextDouble(STEP_DEGREES), -place.lat());
        String id = item.name().id() + "." + world.random().nextInt(namesPerItem);
        return client.client.put("movers", id, place.lat() + step, place.lon(), VALUE);
    }

    private CompletableFuture<?> search(SimClient client, Edit item) {
        Point place = requireNonNull(item.place());
        Name name = item.name();
        return client.client
                .search(Search.circle(place.lat(), place.lon(), RADIUS_METERS).layers(List.of(name.layer())))
                .thenAccept(answer -> {
                    if (answer.hits().stream().noneMatch(hit -> hit.item().id().equals(name.id()))) {
                        world.after(0, () -> {
                            throw new Violation("missing item", name.toString());
                        });
                    }
                });
    }

    private void count(CompletableFuture<?> call, long due, Tally tally, Second second) {
        running++;
        var _ = call.whenComplete((_, error) -> {
            running--;
            if (error == null) {
                tally.goodMillis.recordValue((world.now() - due) / MILLIS);
            } else {
                tally.failed++;
                second.errors.add(String.valueOf(error.getMessage()).replaceAll("\\d+", "N"));
            }
        });
    }
}

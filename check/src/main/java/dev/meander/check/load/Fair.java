package dev.meander.check.load;

import dev.meander.check.history.Change;
import dev.meander.check.history.Change.Extras;
import dev.meander.check.history.Query;
import dev.meander.check.history.Query.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** A layer is filled, listed and dropped, again and again. Its stalls have new ids each time, and try to get away from the drop. Its regulars keep theirs, and are put before, beside and after it. */
final class Fair {
    private static final int STALLS = 100;
    private static final int REGULARS = 30;

    private final Clients clients;
    private final World world;
    private int round;
    private int layers;

    Fair(Clients clients, World world) {
        this.clients = clients;
        this.world = world;
    }

    void hold(RandomGenerator random) {
        round++;
        String layer = layer(layers);
        look(layer(random.nextInt(layers + 1)), random);
        List<Long> seeds = random.longs(STALLS).boxed().toList();
        List<Runnable> opening = regulars(layer, REGULARS, random);
        seeds.forEach(seed -> opening.add(() -> put(layer + "/" + seed, new SplittableRandom(seed))));
        Tasks.atOnce(opening, Runnable::run);
        look(layer, random);

        List<Runnable> closing = regulars(layer, REGULARS / 2, random);
        seeds.forEach(seed -> closing.add(() -> flee(layer + "/" + seed, new SplittableRandom(~seed))));
        closing.add(() -> drop(layer, random));
        Tasks.atOnce(closing, Runnable::run);
        Tasks.atOnce(regulars(layer, REGULARS / 6, random), Runnable::run);
        look(layer, random);
    }

    private String layer(int number) {
        return world.layer("fair" + number);
    }

    private List<Runnable> regulars(String layer, int count, RandomGenerator random) {
        List<Runnable> puts = new ArrayList<>();
        for (int number : random.ints(count, 0, REGULARS).toArray()) {
            RandomGenerator own = new SplittableRandom(random.nextLong());
            puts.add(() -> {
                Tasks.sleep(own, 0, 100);
                put(layer + "/regular" + number, own);
            });
        }
        return puts;
    }

    private void put(String item, RandomGenerator random) {
        clients.write(clients.change(item, World.inAnyTown(random)), random);
    }

    /** A drop that fails may happen at any later time, which would excuse too much, so its layer is not filled again. */
    private void drop(String layer, RandomGenerator random) {
        if (!clients.drop(layer, random)) {
            layers++;
            var _ = Tasks.eventually(() -> clients.drop(layer, random));
        }
    }

    private void flee(String item, RandomGenerator random) {
        for (int moves = 0; moves < 3; moves++) {
            Change move = Change.of(item, World.inAnyTown(random), "").with(Extras.patch(Map.of()));
            if (!clients.write(move, random).call().ok()) {
                return;
            }
        }
    }

    private void look(String layer, RandomGenerator random) {
        clients.read(Query.everything(Kind.CIRCLE, List.of(layer)), random);
        clients.read(Query.everything(Kind.EXPORT, List.of(layer)), random);
        random.ints(5, 0, REGULARS).forEach(number -> clients.read(Query.get(layer + "/regular" + number), random));
        clients.list(List.of(layer, world.layers().get(round % 2)), random);
    }
}

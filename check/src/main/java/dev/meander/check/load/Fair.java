package dev.meander.check.load;

import dev.meander.check.history.Change;
import dev.meander.check.history.Change.Extras;
import dev.meander.check.history.Query;
import dev.meander.check.history.Query.Kind;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** One new layer after another is filled, listed, and dropped while its items try to get away. */
final class Fair {
    private static final int STALLS = 100;

    private final Clients clients;
    private final World world;
    private int round;

    Fair(Clients clients, World world) {
        this.clients = clients;
        this.world = world;
    }

    void hold(RandomGenerator random) {
        String layer = world.layer("fair" + round++);
        List<Long> seeds = random.longs(STALLS).boxed().toList();
        Tasks.atOnce(seeds, seed -> {
            RandomGenerator own = new SplittableRandom(seed);
            clients.write(clients.change(layer + "/" + seed, World.inAnyTown(own)), own);
        });
        look(layer, random);
        Tasks.atOnce(IntStream.rangeClosed(0, STALLS).boxed().toList(), stall -> {
            if (stall == STALLS) {
                var _ = Tasks.eventually(() -> clients.drop(layer, random));
            } else {
                flee(layer + "/" + seeds.get(stall), new SplittableRandom(~seeds.get(stall)));
            }
        });
        look(layer, random);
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
        clients.list(List.of(layer, world.layers().get(round % 2)), random);
    }
}

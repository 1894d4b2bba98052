package dev.meander.check.load;

import dev.meander.check.history.Change;
import dev.meander.check.history.Change.Extras;
import dev.meander.check.history.Event.Role;
import dev.meander.check.history.Where;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Bikes that move between towns and change their riders, and lookups of them. One index stays, and the other comes and goes. */
final class Rentals {
    private static final int PARKED = 60;
    private static final int RIDDEN = 12;
    private static final int RIDERS = 4;
    private static final int LOOKERS = 6;
    private static final int MAX_DOUBTS = 20;

    private final Clients clients;
    private final String layer;

    /** A write in doubt may happen at any later time, so its bike goes on under another id. */
    private final int[] doubts = new int[RIDDEN];

    private final int[] riders = new int[RIDDEN];
    private boolean ridersIndexed;
    private boolean teamsIndexed;

    Rentals(Clients clients, World world) {
        this.clients = clients;
        this.layer = world.layer("rentals");
    }

    void start(Crew crew, double rate) {
        Tasks.atOnce(IntStream.range(0, PARKED).boxed().toList(), i -> {
            Change put = clients.change(layer + "/p" + i, World.TOWNS.get(i % World.TOWNS.size()));
            clients.write(put.with(fieldsOf(i % RIDERS)), Role.LOAD);
        });
        crew.hire(RIDDEN, 0.5 * rate, this::ride);
        crew.hire(LOOKERS, 0.3 * rate, (_, random) -> lookUp(random.nextInt(RIDERS), random));
        crew.repeat(0.3, _ -> {
            ridersIndexed = ridersIndexed || clients.index(layer, "rider", true);
            teamsIndexed ^= clients.index(layer, "team", !teamsIndexed);
        });
    }

    /** Two in three keep their rider, and one in twenty goes. */
    private void ride(int bike, RandomGenerator random) {
        int roll = random.nextInt(20);
        riders[bike] = roll < 7 ? random.nextInt(RIDERS) : riders[bike];
        Change change =
                clients.change(layer + "/b" + bike + "." + doubts[bike], roll == 0 ? null : World.inAnyTown(random));
        boolean unknown = clients.write(roll == 0 ? change : change.with(fieldsOf(riders[bike])), random)
                .call()
                .unknown();
        doubts[bike] += unknown && doubts[bike] < MAX_DOUBTS ? 1 : 0;
        if (roll < 7) {
            // The instant after an acknowledgement is when an entry is most likely to be missing.
            lookUp(riders[bike], random);
        }
    }

    private void lookUp(int rider, RandomGenerator random) {
        String field = random.nextBoolean() ? "rider" : "team";
        clients.lookUp(layer, new Where(field, "=", "r" + rider), random);
    }

    private static Extras fieldsOf(int rider) {
        return Extras.put(Map.of("rider", "r" + rider, "team", "r" + rider));
    }
}

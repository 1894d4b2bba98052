package dev.meander.check.load;

import dev.meander.check.history.Change;
import dev.meander.check.history.Change.Condition;
import dev.meander.check.history.Change.Extras;
import dev.meander.check.history.Event;
import dev.meander.check.history.Event.Call;
import dev.meander.check.history.Place;
import dev.meander.check.history.Where;
import java.util.Map;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Items that are patched: scooters, which three writers share, and check-ins, which expire. */
final class Fleet {
    private static final int SCOOTERS = 12;
    private static final int WRITERS_PER_SCOOTER = 3;
    private static final int DESKS = 8;
    private static final int CHECK_INS_PER_DESK = 20;
    private static final int SLOTS = SCOOTERS + DESKS * CHECK_INS_PER_DESK;

    private final Clients clients;
    private final World world;

    /** A slot goes on with a new item after a write in doubt, since each such write multiplies the judge's work. */
    private final AtomicIntegerArray generations = new AtomicIntegerArray(SLOTS);

    Fleet(Clients clients, World world) {
        this.clients = clients;
        this.world = world;
    }

    void start(Crew crew, double rate) {
        crew.hire(SCOOTERS * WRITERS_PER_SCOOTER, 0.8 * rate, (writer, random) -> scoot(writer % SCOOTERS, random));
        crew.hire(DESKS, 0.2 * rate, (desk, random) -> {
            int slot = SCOOTERS + desk * CHECK_INS_PER_DESK + random.nextInt(CHECK_INS_PER_DESK);
            var _ = write(slot, item -> checkIn(item, slot, random), random);
        });
    }

    private void scoot(int slot, RandomGenerator random) {
        Call call = write(slot, item -> patch(item, somewhere(slot, random), random), random);
        if (call.outcome().equals(Event.NOT_FOUND)) {
            var _ = write(
                    slot,
                    item -> clients.change(item, somewhere(slot, random))
                            .with(Extras.put(Map.of("state", "free", "battery", 100.0)))
                            .when(Condition.ABSENT, 0),
                    random);
        }
    }

    private Change patch(String item, Place place, RandomGenerator random) {
        Change moves = Change.of(item, place, "");
        Change stays = Change.of(item, null, "");
        return switch (random.nextInt(20)) {
            case 0, 1, 2 ->
                stays.with(Extras.patch(Map.of("state", "rented", "rider", "r" + random.nextInt()))
                        .onlyIf(new Where("state", "=", "free")));
            case 3, 4, 5 ->
                moves.with(Extras.patch(Map.of("state", "free"), "rider").onlyIf(new Where("state", "!=", "free")));
            case 6, 7, 8, 9 -> moves.with(Extras.patch(Map.of("battery", Tags.value("battery", random))));
            case 10, 11 -> clients.change(item, null).with(Extras.patch(Map.of()));
            case 12 -> stays.with(Extras.NONE.onlyIf(new Where("battery", "<", 0.0)));
            default -> moves.with(Extras.patch(Map.of()));
        };
    }

    private Change checkIn(String item, int slot, RandomGenerator random) {
        // Some last so long that a backup must have them, though less than a wrong clock is off.
        double ttl = slot % 10 == 0 ? 1800 : random.nextDouble(0.2, 6);
        Change put = clients.change(item, somewhere(slot, random));
        return switch (random.nextInt(10)) {
            case 0 -> put;
            case 1, 2, 3 -> put.emptied().with(Extras.patch(Map.of()));
            case 4, 5 -> Change.of(item, null, "").with(Extras.patch(Map.of()).lasting(ttl));
            default -> put.with(Extras.put(Tags.fields(random)).lasting(ttl));
        };
    }

    /** Two thirds keep to one town. */
    private static Place somewhere(int slot, RandomGenerator random) {
        return slot % 3 == 0 ? World.inAnyTown(random) : World.inTown(slot / 2, random);
    }

    private Call write(int slot, Function<String, Change> change, RandomGenerator random) {
        int generation = generations.get(slot);
        Call call = clients.write(change.apply(world.item("fleet", generation * SLOTS + slot)), random)
                .call();
        if (call.unknown()) {
            generations.compareAndSet(slot, generation, generation + 1);
        }
        return call;
    }
}

package dev.meander.bench.traffic;

import com.google.common.collect.AbstractIterator;
import dev.meander.bench.traffic.Operation.Change;
import dev.meander.bench.traffic.Operation.Query;
import dev.meander.bench.world.Layers;
import dev.meander.bench.world.Shard;
import dev.meander.bench.world.World;
import dev.meander.client.Write;
import dev.meander.geo.Position;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Draws one client's operations, as a Poisson stream. What it draws never depends on what the cluster answers. */
final class Generator extends AbstractIterator<Operation> {
    private static final int HOT_RUN = 2000;

    private final Generated plan;
    private final World world;
    private final Mix mix;
    private final Stadium stadium;
    private final Position stadiumCentre;
    // Its part of this shard's new items, and its part of the whole cluster's bikes and rate.
    private final Shard local;
    private final Shard global;
    private final SplittableRandom random;
    private final int bikes;
    // How far north and east of its generated position each of its bikes is, in metres.
    private final float[] offsets;
    private double seconds;
    private long inserted;
    private long deleted;
    private long fans;

    Generator(Generated plan, Shard local) {
        this.plan = plan;
        this.local = local;
        world = plan.world;
        mix = plan.mix;
        stadium = plan.stadium;
        stadiumCentre = Stadium.centre(world);
        global = plan.shard.part(local.index(), local.count());
        random = new SplittableRandom(world.seed() + global.index()).split();
        bikes = Math.toIntExact(global.size(world.layers().bikesBefore(world.items())));
        offsets = new float[2 * bikes];
        seconds = -plan.pace.warmUpSeconds();
    }

    @Override
    protected @Nullable Operation computeNext() {
        seconds += random.nextExponential() * global.count() / plan.pace.rateAt(seconds);
        if (seconds >= plan.pace.seconds()) {
            return endOfData();
        }
        return random.nextDouble() < mix.writeShare() ? change() : query();
    }

    private Query query() {
        boolean atStadium = seconds < stadium.untilSeconds && chance(stadium.strength(seconds) * stadium.queryPercent);
        Position centre = atStadium
                ? Stadium.somewhereIn(stadiumCentre, random)
                : nearby(world.position(skewed(world.items())), 50);
        if (mix.radiusMeters != null) {
            return new Query(now(), centre, mix.radiusMeters, mix.layer, mix.nearest, atStadium);
        }
        return switch (draw(mix.queryShares)) {
            case 0 -> {
                String layer = Layers.NAMES.get(random.nextInt(Layers.NAMES.size()));
                yield new Query(
                        now(), centre, random.nextDouble(500, 20_000), layer, random.nextInt(10, 51), atStadium);
            }
            case 1 -> {
                String layer = random.nextBoolean() ? Layers.BIKES : Layers.LOCKERS;
                yield new Query(now(), centre, random.nextDouble(100, 1000), layer, 0, atStadium);
            }
            default -> new Query(now(), centre, 1000, null, 0, atStadium);
        };
    }

    private Change change() {
        if (chance(stadium.strength(seconds) * stadium.writePercent)) {
            if (seconds < stadium.untilSeconds) {
                return cheer();
            }
            if (fans > 0) {
                return delete(Generated.FIRST_FAN + local.nth(--fans));
            }
        }
        int kind = draw(mix.writeShares);
        if (kind < 2 && bikes > 0) {
            return move(kind == 1);
        }
        return kind == 3 && deleted < inserted ? delete(world.items() + local.nth(deleted++)) : insert();
    }

    private Change cheer() {
        long fan = fans < Math.max(1, global.size(stadium.crowd)) ? fans++ : random.nextLong(fans);
        Position seat =
                stadium.shape == Stadium.Shape.point ? stadiumCentre : Stadium.somewhereIn(stadiumCentre, random);
        return put(Generated.FIRST_FAN + local.nth(fan), seat);
    }

    private Change move(boolean far) {
        int bike = (int) skewed(bikes);
        double meters = far ? random.nextDouble(1000, 10_000) : random.nextDouble(100);
        // A long ride starts from the bike's generated position, or a long run would empty the downtowns.
        double angle = random.nextDouble(2 * Math.PI);
        offsets[2 * bike] = (float) ((far ? 0 : offsets[2 * bike]) + meters * Math.sin(angle));
        offsets[2 * bike + 1] = (float) ((far ? 0 : offsets[2 * bike + 1]) + meters * Math.cos(angle));
        long item = world.layers().itemOfBike(global.nth(bike));
        return put(item, World.offset(world.position(item), offsets[2 * bike], offsets[2 * bike + 1]));
    }

    private Change insert() {
        long item = world.items() + local.nth(inserted++);
        Position place = world.position(skewed(world.items()));
        return put(item, plan.layer(item).equals(Layers.CHECK_INS) ? place : nearby(place, 100));
    }

    // Each write has a value of its own, so a stale copy shows even where the position is unchanged.
    private Change put(long item, Position position) {
        return Change.put(now(), item, plan.layer(item), plan.id(item), position, world.value(random.nextLong()));
    }

    private Change delete(long item) {
        return new Change(now(), item, Write.delete(plan.layer(item), plan.id(item)), null);
    }

    /** A number below {@code count}. Every hundredth run of numbers is hot; a run of items is a neighbourhood. */
    private long skewed(long count) {
        long run = Math.min(HOT_RUN, count / 100);
        if (run == 0 || !chance(mix.hotPercent)) {
            return random.nextLong(count);
        }
        return (random.nextLong(count / run / 100) * 100 + 50) * run + random.nextLong(run);
    }

    private Position nearby(Position position, double meters) {
        return World.offset(position, random.nextDouble(-meters, meters), random.nextDouble(-meters, meters));
    }

    private int draw(List<Double> weights) {
        double total = 0;
        for (int i = 0; i < weights.size(); i++) {
            total += weights.get(i);
        }
        double left = random.nextDouble(total);
        int drawn = 0;
        for (; drawn < weights.size() - 1 && left >= weights.get(drawn); drawn++) {
            left -= weights.get(drawn);
        }
        return drawn;
    }

    private boolean chance(double percent) {
        return random.nextDouble(100) < percent;
    }

    private long now() {
        return (long) (seconds * 1e9);
    }
}

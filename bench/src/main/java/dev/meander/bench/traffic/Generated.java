package dev.meander.bench.traffic;

import com.google.common.primitives.Longs;
import dev.meander.bench.world.Layers;
import dev.meander.bench.world.Shard;
import dev.meander.bench.world.World;
import java.util.Collections;
import java.util.Iterator;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part of a {@link Mix} over a {@link World}. Of the generated items only bikes move, and each belongs to
 * one shard. So a shard can vouch for every other generated item, its own bikes, and the items that it inserts.
 */
public final class Generated implements Workload {
    /** Numbers below the world's size are generated items, those above it inserts, and those from here the crowd. */
    static final long FIRST_FAN = 1L << 40;

    final World world;
    final Mix mix;
    final Stadium stadium;
    final Pace pace;
    final Shard shard;
    // Unique, so that what an interrupted run left behind is not taken for this run's.
    private final String ownPrefix;
    private final boolean bikesAsGenerated;

    /** {@code bikesAsGenerated} is false if an earlier run may have left the bikes anywhere. */
    public Generated(World world, Mix mix, Stadium stadium, Pace pace, Shard shard, boolean bikesAsGenerated) {
        mix.check();
        stadium.check();
        this.world = world;
        this.mix = mix;
        this.stadium = stadium;
        this.pace = pace;
        this.shard = shard;
        this.bikesAsGenerated = bikesAsGenerated;
        ownPrefix = Long.toString(ThreadLocalRandom.current().nextLong(1L << 41), 36) + ".";
    }

    @Override
    public Iterator<Operation> operations(int lane, int lanes) {
        return new Generator(this, new Shard(lane, lanes));
    }

    @Override
    public double peakRate() {
        return Collections.max(pace.rates().values()) / shard.count();
    }

    @Override
    public long warmUpNanos() {
        return (long) (pace.warmUpSeconds() * 1e9);
    }

    @Override
    public long durationNanos() {
        return (long) (pace.seconds() * 1e9);
    }

    @Override
    public long number(String layer, String id) {
        boolean own = id.startsWith(ownPrefix);
        Long item = own ? Longs.tryParse(id.substring(ownPrefix.length())) : Long.valueOf(world.number(id));

        return item != null
                        && item >= 0
                        && own == (item >= world.items())
                        && layer(item).equals(layer)
                        && vouchesFor(item)
                ? item
                : STRANGER;
    }

    @Override
    public String layer(long item) {
        return item >= FIRST_FAN ? Layers.CHECK_INS : world.layers().of(item);
    }

    @Override
    public String id(long item) {
        return item < world.items() ? world.id(item) : ownPrefix + item;
    }

    @Override
    public boolean knowsInitialState(long item) {
        return bikesAsGenerated || !isGeneratedBike(item);
    }

    @Override
    public @Nullable State initial(long item) {
        return item < world.items() ? State.of(world.position(item), world.value(item)) : null;
    }

    @Override
    public void forEachInitial(Operation.Query query, double radiusMeters, LongConsumer visitor) {
        double reach = World.latitudeReach(radiusMeters);
        world.forEachAround(query.centre(), radiusMeters, item -> {
            // A large city's tile holds far more than a small circle, and judging an item costs more than placing it.
            if (query.covers(layer(item))
                    && vouchesFor(item)
                    && Math.abs(world.position(item).lat() - query.centre().lat()) <= reach) {
                visitor.accept(item);
            }
        });
    }

    private boolean vouchesFor(long item) {
        return !isGeneratedBike(item) || shard.owns(world.layers().bikesBefore(item));
    }

    private boolean isGeneratedBike(long item) {
        return item < world.items() && layer(item).equals(Layers.BIKES);
    }
}

package dev.meander.sim;

import static java.util.Objects.requireNonNull;

import dev.meander.client.Search;
import dev.meander.sim.check.Point;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.world.Violation;
import dev.meander.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Short moves of some items, and small searches that must find them, at even rates. */
final class SteadyLoad {
    /** About a metre. */
    private static final double STEP_DEGREES = 1e-5;

    private static final double RADIUS_METERS = 20;

    private final World world;
    private final SimClient client;
    private final List<Edit> items;
    private final List<Throwable> failures = new ArrayList<>();
    private int round;

    SteadyLoad(World world, SimClient client, List<Edit> items) {
        this.world = world;
        this.client = client;
        this.items = items;
    }

    /** In place of the rates so far. */
    void run(int movesPerSecond, int searchesPerSecond) {
        round++;
        repeat(round, movesPerSecond, this::move);
        repeat(round, searchesPerSecond, this::search);
    }

    /** Since this was last asked. */
    List<Throwable> takeFailures() {
        List<Throwable> taken = List.copyOf(failures);
        failures.clear();
        return taken;
    }

    private void repeat(int begun, int perSecond, Consumer<Edit> call) {
        if (begun == round && perSecond > 0) {
            call.accept(world.pick(items));
            world.after(World.SECONDS / perSecond, () -> repeat(begun, perSecond, call));
        }
    }

    private void move(Edit item) {
        Point first = requireNonNull(item.place());
        double step = Math.copySign(world.random().nextDouble(STEP_DEGREES), -first.lat());
        Edit move = Edit.put(item.name(), new Point(first.lat() + step, first.lon()));
        client.write(List.of(move), outcomes -> ended(outcomes.getFirst().error()));
    }

    private void search(Edit item) {
        Point first = requireNonNull(item.place());
        var _ = client.client
                .search(Search.circle(first.lat(), first.lon(), RADIUS_METERS))
                .whenComplete((answer, error) -> ended(
                        error != null
                                        || answer.hits().stream()
                                                .anyMatch(hit -> hit.item()
                                                        .id()
                                                        .equals(item.name().id()))
                                ? error
                                : new Violation("missing item", item.name().toString())));
    }

    private void ended(@Nullable Throwable error) {
        if (error != null) {
            failures.add(error);
        }
    }
}

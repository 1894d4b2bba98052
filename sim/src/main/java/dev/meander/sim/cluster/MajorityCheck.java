package dev.meander.sim.cluster;

import static dev.meander.sim.world.World.SECONDS;

import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.server.config.Setting;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.load.Town;
import dev.meander.sim.world.Violation;
import dev.meander.sim.world.World;
import dev.meander.wire.RangeDescriptor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes two replicas from the range of one place. From 5 s later, writes there must be refused outright and queries
 * must fail, while ground that still has its majority answers. With one of the two back, the range serves again. If
 * that one has restarted it may instead wait for the other, and name it; the operator's word must then be enough.
 */
public final class MajorityCheck {
    private final SimCluster cluster;
    private final World world;
    private final Point place;
    private final Name name;

    public MajorityCheck(SimCluster cluster, Point place) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.place = place;
        this.name = new Name("probes", "at" + world.now());
    }

    public void run() {
        SimClient client = cluster.addClient(options -> options);
        client.writeNow(Edit.put(new Name("probes", "first"), place));
        Key key = name.stored().groundKey(place.cell());
        cluster.await(
                "a moment with three plain replicas",
                120,
                () -> cluster.fullyReplicated() && RestCheck.isSteady(cluster.rangeOf(key)));
        List<RangeDescriptor> before = cluster.ranges(Span.GROUND);
        List<Machine> victims = new ArrayList<>(cluster.holders(cluster.rangeOf(key)));
        Collections.shuffle(victims, world.random());
        Machine survivor = victims.removeLast();
        List<RangeDescriptor> spared = before.stream()
                .filter(range -> !cluster.holders(range).containsAll(victims))
                .toList();
        List<Runnable> repairs = victims.stream().map(this::takeAway).toList();
        boolean restarts = !victims.getFirst().up();
        world.trace(() -> "majority lost: " + victims + ", leaving " + survivor);
        world.runFor(5 * SECONDS);

        // With the limit turned down, the writes that are stuck can fill a server.
        boolean cramped = cluster.settings.get(Setting.WRITES_MAX_PENDING) < Setting.WRITES_MAX_PENDING.byDefault;
        MeanderException refusal = client.writeNow(Edit.put(name, place)).error();
        if (!(cramped && refusal != null && refusal.code() == ErrorCode.OVERLOADED)) {
            expectUnavailable("a write", refusal);
        }
        Question question = Question.search(new Area.Circle(place, 0));
        MeanderException failure = client.readNow(question).error();
        expectUnavailable("a query", failure);
        if (!String.valueOf(failure).matches("(?s).*range \\d+.*")) {
            throw new Violation("lost majority", "the error names no range: " + failure);
        }
        checkOtherGround(client, spared);

        repairs.getFirst().run();
        long deadline = world.now() + 30 * SECONDS;
        if (restarts) {
            vouchIfItWaits(
                    victims.getFirst(),
                    victims.getLast(),
                    () -> client.readNow(question).error());
        }
        if (world.now() > deadline) {
            throw new Violation("liveness", "the operator's word took over 30 s" + cluster.describe());
        }
        cluster.await("the range to serve with two replicas", (deadline - world.now()) / SECONDS, () -> {
            // The place may be on a border, with a neighbour that needs the other victim.
            MeanderException error = client.readNow(question).error();
            return error == null
                    || !error.toString()
                            .contains("range " + cluster.rangeOf(key).getId());
        });
        repairs.getLast().run();
    }

    private void vouchIfItWaits(Machine back, Machine away, Supplier<@Nullable MeanderException> search) {
        if (Vouches.isAskedFor(cluster, back)) {
            world.count("check.waits-for-the-other");
            MeanderException error = search.get();
            if (!back.host().confirmed() && !String.valueOf(error).matches("(?s).*\\b" + away + "\\b.*")) {
                throw new Violation("lost majority", "a search must fail and name " + away + ", but got " + error);
            }
            Vouches.give(cluster, back);
        }
    }

    private void checkOtherGround(SimClient client, List<RangeDescriptor> spared) {
        Point far = Town.onEarth(world);
        Span cell = new Span(new Key(far.cell(), 0), new Key(far.cell() + 1, 0));
        if (spared.stream().anyMatch(range -> Wire.span(range).intersect(cell).equals(cell))) {
            world.count("check.other-ground-serves");
            MeanderException error =
                    client.readNow(Question.search(new Area.Circle(far, 0))).error();
            if (error != null) {
                throw new Violation("lost majority", "other ground failed too: " + error + cluster.describe());
            }
        }
    }

    private Runnable takeAway(Machine machine) {
        return switch (world.random().nextInt(3)) {
            case 0 -> machine.pause();
            case 1 -> cluster.network.separate(List.of(machine.computer), cluster.computers());
            default -> {
                machine.stop(world.chance(0.5));
                yield machine::start;
            }
        };
    }

    private void expectUnavailable(String call, @Nullable MeanderException error) {
        if (error == null || error.code() != ErrorCode.UNAVAILABLE) {
            String got = error == null ? "succeeded" : "got " + error.code() + ": " + error.getMessage();
            throw new Violation("lost majority", call + " " + got + cluster.describe());
        }
    }
}

package dev.meander.sim.cluster;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Ids;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.Wire;
import dev.meander.server.cluster.Host;
import dev.meander.sim.world.World;
import dev.meander.wire.Order;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.Server;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Orders splits, merges, moves and changes of leader at random, far more often than a planner would. */
public final class Meddler {
    public enum Kind {
        SPLIT,
        MERGE,
        MOVE,
        LEAD
    }

    private static final int MAX_RANGES = 40;

    private final SimCluster cluster;
    private final World world;
    private final List<Kind> kinds;
    private final Supplier<Key> groundKeys;
    private final long gapNanos;
    private boolean active;
    private int run;

    public Meddler(SimCluster cluster, List<Kind> kinds, Supplier<Key> groundKeys, long gapNanos) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.kinds = kinds;
        this.groundKeys = groundKeys;
        this.gapNanos = gapNanos;
    }

    public void start() {
        active = !kinds.isEmpty();
        repeat(++run);
    }

    public void stop() {
        active = false;
    }

    private void repeat(int thisRun) {
        world.after(world.random().nextLong(2 * gapNanos), () -> {
            if (active && run == thisRun) {
                Kind kind = world.pick(kinds);
                Key key = key(kind);
                cluster.running().forEach(machine -> machine.loop().execute(() -> meddle(machine.host(), kind, key)));
                repeat(thisRun);
            }
        });
    }

    private Key key(Kind kind) {
        if (kind == Kind.MERGE || world.chance(0.7)) {
            return groundKeys.get();
        }
        return kind == Kind.SPLIT || world.chance(0.7)
                ? Key.home(world.random().nextLong(Long.MAX_VALUE))
                : Key.CONTROL;
    }

    private void meddle(Host host, Kind kind, Key key) {
        RangeDescriptor range = host.ranges().stream()
                .filter(Host.LocalRange::leading)
                .map(local -> local.hint().getRange())
                .filter(led -> Wire.span(led).contains(key))
                .findAny()
                .orElse(null);
        if (range == null || !active) {
            return;
        }
        Order.Builder order = Order.newBuilder().setRange(range.getId());
        switch (kind) {
            case SPLIT -> split(host, range, key, order);
            case MERGE -> merge(host, range, order);
            case MOVE -> move(host, range, order);
            case LEAD -> order.setLead(world.pick(voters(range)));
        }
        if (order.getActionCase() != Order.ActionCase.ACTION_NOT_SET) {
            world.trace(() ->
                    host.self().getName() + " is ordered: " + order.toString().replaceAll("\\s+", " "));
            host.execute(order.build());
        }
    }

    private void split(Host host, RangeDescriptor range, Key key, Order.Builder order) {
        Span span = Wire.span(range);
        if (host.map().routes(Span.ALL).size() < MAX_RANGES) {
            Stream.concat(Stream.of(key), Stream.generate(groundKeys).limit(world.between(1, 4) - 1))
                    .filter(cut -> span.contains(cut) && !cut.equals(span.start()))
                    .distinct()
                    .sorted()
                    .forEach(cut -> order.getSplitBuilder().addKeys(Wire.of(cut)));
        }
    }

    /** Where the neighbours are on different servers, mostly takes a step towards bringing them together. */
    private void merge(Host host, RangeDescriptor range, Order.Builder order) {
        ClusterMap.Route right = host.map().route(Wire.span(range).end());
        if (right == null || RangeKind.of(right.range()) != RangeKind.GROUND) {
            return;
        }
        List<Long> ours = voters(range);
        List<Long> theirs = voters(right.range());
        List<Long> missing =
                theirs.stream().filter(node -> !ours.contains(node)).toList();
        List<Long> extra = ours.stream().filter(node -> !theirs.contains(node)).toList();
        if (missing.isEmpty() || extra.isEmpty() || world.chance(0.2)) {
            order.setMerge(right.range().getId());
        } else {
            order.getMoveBuilder().setAdd(world.pick(missing)).setRemove(world.pick(extra));
        }
    }

    private void move(Host host, RangeDescriptor range, Order.Builder order) {
        List<Long> ours = voters(range);
        List<Long> others = host.map().servers().stream()
                .filter(server -> server.getState() == Server.State.ACTIVE && !ours.contains(server.getId()))
                .map(Server::getId)
                .toList();
        if (!others.isEmpty() && ours.size() >= SimCluster.REPLICAS) {
            order.getMoveBuilder().setAdd(world.pick(others)).setRemove(world.pick(ours));
        }
    }

    private static List<Long> voters(RangeDescriptor range) {
        return range.getMembers().getVotersList().stream().map(Ids::nodeOf).toList();
    }
}

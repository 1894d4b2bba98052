package dev.meander.placement;

import dev.meander.geo.Cells;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.placement.ClusterState.RangeState;
import dev.meander.placement.ClusterState.ServerState;
import dev.meander.protocol.Ids;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.Wire;
import dev.meander.wire.Hardware;
import dev.meander.wire.Members;
import dev.meander.wire.Order;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RangeLoad;
import dev.meander.wire.Server;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A cluster on paper, for running the planner at sizes that no test machine holds. Items are a sample of cells, every
 * order takes effect at once, and a round stands for a second. An order that a real range would refuse throws.
 */
public final class ModelCluster {
    private static final long ROUND_MILLIS = 1000;

    /** One range. Node ids count from 1. */
    public static final class Range {
        private final long id;
        private final List<Long> nodes;
        private Span span;
        private long leader;
        private boolean divisible = true;
        private long cutRound;
        private long warmRound;
        private long movedRound;
        private @Nullable RangeDescriptor descriptor;
        private @Nullable RangeLoad load;

        private Range(long id, Span span, List<Long> nodes, long leader) {
            this.id = id;
            this.span = span;
            this.nodes = new ArrayList<>(nodes);
            this.leader = leader;
        }

        public Span span() {
            return span;
        }

        public List<Long> nodes() {
            return nodes;
        }

        public long leader() {
            return leader;
        }
    }

    private final Policy policy;
    private final long[] cells;
    private final Map<Long, ServerState> servers = new LinkedHashMap<>();
    private final NavigableMap<Key, Range> ranges = new TreeMap<>();
    private final Map<Long, Range> byId = new HashMap<>();
    private Function<Span, RangeLoad> traffic = span -> RangeLoad.getDefaultInstance();
    private UnaryOperator<RangeState> reports = UnaryOperator.identity();
    private double itemsPerCell;
    private @Nullable Forecast forecast;
    private Memory memory = Memory.NONE;
    private Machines machines = new Machines(List.of());
    private long rounds;
    private long lastId;
    private long itemsCopied;

    /** Starts empty, as a founder does. {@code cells} are sorted. */
    public ModelCluster(Policy policy, long[] cells, String founderZone) {
        this.policy = policy;
        this.cells = cells;
        long founder = addServer(founderZone);
        List.of(Span.GROUND, Span.HOMES, Span.CONTROL).forEach(span -> add(span, List.of(founder), founder));
    }

    public long addServer(String zone) {
        long id = servers.size() + 1L;
        Server server =
                Server.newBuilder().setId(id).setName("n" + id).setZone(zone).build();
        servers.put(id, new ServerState(server, true, 0));
        return id;
    }

    public void changeServer(long id, UnaryOperator<ServerState> change) {
        servers.computeIfPresent(id, (key, state) -> change.apply(state));
    }

    /** Puts the server on a machine, all of whose cores it may use. Machines count from 1. */
    public void install(long id, int machine, int cores) {
        Hardware hardware = Hardware.newBuilder()
                .setMachine(machine)
                .setMachineCores(cores)
                .setCores(cores)
                .build();
        changeServer(
                id,
                state -> new ServerState(
                        state.server(), state.up(), state.room(), state.silentMillis(), hardware, state.busy()));
    }

    public Collection<ServerState> servers() {
        return servers.values();
    }

    public void setItems(long items) {
        memory = memory.roused();
        itemsPerCell = (double) items / cells.length;
        ranges.values().forEach(range -> range.load = null);
    }

    /** Gives the rates of each span; sizes are filled in. */
    public void setTraffic(Function<Span, RangeLoad> traffic) {
        this.traffic = traffic;
        memory = memory.roused();
        ranges.values().forEach(range -> range.load = null);
    }

    /** Changes what the planner is told of each range. */
    void setReports(UnaryOperator<RangeState> reports) {
        this.reports = reports;
    }

    public void setForecast(@Nullable Forecast forecast) {
        this.forecast = forecast;
        memory = memory.roused();
    }

    public List<Range> ranges(Span span) {
        return List.copyOf(
                ranges.subMap(ranges.floorKey(span.start()), span.end()).values());
    }

    /** Ground items, counted each time that a replica of them was added. */
    public long itemsCopied() {
        return itemsCopied;
    }

    public RangeLoad load(Range range) {
        if (range.load == null) {
            double points = switch (RangeKind.of(range.span.start())) {
                case GROUND -> index(range.span.end()) - index(range.span.start());
                case HOME -> Splits.width(range.span) * cells.length;
                case CONTROL -> 0;
            };
            range.load = traffic.apply(range.span).toBuilder()
                    .setItems(Math.round(points * itemsPerCell))
                    .build();
        }
        ServerState leader = servers.get(range.leader);
        float hot = (float) policy.onCores(leader == null ? 0 : machines.cores(leader.hardware()))
                .hotReadMicros();
        if (range.load.getHotReadMicros() != hot) {
            range.load = range.load.toBuilder().setHotReadMicros(hot).build();
        }
        return range.load;
    }

    /** Returns the rounds that it took, or throws if {@code limit} were not enough. */
    public int settle(int limit) {
        for (int round = 1; round <= limit; round++) {
            if (round().settled()) {
                return round;
            }
        }
        throw new IllegalStateException("placement has not settled after " + limit + " rounds");
    }

    public Plan round() {
        rounds++;
        machines = new Machines(List.copyOf(servers.values()));
        List.copyOf(ranges.values()).forEach(this::splitItself);
        Plan plan = Planner.plan(state(), policy, memory);
        memory = plan.memory();
        plan.orders().forEach(addressed -> apply(addressed.order()));
        return plan;
    }

    /** The next round, for a caller that wants to time it. Its orders are not carried out. */
    public Supplier<Plan> nextRound() {
        ClusterState state = state();
        return () -> Planner.plan(state, policy, memory);
    }

    private ClusterState state() {
        List<RangeState> states = new ArrayList<>();
        for (Range range : ranges.values()) {
            List<Long> up = range.nodes.stream().filter(this::isUp).toList();
            boolean majority = 2 * up.size() > range.nodes.size();
            range.leader = majority && !up.contains(range.leader) ? up.getFirst() : range.leader;
            range.warmRound = policy.heat(load(range)) > Policy.WARM ? rounds : range.warmRound;
            states.add(new RangeState(
                    descriptor(range),
                    majority ? range.leader : 0,
                    load(range),
                    Traffic.divisible(load(range)),
                    Traffic.divisible(load(range)),
                    0,
                    null,
                    range.divisible,
                    (rounds - range.cutRound) * ROUND_MILLIS,
                    (rounds - Math.max(range.cutRound, range.warmRound)) * ROUND_MILLIS,
                    (rounds - range.movedRound) * ROUND_MILLIS));
        }
        states.replaceAll(reports);
        return new ClusterState(List.copyOf(servers.values()), states, true, true, forecast);
    }

    private boolean isUp(long node) {
        ServerState state = servers.get(node);
        return state != null && state.up();
    }

    private static RangeDescriptor descriptor(Range range) {
        if (range.descriptor == null) {
            Members.Builder members = Members.newBuilder();
            range.nodes.forEach(node -> members.addVoters(Ids.replica(node, 0)));
            range.descriptor = RangeDescriptor.newBuilder()
                    .setId(range.id)
                    .setSpan(Wire.of(range.span))
                    .setMembers(members)
                    .build();
        }
        return range.descriptor;
    }

    private int index(Key key) {
        return Forecast.firstAtOrAfter(cells, key.cell());
    }

    private void splitItself(Range range) {
        RangeKind kind = RangeKind.of(range.span.start());
        boolean due = policy.fullness(kind, (double) load(range).getItems(), 0) > 1 || policy.heat(load(range)) > 1;
        Range right = due ? halve(range) : null;
        if (right != null) {
            splitItself(right);
            splitItself(range);
        }
    }

    /** Returns the right half, or null if there is nowhere to cut. */
    private @Nullable Range halve(Range range) {
        long low = (range.span.start().cell() >>> 1) + (range.span.end().cell() >>> 1);
        long high = low + 1;
        if (Span.GROUND.overlaps(range.span)) {
            int first = index(range.span.start());
            int count = index(range.span.end()) - first;
            if (count < 2) {
                return null;
            }
            low = cells[first + (count - 1) * 2 / 5];
            high = cells[first + Math.ceilDiv((count - 1) * 3, 5)];
        }
        return low < high ? split(range, Cells.coarseBetween(new Key(low, 0), new Key(high, 0))) : null;
    }

    private Range split(Range left, Key key) {
        require(left.span.start().isBefore(key) && left.span.contains(key), "a cut outside its range");
        Range right = add(new Span(key, left.span.end()), left.nodes, left.leader);
        resize(left, key);
        left.cutRound = rounds;
        return right;
    }

    private Range add(Span span, List<Long> nodes, long leader) {
        Range range = new Range(++lastId, span, nodes, leader);
        range.cutRound = rounds;
        ranges.put(span.start(), range);
        byId.put(range.id, range);
        return range;
    }

    private static void resize(Range range, Key end) {
        range.span = new Span(range.span.start(), end);
        range.descriptor = null;
        range.load = null;
    }

    private Range named(long id) {
        Range range = byId.get(id);
        if (range == null) {
            throw new IllegalStateException("an order for a range that does not exist");
        }
        return range;
    }

    private void apply(Order order) {
        Range range = named(order.getRange());
        switch (order.getActionCase()) {
            case MOVE -> move(range, order.getMove());
            case SPLIT -> {
                order.getSplit().getKeysList().reversed().forEach(key -> split(range, Wire.key(key)));
                range.divisible = order.getSplit().getWays() == 0 || halve(range) != null;
            }
            case MERGE -> {
                Range right = named(order.getMerge());
                require(range.span.end().equals(right.span.start()), "a merge of ranges that are apart");
                require(range.nodes.containsAll(right.nodes), "a merge of ranges on different servers");
                ranges.remove(right.span.start());
                byId.remove(right.id);
                resize(range, right.span.end());
            }
            case LEAD -> {
                require(range.nodes.contains(order.getLead()), "a leader that is no member");
                range.leader = order.getLead();
            }
            case ACTION_NOT_SET -> require(false, "nothing");
        }
    }

    private void move(Range range, Order.Move move) {
        require(move.getRemove() == 0 || range.nodes.remove(move.getRemove()), "the removal of a stranger");
        if (move.getAdd() != 0) {
            require(isUp(move.getAdd()) && !range.nodes.contains(move.getAdd()), "a server that cannot be added");
            range.nodes.add(move.getAdd());
            itemsCopied += Span.GROUND.overlaps(range.span) ? load(range).getItems() : 0;
        }
        range.movedRound = rounds;
        range.descriptor = null;
    }

    private static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new IllegalStateException("the planner ordered " + otherwise);
        }
    }
}

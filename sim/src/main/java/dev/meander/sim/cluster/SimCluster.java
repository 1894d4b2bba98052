package dev.meander.sim.cluster;

import static dev.meander.sim.world.World.SECONDS;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import dev.meander.client.ClientOptions;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Wire;
import dev.meander.server.cluster.Host.LocalRange;
import dev.meander.server.config.NodeConfig;
import dev.meander.server.config.Setting;
import dev.meander.server.config.Settings;
import dev.meander.sim.check.History;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.world.Computer;
import dev.meander.sim.world.SimNetwork;
import dev.meander.sim.world.Violation;
import dev.meander.sim.world.World;
import dev.meander.wire.Members;
import dev.meander.wire.Order;
import dev.meander.wire.RangeDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Servers and clients on one network, seen from above: it can look inside every server, which no client can. */
public final class SimCluster {
    public static final int REPLICAS = 3;
    /** Either way, so two clocks differ in rate by just under the 5% that the guarantees assume. */
    private static final double CLOCK_DRIFT = 0.024;

    public final World world;
    public final SimNetwork network;
    public final History history = new History();
    public final List<Machine> machines = new ArrayList<>();
    public final List<SimClient> clients = new ArrayList<>();
    public final Settings settings;
    private final int zones;
    private Consumer<Machine> equip = _ -> {};
    private final ClusterMap everKnown = new ClusterMap(0);
    /** How far {@link #everKnown} has read the map of each running server. */
    private final Map<ClusterMap, Long> knownPositions = new WeakHashMap<>();

    /** With no zones, the servers are given none. */
    public SimCluster(World world, SimNetwork network, Settings settings, int zones) {
        this.world = world;
        this.network = network;
        this.settings = settings;
        this.zones = zones;
    }

    /** A server that has yet to be started. The first founds the cluster. */
    private Machine addServer() {
        int index = machines.size();
        Computer computer = network.add("n" + (index + 1), CLOCK_DRIFT);
        String zone = zones == 0 ? "" : "z" + index % zones;
        String address = computer.address();
        NodeConfig config = new NodeConfig(computer.name(), zone, address, address, seeds(), index == 0, settings);
        Machine machine = new Machine(world, network, computer, config, this::everKnown);
        equip.accept(machine);
        machines.add(machine);
        return machine;
    }

    /** A server on a new computer, with a copy of the other's disk as it is now. It is stopped, and not among {@link #machines}. */
    public Machine copy(Machine original, String computerName, List<String> seeds) {
        Computer computer = network.add(computerName, CLOCK_DRIFT);
        String address = computer.address();
        NodeConfig config =
                new NodeConfig(original.toString(), original.zone(), address, address, seeds, false, settings);
        Machine copy = new Machine(world, network, computer, config, this::everKnown);
        copy.drive.image = original.drive.image.copy();
        return copy;
    }

    /** Prepares each later server for its first start. */
    public void equip(Consumer<Machine> equip) {
        this.equip = equip;
    }

    /** Starts this many more servers at once. */
    public void startServers(int count) {
        Stream.generate(this::addServer).limit(count).toList().forEach(Machine::start);
    }

    public SimClient addClient(UnaryOperator<ClientOptions> options) {
        return addClient(options, null);
    }

    /** {@code beside} is a server whose machine it shares, as a gateway may. */
    public SimClient addClient(UnaryOperator<ClientOptions> options, @Nullable Machine beside) {
        Computer computer = network.add("c" + (clients.size() + 1), CLOCK_DRIFT);
        if (beside != null) {
            computer.placeOn(beside.computer);
        }
        SimClient client = new SimClient(
                world,
                network,
                computer,
                options.apply(ClientOptions.of(seeds())),
                history,
                settings.nanos(Setting.RETENTION_MS));
        clients.add(client);
        return client;
    }

    public List<Machine> running() {
        return machines.stream().filter(Machine::up).toList();
    }

    public List<Computer> computers() {
        return Stream.concat(
                        machines.stream().map(machine -> machine.computer),
                        clients.stream().map(client -> client.computer))
                .toList();
    }

    /** The newest descriptor that any running server holds for each key. */
    public ClusterMap map() {
        ClusterMap map = new ClusterMap(0);
        machines.forEach(machine -> machine.ranges().forEach(local -> map.learn(local.hint())));
        return map;
    }

    /** The newest descriptor that any server has ever had for each key. To be called before one of them stops. */
    ClusterMap everKnown() {
        for (Machine machine : running()) {
            ClusterMap map = machine.host().map();
            map.routesSince(knownPositions.getOrDefault(map, 0L)).forEach(everKnown::learn);
            knownPositions.put(map, map.position());
        }
        return everKnown;
    }

    public List<RangeDescriptor> ranges(Span span) {
        return map().routes(span).stream().map(ClusterMap.Route::range).toList();
    }

    public RangeDescriptor rangeOf(Key key) {
        return ranges(new Span(key, Key.END)).getFirst();
    }

    /** The running servers that are members of the range. */
    public List<Machine> holders(RangeDescriptor range) {
        Set<Long> nodes =
                Wire.replicas(range.getMembers()).stream().map(Ids::nodeOf).collect(toSet());
        return running().stream()
                .filter(machine -> nodes.contains(machine.host().self().getId()))
                .toList();
    }

    /** Gives the order to every server; only a leader of its range will act on it. */
    public void order(Order.Builder order) {
        Order built = order.build();
        running().forEach(machine -> machine.loop().execute(() -> machine.host().execute(built)));
    }

    /** Whether every range has three voters, all on running servers with confirmed, undamaged disks. */
    public boolean fullyReplicated() {
        Set<Long> sound = running().stream()
                .filter(machine -> machine.host().confirmed() && !machine.isDamaged())
                .map(machine -> machine.host().self().getId())
                .collect(toSet());
        List<RangeDescriptor> ranges = ranges(Span.ALL);
        return sound.size() == running().size()
                && gap(ranges).isEmpty()
                && ranges.stream().map(RangeDescriptor::getMembers).allMatch(members -> isSound(members, sound));
    }

    /** The first key that the ranges, in order, do not cover exactly once. */
    static Optional<Key> gap(List<RangeDescriptor> ranges) {
        Key next = Key.FIRST;
        for (RangeDescriptor range : ranges) {
            if (!Wire.span(range).start().equals(next)) {
                break;
            }
            next = Wire.span(range).end();
        }
        return next.equals(Key.END) ? Optional.empty() : Optional.of(next);
    }

    /** One of the servers' counters, summed over those that run. */
    public long total(String counter) {
        return running().stream()
                .mapToLong(machine -> machine.node().counters().getOrDefault(counter, 0L))
                .sum();
    }

    /** Runs the world until the condition holds. */
    public void await(String what, long seconds, BooleanSupplier condition) {
        if (!world.runUntil(condition, seconds * SECONDS)) {
            throw new Violation("liveness", "waited " + seconds + " s for " + what + describe());
        }
    }

    /** Every server's view of its replicas, for a failure's message. */
    public String describe() {
        StringBuilder text = new StringBuilder();
        for (Machine machine : running().stream().limit(20).toList()) {
            text.append("\n  %s node %d%s"
                    .formatted(
                            machine,
                            machine.host().self().getId(),
                            machine.host().confirmed() ? "" : " unconfirmed"));
            for (LocalRange local : machine.ranges()) {
                RangeDescriptor range = local.hint().getRange();
                text.append("\n    %s term %d applied %d%s"
                        .formatted(
                                describe(range),
                                local.hint().getTerm(),
                                machine.node().appliedIndexes().get(range.getId()),
                                local.leading() ? " LEADS" : ""));
            }
        }
        return text.toString();
    }

    String describe(RangeDescriptor range) {
        Members members = range.getMembers();
        return "range " + range.getId() + " " + Wire.span(range) + " gen " + range.getGeneration()
                + names(" voters", members.getVotersList())
                + names(" old", members.getOldVotersList())
                + names(" learners", members.getLearnersList())
                + names(" readers", range.getReadersList())
                + names(" leaving", range.getLeaving() == 0 ? List.of() : List.of(range.getLeaving()))
                + (range.hasMerge() ? " absorbing " + range.getMerge().getRight() : "")
                + (range.getFrozenInto() == 0 ? "" : " frozen into " + range.getFrozenInto());
    }

    private String names(String label, List<Long> replicas) {
        return replicas.isEmpty() ? "" : replicas.stream().map(this::name).collect(joining(",", label + " ", ""));
    }

    private String name(long replica) {
        long node = Ids.nodeOf(replica);
        return running().stream()
                        .filter(machine -> machine.host().self().getId() == node)
                        .map(Machine::toString)
                        .findAny()
                        .orElse("lost" + node)
                + "." + (replica - Ids.replica(node, 0));
    }

    private static boolean isSound(Members members, Set<Long> sound) {
        return members.getVotersCount() >= REPLICAS
                && (members.getOldVotersCount() == 0 || members.getOldVotersCount() >= REPLICAS)
                && Wire.replicas(members).stream().map(Ids::nodeOf).allMatch(sound::contains);
    }

    private static List<String> seeds() {
        return List.of("n1:7000", "n2:7000", "n3:7000");
    }
}

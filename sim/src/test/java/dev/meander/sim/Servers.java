package dev.meander.sim;

import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.protocol.Calls;
import dev.meander.protocol.Link;
import dev.meander.protocol.Network;
import dev.meander.server.Node;
import dev.meander.server.config.NodeConfig;
import dev.meander.server.config.Settings;
import dev.meander.sim.world.Computer;
import dev.meander.sim.world.DiskImage;
import dev.meander.sim.world.SimDisk;
import dev.meander.sim.world.SimLoop;
import dev.meander.sim.world.SimNetwork;
import dev.meander.sim.world.World;
import dev.meander.wire.ClusterStatus;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.Message;
import dev.meander.wire.StatusRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Servers that a scenario starts one by one, with any folders, names and addresses. */
abstract class Servers {
    final World world = new World(1, null);
    final SimNetwork network = new SimNetwork(world, 4 << 20);
    private final Map<String, Computer> computers = new HashMap<>();
    final SimLoop operatorLoop = new SimLoop(network.add("operator", 0));
    final Calls operator = new Calls(operatorLoop, network.attach(operatorLoop));

    /** Host names that stand for several addresses. */
    private final Map<String, List<String>> names = new HashMap<>();

    /** For the servers started from now on. */
    Map<String, String> settings = Map.of();

    /** A server process and its folder. It is restarted when it gives its disk up, as the launcher does. */
    final class Started implements Node.Owner {
        final SimDisk.Drive drive = new SimDisk.Drive();
        NodeConfig config;
        SimLoop loop;
        SimDisk disk;
        Node node;
        String refusal = "";
        int rebuilds;
        /** As with {@code --init}. */
        boolean init;

        Started start(String name, String zone, String computer, List<String> seeds, boolean found) {
            String address = computer(computer).address();
            List<String> join = seeds.stream()
                    .map(seed -> names.containsKey(seed) ? seed : computer(seed).address())
                    .toList();
            config = new NodeConfig(name, zone, address, address, join, found, new Settings(settings));
            return run(computer(computer));
        }

        Started run(Computer computer) {
            loop = new SimLoop(computer);
            disk = new SimDisk(loop, drive);
            node = new Node(config, loop, withNames(network.attach(loop)), disk, this);
            node.start();
            if (init) {
                node.foundIfAlone();
            }
            return this;
        }

        Started init() {
            init = true;
            return this;
        }

        long cluster() {
            return node.host().cluster();
        }

        void stop() {
            disk.fail();
            network.kill(loop, false);
        }

        @Override
        public void rebuild(String reason) {
            rebuilds++;
            stop();
            drive.image = new DiskImage();
            world.after(SECONDS, () -> run(computer(config.listen().replace(":7000", ""))));
        }

        @Override
        public void refuse(String reason) {
            refusal = reason;
            stop();
        }
    }

    /** A link to a name leads to its first address. */
    Network withNames(Network plain) {
        return new Network() {
            @Override
            public Link connect(String address, Link.Handler handler) {
                return plain.connect(
                        names.getOrDefault(address, List.of(address)).getFirst(), handler);
            }

            @Override
            public void resolve(String address, Consumer<List<String>> then) {
                List<String> all = new ArrayList<>(names.getOrDefault(address, List.of(address)));
                if (shufflesNames) {
                    Collections.shuffle(all, new Random(world.now()));
                }
                then.accept(all);
            }

            @Override
            public void listen(String address, Link.Handler handler) {
                plain.listen(address, handler);
            }
        };
    }

    /** Otherwise a name's addresses always come in the order given. */
    boolean shufflesNames = true;

    List<String> nameFor(String... machines) {
        names.put(
                "all:7000",
                Stream.of(machines).map(name -> computer(name).address()).toList());
        return List.of("all:7000");
    }

    Computer computer(String name) {
        return computers.computeIfAbsent(name, key -> network.add(name, 0));
    }

    /** Servers n0, n1, ... on computers named by the prefix, in three zones. */
    List<Started> cluster(String prefix, int servers) {
        List<Started> cluster = IntStream.range(0, servers)
                .mapToObj(i -> new Started().start("n" + i, "z" + i % 3, prefix + i, seeds(prefix), i == 0))
                .toList();
        awaitSettled(cluster.getFirst(), servers);
        return cluster;
    }

    static List<String> seeds(String prefix) {
        return List.of(prefix + 0, prefix + 1, prefix + 2);
    }

    Message ask(Started server, ControlRequest.Builder request) {
        List<Message> reply = new ArrayList<>();
        operator.call(server.config.listen(), Message.newBuilder().setControl(request), 10 * SECONDS, reply::add);
        await(() -> !reply.isEmpty());
        return reply.getFirst();
    }

    ClusterStatus status(Started server) {
        return ask(server, ControlRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance()))
                .getControlReply()
                .getStatus();
    }

    void await(BooleanSupplier condition) {
        assertThat(world.runUntil(condition, 60 * SECONDS)).isTrue();
    }

    ClusterStatus awaitStatus(Started server, Predicate<ClusterStatus> wanted) {
        ClusterStatus status = status(server);
        for (int second = 0; second < 90 && !wanted.test(status); second++) {
            world.runFor(SECONDS);
            status = status(server);
        }
        assertThat(status).matches(wanted);
        return status;
    }

    ClusterStatus awaitSettled(Started server, int servers) {
        return awaitStatus(
                server,
                status -> status.getSettled() && status.getProblemsCount() == 0 && status.getNodesCount() == servers);
    }
}

package dev.meander.sim.cluster;

import static dev.meander.sim.world.World.MILLIS;

import dev.meander.protocol.Protocol;
import dev.meander.protocol.Versions;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.world.Violation;
import dev.meander.sim.world.World;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.Server;
import dev.meander.wire.UpgradeRequest;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A careless operator's upgrade: servers are started with the old build and the new in any order, before the switch and
 * after it, and the switch is asked for at any time. Both builds are this code, told that it has other versions, so
 * whatever depends on the cluster version runs both ways.
 */
public final class Rollout {
    public static final Versions NEW = Protocol.SERVERS.versions;

    public static final Versions OLD = new Versions(NEW.oldest(), NEW.newest() - 1);

    public static final ControlRequest UPGRADE = ControlRequest.newBuilder()
            .setUpgrade(UpgradeRequest.getDefaultInstance())
            .build();

    private final SimCluster cluster;
    private final World world;

    /** The nodes that were on the roster before a request, and have never run the new build. */
    private final Set<Long> alwaysOld = new HashSet<>();

    private final Set<Long> everNew = new HashSet<>();
    private boolean switched;

    /** Before any server is started. */
    public Rollout(SimCluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world;
        cluster.equip(machine -> machine.install(OLD, this::started, this::refused));
        var _ = cluster.network.tap((from, _, message) -> {
            if (!switched && message.getVersion() == NEW.newest()) {
                switched = true;
                world.count("upgrade.switched");
                cluster.running().stream()
                        .filter(machine -> machine.computer == from)
                        .forEach(this::checkSwitch);
            }
            if (!switched) {
                ReleasedFields.check(message, cluster.clients.stream().anyMatch(client -> client.computer == from));
            }
        });
    }

    /** Restarts one server with some build, and may ask for the switch. */
    public void step() {
        List<Machine> old = cluster.machines.stream()
                .filter(machine -> machine.build().equals(OLD))
                .toList();
        boolean back = old.isEmpty() ? world.chance(0.3) : world.chance(0.1);
        if (back || !old.isEmpty()) {
            Machine machine = world.pick(back ? cluster.machines : old);
            machine.install(back ? OLD : NEW, this::started, this::refused);
            machine.stop(false);
            machine.start();
        }
        cluster.running().stream()
                .flatMap(machine -> machine.host().roster().stream())
                .map(Server::getId)
                .filter(node -> !everNew.contains(node))
                .forEach(alwaysOld::add);
        SimClient client = world.pick(cluster.clients);
        for (int i = 0; i < 4; i++) {
            world.after(
                    400 * MILLIS * i,
                    () -> client.loop.execute(() -> {
                        var _ = client.client.control(UPGRADE);
                    }));
        }
    }

    private void started(Machine machine) {
        if (machine.build().equals(NEW)) {
            everNew.add(machine.host().self().getId());
            alwaysOld.remove(machine.host().self().getId());
        }
    }

    private void refused(Machine machine, String reason) {
        if (machine.build().equals(NEW) || !reason.contains("at cluster version " + NEW.newest())) {
            throw new Violation("server refuses to run", machine + ": " + reason);
        }
        world.count("upgrade.old-build-refused");
        machine.install(NEW, this::started, this::refused);
    }

    private void checkSwitch(Machine first) {
        for (Server server : first.host().roster()) {
            boolean counts = server.getState() == Server.State.ACTIVE || server.getState() == Server.State.DRAINING;
            if (first.host().leadsControl() && counts && alwaysOld.contains(server.getId())) {
                throw new Violation("upgrade", first + " switched though " + server.getName() + " has the old build");
            }
        }
    }
}

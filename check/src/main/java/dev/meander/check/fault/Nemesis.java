package dev.meander.check.fault;

import static dev.meander.check.history.Promise.DURABLE;
import static dev.meander.check.history.Promise.WHOLE;

import com.google.common.collect.Maps;
import dev.meander.check.history.Event.Fault;
import dev.meander.check.history.Recorder;
import dev.meander.check.load.Tasks;
import dev.meander.check.load.Watcher;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.launch.LaunchException;
import dev.meander.launch.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Injects one fault at a time and waits for full health in between, so that no range ever loses two disks. */
public final class Nemesis {
    private final Rig rig;
    private final Recorder recorder;
    private final Watcher watcher;
    private final Outages outages;
    private final Links links;
    private final Meters meters;
    private final RandomGenerator random;
    private final Consumer<String> progress;

    /** Each server's id, which only a fault of its disk may change. */
    private final Map<String, Long> ids = new HashMap<>();

    public Nemesis(Outages outages, long seed, Consumer<String> progress) {
        this.outages = outages;
        this.progress = progress;
        rig = outages.rig();
        recorder = outages.recorder();
        watcher = outages.watcher();
        links = new Links(outages);
        meters = new Meters(rig, recorder);
        random = new SplittableRandom(seed);
    }

    /** Injects each kind once, in random order, and then more until the time is up or the cluster fails to recover. */
    public void run(List<FaultKind> kinds, Duration duration) throws IOException {
        long end = recorder.now() + duration.toNanos();
        try {
            recover();
            for (int round = 0; round == 0 || recorder.now() < end; round++) {
                List<FaultKind> order = new ArrayList<>(kinds);
                Collections.shuffle(order, random);
                for (FaultKind kind : order) {
                    if (round == 0 || recorder.now() < end) {
                        pause(1000, 4000);
                        injectAndRecover(kind);
                    }
                }
            }
            meters.read();
        } catch (LaunchException e) {
            recorder.expect(WHOLE, "the run could go on", false, String.valueOf(e.getMessage()));
        }
    }

    private void injectAndRecover(FaultKind kind) throws IOException {
        meters.read();
        long start = recorder.now();
        String detail = inject(kind);
        long end = recorder.now();
        recorder.add(new Fault(kind.label(), detail, start, end));
        recover();
        progress.accept(String.format(
                Locale.ROOT,
                "%6.1f s  %s %s, for %.1f s; healthy %.1f s later",
                start / 1e9,
                kind.label(),
                detail,
                (end - start) / 1e9,
                (recorder.now() - end) / 1e9));
    }

    private String inject(FaultKind kind) throws IOException {
        String one = rig.servers().get(random.nextInt(rig.servers().size()));
        List<String> minority = random.nextBoolean() ? List.of(one) : rig.zoneOf(one);
        return switch (kind) {
            case KILL -> during(minority, rig::kill, rig::start);
            case KILL_ALL -> {
                List<String> everything = new ArrayList<>(rig.servers());
                everything.add(LocalCluster.GATEWAY);
                yield during(everything, rig::kill, rig::start);
            }
            case PAUSE -> during(minority, rig::freeze, rig::thaw);
            case WIPE -> wipe(one);
            case OLD_DISK -> restoreOldDisk(one);
            case DAMAGE -> damage(one);
            case PARTITION -> partition(one, minority);
            case ONE_WAY -> {
                boolean deaf = random.nextBoolean();
                yield cut(
                        minority + (deaf ? " hear nothing" : " are not heard"),
                        (from, to) -> minority.contains(deaf ? to : from) && !minority.contains(deaf ? from : to));
            }
            case BROKEN_LINK -> links.betweenServers(random);
            case CLIENT_LINK -> links.fromClients(random);
            case MAJORITY_KILLED -> outages.loseMajority(rig::kill, server -> rig.start(List.of(server)), random);
            case MAJORITY_PAUSED -> outages.loseMajority(rig::freeze, server -> rig.thaw(List.of(server)), random);
            case MAJORITY_CUT -> cutMajority();
            case FREEZE_OTHERS -> outages.freezeOthers(random);
            case ROLLING_RESTART -> restartEach();
            case ADD_DRAIN -> addAndDrain();
        };
    }

    /** Lasts from well under an election's time to well over a lease's. */
    private String during(List<String> victims, Consumer<List<String>> begin, Consumer<List<String>> end) {
        begin.accept(victims);
        pause(300, 5000);
        end.accept(victims);
        return victims.toString();
    }

    /** Cuts off a minority, or one server from one other zone while the third zone hears both. */
    private String partition(String one, List<String> minority) {
        List<String> others = new ArrayList<>(rig.servers());
        others.removeAll(rig.zoneOf(one));
        if (random.nextInt(3) > 0) {
            return cut(minority + " from the rest", (from, to) -> minority.contains(from) != minority.contains(to));
        }
        List<String> zone = rig.zoneOf(others.get(random.nextInt(others.size())));
        return cut(
                one + " from " + zone,
                (from, to) -> (from.equals(one) && zone.contains(to)) || (to.equals(one) && zone.contains(from)));
    }

    private String cut(String detail, BiPredicate<String, String> blocks) {
        rig.cut(blocks);
        pause(2000, 7000);
        rig.heal(random.nextBoolean());
        return detail;
    }

    private String cutMajority() {
        List<String> away = new ArrayList<>();
        Runnable isolate = () -> {
            List<String> alone = List.copyOf(away);
            rig.cut((from, to) -> alone.contains(from) || alone.contains(to));
        };
        String detail = outages.loseMajority(
                servers -> {
                    away.addAll(servers);
                    isolate.run();
                },
                server -> {
                    away.remove(server);
                    isolate.run();
                },
                random);
        rig.heal(false);
        return detail;
    }

    private String wipe(String server) throws IOException {
        rig.kill(List.of(server));
        Folders.delete(rig.cluster.folder(server));
        rig.start(List.of(server));
        expectRebuild(server, "a server with an empty disk came back as a new one");
        return server;
    }

    private String restoreOldDisk(String server) throws IOException {
        Path folder = rig.cluster.folder(server);
        Path old = folder.resolveSibling(server + ".old");
        rig.kill(List.of(server));
        Folders.copy(folder, old);
        rig.start(List.of(server));
        recover();
        // It must acknowledge writes that the copy lacks.
        pause(2000, 4000);
        rig.kill(List.of(server));
        Folders.delete(folder);
        Files.move(old, folder);
        rig.start(List.of(server));
        expectRebuild(server, "a server with an old disk was rebuilt");
        return server;
    }

    private String damage(String server) throws IOException {
        rig.kill(List.of(server));
        String harm = Folders.damage(rig.cluster.folder(server), random);
        rig.start(List.of(server));
        // It is repaired in place if only rows or the log's end are hit, and otherwise comes back as a new server.
        ids.remove(server);
        return server + ", " + harm;
    }

    private void expectRebuild(String server, String what) {
        Long old = ids.remove(server);
        recorder.expect(
                DURABLE,
                what,
                Tasks.eventually(() -> !Objects.equals(watcher.ids().get(server), old)),
                server);
    }

    private String restartEach() {
        for (String server : rig.servers()) {
            rig.cluster.stopNode(server);
            rig.start(List.of(server));
            recover();
        }
        return rig.servers().toString();
    }

    private String addAndDrain() {
        String added = rig.add();
        recover();
        String drained = rig.zoneOf(added).getFirst();
        try (MeanderClient client = rig.cluster.connect()) {
            if (recorder.expect(
                    WHOLE, "a drain finished", Tasks.eventually(() -> isDrained(client, drained)), drained)) {
                rig.retire(drained);
            }
        }
        return added + " for " + drained;
    }

    private static boolean isDrained(MeanderClient client, String server) {
        try {
            return client.drain(server).getDone();
        } catch (MeanderException e) {
            return false;
        }
    }

    private void recover() {
        List<String> servers = rig.servers();
        // The status may be from before the fault, so it has to stay good for a while.
        boolean healthy = Tasks.eventually(() -> {
            servers.forEach(rig.cluster::pid);
            return !Tasks.within(Duration.ofSeconds(1), () -> !watcher.isHealthy(servers));
        });
        if (!healthy) {
            throw new LaunchException("the cluster has not recovered: " + watcher.trouble());
        }
        Map<String, Long> now = watcher.ids();
        Map<String, ?> changed = Maps.difference(ids, now).entriesDiffering();
        recorder.expect(
                DURABLE, "recoveries in which no sound disk was given up", changed.isEmpty(), changed.toString());
        ids.putAll(now);
    }

    private void pause(int leastMillis, int mostMillis) {
        Tasks.sleep(Duration.ofMillis(random.nextInt(leastMillis, mostMillis)));
    }
}

package dev.meander.check.fault;

import static dev.meander.check.history.Promise.DURABLE;
import static dev.meander.check.history.Promise.WHOLE;

import dev.meander.check.fault.Outages.Target;
import dev.meander.check.history.Event.Tally;
import dev.meander.check.history.Recorder;
import dev.meander.check.load.Probes;
import dev.meander.check.load.Tasks;
import dev.meander.launch.LaunchException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Faults of disks that the cluster must get over by itself, with every acknowledged write. */
final class Disks {
    private final Outages outages;
    private final Rig rig;
    private final Recorder recorder;
    private final Probes probes;
    private final Health health;
    private final RandomGenerator random;

    Disks(Outages outages, Health health, RandomGenerator random) {
        this.outages = outages;
        this.health = health;
        this.random = random;
        rig = outages.rig();
        recorder = outages.recorder();
        probes = outages.probes();
    }

    String wipe(String server) {
        rig.wipe(server);
        rig.start(List.of(server));
        health.expectRebuild(server, "a server with an empty disk came back as a new one");
        return server;
    }

    String oldDisk(String server) {
        rig.kill(List.of(server));
        rig.copyDisk(server);
        rig.start(List.of(server));
        health.await();
        // It must acknowledge writes that the copy lacks.
        Tasks.sleep(random, 2000, 4000);
        rig.restoreDisk(server);
        rig.start(List.of(server));
        health.expectRebuild(server, "a server with an old disk was rebuilt");
        return server;
    }

    /** The old copy meets only a replica that knows no better, while the one holder of the later writes is down. */
    String oldDiskAlone() {
        Target target = outages.target(random);
        String old = target.replicas().get(0);
        String holder = target.replicas().get(1);
        List<String> absent = List.of(target.replicas().get(2));
        int how = random.nextInt(3);
        switch (how) {
            case 0 -> rig.kill(absent);
            case 1 -> rig.freeze(absent);
            default -> rig.cut((from, to) -> absent.contains(from) || absent.contains(to));
        }
        if (random.nextBoolean()) {
            Tasks.sleep(Duration.ofSeconds(5));
        }
        rig.snapshot(old);
        expectService(target, "ground served beside a replica that was away");
        Tasks.sleep(random, 1000, 3000);
        rig.kill(List.of(old, holder));
        rig.restoreDisk(old);
        switch (how) {
            case 0 -> rig.start(absent);
            case 1 -> rig.thaw(absent);
            default -> rig.heal(true);
        }
        rig.start(List.of(old));
        Tasks.sleep(Duration.ofSeconds(5));
        outages.probe(target.sample());
        if (rig.servers().size() == 3) {
            outages.expectWaitFor(holder, target);
        }
        rig.start(List.of(holder));
        health.expectRebuild(old, "an old disk was rebuilt once the holder of its later writes was back");
        return old + " without " + holder + ", after " + absent.getFirst() + " was "
                + List.of("killed", "paused", "cut off").get(how);
    }

    /** All lose power, and one stays away. Of three, the other two cannot vouch for each other. */
    String oneStaysDown() {
        Target target = outages.target(random);
        String dead = target.replicas().getFirst();
        List<String> others = new ArrayList<>(rig.servers());
        rig.kill(others);
        others.remove(dead);
        rig.start(others);
        if (others.size() == 2) {
            Tasks.sleep(Duration.ofSeconds(5));
            outages.expectWaitFor(dead, target);
        } else {
            expectService(target, "a cluster came back from a kill of all with one server dead");
        }
        rig.start(List.of(dead));
        return dead;
    }

    /** Two replicas of some ground start before their volumes are mounted. Mounting hides what they wrote since. */
    String unmounted() {
        List<String> waiting = new ArrayList<>();
        return outages.killMajority(
                servers -> {
                    rig.kill(servers);
                    for (String server : servers) {
                        rig.copyDisk(server);
                        rig.wipe(server);
                    }
                    rig.start(servers);
                    waiting.addAll(servers);
                    Tasks.sleep(random, 3000, 6000);
                },
                server -> {
                    waiting.remove(server);
                    if (waiting.isEmpty()) {
                        // The first has given the ranges their majority, so they may have gone on without this one.
                        health.allowRebuild(server);
                    }
                    rig.restoreDisk(server);
                    rig.start(List.of(server));
                },
                random);
    }

    /** As after a wrong {@code chown}, which would not stop a server that runs as root. */
    String unreadable(List<String> servers) {
        String part = List.of("format", "log", "runs", "manifest").get(random.nextInt(4));
        boolean loop = random.nextBoolean();
        rig.kill(servers);
        Tasks.atOnce(servers, server -> {
            Path folder = rig.cluster.folder(server);
            Path path = folder.resolve("data").resolve(part);
            Path hidden = folder.resolveSibling(server + ".hidden");
            Folders.move(path, hidden);
            Folders.putObstacle(path, hidden, loop);
            String before = Folders.digest(folder.resolve("data"));
            boolean halted = halts(server);
            rig.kill(List.of(server));
            recorder.expect(
                    DURABLE,
                    "a server that could not read its folder halted and changed nothing",
                    halted && before.equals(Folders.digest(folder.resolve("data"))),
                    server + (halted ? " changed its folder" : " ran") + " without its " + part);
            Folders.delete(path);
            Folders.move(hidden, path);
        });
        rig.start(servers);
        return servers + ", " + part + (loop ? " a link to itself" : " of the wrong kind");
    }

    private boolean halts(String server) {
        try {
            rig.cluster.startNode(server);
        } catch (LaunchException ended) {
            return true;
        }
        return Tasks.within(
                Duration.ofSeconds(30), () -> rig.cluster.process(server).isEmpty());
    }

    String damage(String server) {
        rig.kill(List.of(server));
        String harm = Folders.damage(rig.cluster.folder(server), random);
        rig.start(List.of(server));
        // It is repaired in place if only rows or the log's end are hit, and otherwise comes back as a new server.
        health.allowRebuild(server);
        return server + ", " + harm;
    }

    /** The block that holds one item goes bad on one or two of its replicas. No server may give up its disk. */
    String badBlock(int copies, boolean thirdDown) {
        Target target = outages.target(random);
        byte[] mark = probes.mark(target.place());
        // Time for checkpoints to take it from the log to the rows.
        Tasks.sleep(Duration.ofSeconds(2));
        List<String> harmed = target.replicas().subList(0, copies);
        List<String> third = thirdDown ? target.replicas().subList(2, 3) : List.of();
        rig.kill(third);
        rig.kill(harmed);
        for (String server : harmed) {
            boolean hit = Folders.flipBitIn(mark, rig.cluster.folder(server).resolve("data/runs"));
            recorder.add(new Tally(DURABLE, "copies of a known item that got a bad block", hit ? 1 : 0));
        }
        rig.start(harmed);
        if (copies == 2 && thirdDown) {
            Tasks.sleep(Duration.ofSeconds(5));
            outages.probe(target.sample());
        } else {
            third.forEach(away -> outages.vouchIfItWaits(harmed.getFirst(), away, target));
            expectService(target, "ground served with a bad block");
        }
        rig.start(third);
        return harmed + (thirdDown ? " without " + third : "");
    }

    private void expectService(Target target, String what) {
        recorder.expect(WHOLE, what, probes.isServed(target.place()), target.replicas() + " " + outages.trouble());
    }
}

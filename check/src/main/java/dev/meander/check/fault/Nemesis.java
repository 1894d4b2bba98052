package dev.meander.check.fault;

import static dev.meander.check.history.Promise.WHOLE;

import dev.meander.check.history.Event.Calm;
import dev.meander.check.history.Event.Fault;
import dev.meander.check.history.Recorder;
import dev.meander.check.load.Tasks;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.launch.LaunchException;
import dev.meander.launch.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Injects one fault at a time and waits for full health in between. */
public final class Nemesis {
    private final Rig rig;
    private final Recorder recorder;

    private final Outages outages;
    private final Health health;
    private final Disks disks;
    private final Recoveries recoveries;
    private final Burdens burdens;
    private final ClockFaults clocks;
    private final Links links;
    private final Meters meters;
    private final RandomGenerator random;
    private final Consumer<String> progress;

    public Nemesis(Outages outages, long seed, Consumer<String> progress) {
        this.outages = outages;
        this.progress = progress;
        rig = outages.rig();
        recorder = outages.recorder();

        links = new Links(outages);
        meters = new Meters(rig, recorder);
        random = new SplittableRandom(seed);
        health = new Health(rig, recorder, outages.watcher());
        disks = new Disks(outages, health, random);
        recoveries = new Recoveries(outages, rig, recorder, health, random);
        burdens = new Burdens(outages, health, random);
        clocks = new ClockFaults(outages, random);
    }

    /** Injects each kind once, in random order, and then more until the time is up or the cluster fails to recover. */
    public void run(List<FaultKind> kinds, Duration duration) throws IOException {
        long end = recorder.now() + duration.toNanos();
        try {
            health.await();
            for (int round = 0; round == 0 || recorder.now() < end; round++) {
                List<FaultKind> order = new ArrayList<>(kinds);
                Collections.shuffle(order, random);
                for (FaultKind kind : order) {
                    if (round == 0 || recorder.now() < end) {
                        calm(1000, 4000);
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
        health.await();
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
            case ONE_STAYS_DOWN -> disks.oneStaysDown();
            case ZONE_STAYS_DOWN -> new SiteOutages(rig, outages, random).zoneStaysDown();
            case FADING_POWER -> new SiteOutages(rig, outages, random).fadingPower();
            case ZONE_AND_ONE -> new SiteOutages(rig, outages, random).zoneAndOne();
            case WIPE -> disks.wipe(one);
            case OLD_DISK -> disks.oldDisk(one);
            case OLD_DISK_ALONE -> disks.oldDiskAlone();
            case UNMOUNTED -> disks.unmounted();
            case UNREADABLE -> disks.unreadable(random.nextBoolean() ? minority : rig.servers());
            case DAMAGE -> disks.damage(one);
            case BAD_BLOCK -> disks.badBlock(1, true);
            case BAD_BLOCK_TWICE -> disks.badBlock(2, random.nextBoolean());
            case MAJORITY_LOST -> recoveries.loseMajority();
            case DEPOSED_SURVIVOR -> recoveries.loseHome(true);
            case STALE_SURVIVOR -> recoveries.loseHome(false);
            case SNAPSHOTS -> recoveries.restoreFromBarrier();
            case CLOSE_SNAPSHOTS -> recoveries.salvageCloseSnapshots();
            case PARTITION -> partition(one, minority);
            case ONE_WAY -> {
                boolean deaf = random.nextBoolean();
                yield cut(
                        minority + (deaf ? " hear nothing" : " are not heard"),
                        (from, to) -> minority.contains(deaf ? to : from) && !minority.contains(deaf ? from : to));
            }
            case BROKEN_LINK -> links.betweenServers(random);
            case CLIENT_LINK -> links.fromClients(random);
            case MAJORITY_KILLED -> outages.killMajority(rig::kill, server -> rig.start(List.of(server)), random);
            case MAJORITY_STAGGERED ->
                outages.loseMajority(this::killInTurn, server -> rig.start(List.of(server)), random);
            case MAJORITY_PAUSED -> outages.loseMajority(rig::freeze, server -> rig.thaw(List.of(server)), random);
            case MAJORITY_CUT -> cutMajority();
            case FREEZE_OTHERS -> outages.freezeOthers(random);
            case ROLLING_RESTART -> restartEach();
            case ADD_DRAIN -> addAndDrain();
            case TOO_MUCH_DATA -> burdens.tooMuchData(one);
            case DEAF_CALLERS -> burdens.deafCallers();
            case STRAY -> new Strays(rig, recorder).takeAddressOf(one, random);
            case CALM -> {
                calm(12_000, 15_000);
                yield "for items to expire";
            }
            case STOPPED_CLOCK -> clocks.stop();
            case WRONG_CLOCK -> clocks.skew(one);
        };
    }

    /** Lasts from well under an election's time to well over a lease's. */
    private String during(List<String> victims, Consumer<List<String>> begin, Consumer<List<String>> end) {
        begin.accept(victims);
        Tasks.sleep(random, 300, 5000);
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
        Tasks.sleep(random, 2000, 7000);
        rig.heal(random.nextBoolean());
        return detail;
    }

    /** So far apart that either must serve again without {@code vouch}. */
    private void killInTurn(List<String> two) {
        List<String> order = random.nextBoolean() ? two : two.reversed();
        rig.kill(List.of(order.getFirst()));
        Tasks.sleep(random, 4000, 5000);
        rig.kill(List.of(order.getLast()));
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

    private String restartEach() {
        for (String server : rig.servers()) {
            rig.cluster.stopNode(server);
            rig.start(List.of(server));
            health.await();
        }
        return rig.servers().toString();
    }

    private String addAndDrain() {
        String added = rig.add();
        health.await();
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

    private void calm(int leastMillis, int mostMillis) {
        long start = recorder.now();
        Tasks.sleep(random, leastMillis, mostMillis);
        recorder.add(new Calm(start, recorder.now()));
    }
}

package dev.meander.check.fault;

import static dev.meander.check.history.Promise.DURABLE;
import static dev.meander.check.history.Promise.WHOLE;
import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.ObjectArrays;
import dev.meander.check.fault.Outages.Target;
import dev.meander.check.history.Event;
import dev.meander.check.history.Event.Loss;
import dev.meander.check.history.Event.Range;
import dev.meander.check.history.Event.Tally;
import dev.meander.check.history.Recorder;
import dev.meander.check.load.Tasks;
import dev.meander.launch.LaunchException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Faults that take an operator and {@code meander recover}, and after which some recent writes may be gone. */
record Recoveries(Outages outages, Rig rig, Recorder recorder, Health health, RandomGenerator random) {
    private static final int MAX_PLANS = 3;
    /** Past the default retention. */
    private static final Duration NOTES_FORGOTTEN = Duration.ofSeconds(35);

    /**
     * One replica of some ground loses its disk, and another is away until it has been given up. Half the time the
     * survivor has missed the last seconds.
     */
    String loseMajority() {
        Tasks.sleep(Loss.SPREAD);
        Target target = outages.target(random);
        String wiped = target.replicas().get(0);
        List<String> away = target.replicas().subList(1, 2);
        List<String> lagging = random.nextBoolean() ? target.replicas().subList(2, 3) : List.of();
        boolean paused = random.nextBoolean();
        long since = recorder.now() - Loss.SPREAD.toNanos();
        if (!lagging.isEmpty()) {
            rig.kill(lagging);
            Tasks.sleep(random, 3000, 5000);
        }
        rig.freeze(away);
        rig.wipe(wiped);
        rig.kill(paused ? List.of() : away);
        long until = recorder.now();
        rig.start(lagging);
        rig.start(List.of(wiped));
        outages.probe(target.sample());

        Recovered recovered = recover(target);
        Set<Long> announced = lostRanges(recovered.plan);
        long start = recovered.start;
        JsonNode report = recovered.report;
        recorder.add(new Loss(since, until, start, List.copyOf(lostRanges(report)), setBack(report)));
        recorder.expect(
                DURABLE,
                "recover had announced every range that it brought back",
                !announced.isEmpty() && announced.containsAll(lostRanges(report)),
                announced + " before, and then " + report);

        Path folder = rig.cluster.folder(away.getFirst());
        long kept = Folders.setAside(folder);
        if (paused) {
            rig.thaw(away);
        } else {
            rig.start(away);
        }
        health.allowRebuild(wiped);
        health.expectRebuild(away.getFirst(), "a server that recover gave up came back as a new one");
        recorder.expect(DURABLE, "  and kept its old folder", Folders.setAside(folder) > kept, folder.toString());
        expectNothingLeft();
        return wiped + " wiped, " + away + (paused ? " paused, " : " killed, ") + lagging + " behind";
    }

    /**
     * A home's leader stops amid writes. The other two go on without it, and lose their disks. A leader that was paused then
     * wakes to the requests that have waited for it. For one that was killed, the recovery waits until the ground has forgotten
     * what it has missed.
     */
    String loseHome(boolean paused) {
        Tasks.sleep(Loss.SPREAD);
        Target target = outages.target(random);
        List<Range> homes = target.layout().ranges().stream()
                .filter(range -> range.kind().equals("home") && range.replicas().contains(range.leader()))
                .toList();
        Range home = homes.get(random.nextInt(homes.size()));
        List<String> survivor = List.of(home.leader());
        List<String> wiped = home.replicas().stream()
                .filter(not(survivor::contains))
                .limit(2)
                .toList();

        long since = recorder.now() - Loss.SPREAD.toNanos();
        if (paused) {
            rig.freeze(survivor);
            Tasks.sleep(random, 3000, 4500);
        } else {
            rig.kill(survivor);
            Tasks.sleep(random, 3000, 5000);
        }
        rig.kill(wiped);
        long until = recorder.now();
        wiped.forEach(rig::wipe);
        wiped.forEach(health::allowRebuild);
        if (paused) {
            rig.thaw(survivor);
        } else {
            rig.start(survivor);
        }
        rig.start(wiped);
        Tasks.sleep(paused ? Duration.ZERO : NOTES_FORGOTTEN);

        Recovered recovered = recover(target);
        JsonNode report = recovered.report;
        recorder.add(new Loss(since, until, recovered.start, List.copyOf(lostRanges(report)), setBack(report)));
        expectNothingLeft();
        return wiped + " wiped, " + survivor + " behind";
    }

    /**
     * Every disk is copied within a barrier, and all are set back to those copies. The servers are killed before the
     * barrier's end, so no write may be lost at all.
     */
    String restoreFromBarrier() {
        Target target = outages.target(random);
        Commands.report(rig.cluster, "snapshot", "end", beginBarrier(target));
        recorder.expect(
                WHOLE, "writes went on after a barrier", outages.probes().isServed(target.place()), "");

        String barrier = beginBarrier(target);
        // Over a beat apart, so that each proves the last one old.
        List<String> servers = copyAndKillAll(1200, 2500);
        restore(servers, target);
        JsonNode report = recover(target).report;
        recorder.expect(
                DURABLE,
                "recover took the snapshots of a barrier as they were",
                report.required("barrier").asString().equals(barrier)
                        && report.required("disagreements").asLong() == 0,
                report.toString());
        expectNothingLeft();
        return servers.toString();
    }

    private String beginBarrier(Target target) {
        String barrier = Commands.report(rig.cluster, "snapshot", "begin")
                .required("barrier")
                .asString();
        recorder.expect(
                WHOLE,
                "a barrier refused a write, and answered a search",
                !outages.probes().put(target.place()) && outages.probes().search(target.place()),
                barrier);
        return barrier;
    }

    /** Without a barrier. The closer together the copies are taken, the harder an old one is to tell. */
    String salvageCloseSnapshots() {
        Target target = outages.target(random);
        long since = recorder.now();
        List<String> servers = copyAndKillAll(1, 60);
        long until = recorder.now();
        restore(servers, target);
        recorder.add(new Loss(since, until, until, null, setBack(recover(target, "--salvage").report)));
        expectNothingLeft();
        return servers.toString();
    }

    /** Gives the order in which their disks were copied. */
    private List<String> copyAndKillAll(int leastGapMillis, int mostGapMillis) {
        List<String> servers = new ArrayList<>(rig.servers());
        Collections.shuffle(servers, random);
        for (String server : servers) {
            rig.snapshot(server);
            Tasks.sleep(random, leastGapMillis, mostGapMillis);
        }
        rig.kill(servers);
        return servers;
    }

    private void restore(List<String> servers, Target target) {
        servers.forEach(rig::restoreDisk);
        servers.forEach(health::allowRebuild);
        rig.start(servers);
        outages.probe(target.sample());
    }

    /** @param start when the run that gave the report began */
    private record Recovered(JsonNode plan, long start, JsonNode report) {}

    /** For some time after a failure, more ranges may stop between a plan and its run, which then changes nothing. */
    private Recovered recover(Target target, String... options) {
        for (int attempt = 1; ; attempt++) {
            JsonNode plan = Commands.report(rig.cluster, "recover");
            long start = recorder.now();
            String[] consent = {
                "--accept-loss",
                "--plan",
                plan.required("plan").asString(),
                "--unsure-dir",
                rig.cluster.dir().toString()
            };
            try {
                JsonNode report =
                        Commands.report(rig.cluster, "recover", ObjectArrays.concat(consent, options, String.class));
                recorder.add(new Event.Recovery(start, recorder.now()));
                judge(target, report);
                return new Recovered(plan, start, report);
            } catch (LaunchException e) {
                if (attempt == MAX_PLANS
                        || !Commands.lastWords(rig.cluster, "recover").contains("no longer what plan")) {
                    throw e;
                }
            }
        }
    }

    private void judge(Target target, JsonNode report) {
        recorder.expect(
                WHOLE,
                "recover returned when the cluster served",
                outages.probes().search(target.place()),
                "" + report);
        for (String what : List.of("set_back", "lost", "unsure")) {
            recorder.add(new Tally(
                    DURABLE,
                    "items that recover listed as " + what.replace('_', ' '),
                    report.required("items_" + what).required("count").asLong()));
        }
    }

    private void expectNothingLeft() {
        health.await();
        JsonNode report = Commands.report(rig.cluster, "recover");
        recorder.expect(
                DURABLE,
                "recover found nothing more to do",
                !report.required("needed").asBoolean(),
                report.toString());
    }

    /** An unsure item may be in the cluster too, with an older row than the file has. */
    private static List<String> setBack(JsonNode report) {
        return Stream.of("/items_set_back/first", "/items_unsure/first")
                .flatMap(list -> report.requiredAt(list).valueStream())
                .map(item -> item.required("layer").asString() + "/"
                        + item.required("id").asString())
                .toList();
    }

    private static Set<Long> lostRanges(JsonNode report) {
        return report.required("ranges")
                .valueStream()
                .map(range -> range.required("id").asLong())
                .collect(toSet());
    }
}

package dev.meander.check;

import dev.meander.check.fault.Backups;
import dev.meander.check.fault.FaultKind;
import dev.meander.check.fault.Folders;
import dev.meander.check.fault.Nemesis;
import dev.meander.check.fault.Outages;
import dev.meander.check.fault.Rig;
import dev.meander.check.fault.Standbys;
import dev.meander.check.history.Event.Calm;
import dev.meander.check.history.Promise;
import dev.meander.check.history.Recorder;
import dev.meander.check.judge.Judge;
import dev.meander.check.judge.Verdicts;
import dev.meander.check.load.Archive;
import dev.meander.check.load.Clients;
import dev.meander.check.load.Import;
import dev.meander.check.load.Load;
import dev.meander.check.load.Probes;
import dev.meander.check.load.Tasks;
import dev.meander.check.load.Watcher;
import dev.meander.check.load.Workload;
import dev.meander.check.load.World;
import dev.meander.client.ClientOptions;
import dev.meander.client.MeanderClient;
import dev.meander.launch.ClusterOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;

/** Records a run under faults, and judges the record. */
@Command(
        name = "check",
        description = "Inject faults into a cluster of its own, and check what clients saw against each promise."
                + " With --join or --cluster, check that cluster instead, and leave the faults to you.")
public final class CheckCommand implements Callable<Integer> {
    private static final String HISTORY = "history.jsonl";

    /** Little memory, and ranges of many pages. */
    private static final Map<String, String> COLD_SETTINGS = Map.of("memory.mb", "8", "range.max-items", "1000");

    @Option(names = "--seed", description = "Chooses the load and the faults. Default: 1.")
    private long seed = 1;

    @Option(
            names = "--duration",
            paramLabel = "SECONDS",
            description = "Default: 60. A run also lasts until each fault has come once.")
    private int seconds = 60;

    @Option(names = "--nodes", paramLabel = "N", description = "Servers, from 3 to 30. Default: 6.")
    private int nodes = 6;

    @Option(
            names = "--faults",
            split = ",",
            paramLabel = "FAULT",
            completionCandidates = FaultLabels.class,
            description =
                    "all (the default), none, or some of: ${COMPLETION-CANDIDATES}. The last two need a C compiler, and are not among all.")
    private @Nullable List<String> faults;

    @Option(names = "--import", description = "In place of the usual load, import new items all the time.")
    private boolean importing;

    @Option(names = "--cold", description = "Beside the load, keep small items of three times the servers' memory.")
    private boolean cold;

    @Option(
            names = "--backups",
            description = "Beside the load, take backups and keep an archive, and check what a restore of each gives.")
    private boolean backingUp;

    @Option(
            names = "--standby",
            description =
                    "Beside the load, mirror into one standby after another, and check what each holds once it is promoted.")
    private boolean mirroring;

    @Option(names = "--rate", paramLabel = "N", description = "About this many calls or rows a second. Default: 1000.")
    private int rate = 1000;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting for its own cluster.")
    private Map<String, String> settings = new LinkedHashMap<>();

    @Option(names = "--port", description = "Its own cluster uses 200 ports from here. Default: any free ones.")
    private int port;

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "Keep the record, logs and data here. Default: a temporary folder, kept only on a violation.")
    private @Nullable Path dir;

    @Option(names = "--http", paramLabel = "URL", description = "With --join, a gateway without TLS for some calls.")
    private @Nullable URI http;

    @Option(names = "--history", paramLabel = "FILE", description = "Run nothing, and judge this earlier record.")
    private @Nullable Path history;

    @Option(names = "--json", description = "Print the verdicts as JSON.")
    private boolean json;

    @Mixin
    private ClusterOptions target = new ClusterOptions();

    @Spec
    private CommandSpec spec = CommandSpec.create();

    static final class FaultLabels implements Iterable<String> {
        @Override
        public Iterator<String> iterator() {
            return Arrays.stream(FaultKind.values()).map(FaultKind::label).iterator();
        }
    }

    @Override
    public Integer call() throws IOException {
        if (history != null) {
            return report(history);
        }
        List<FaultKind> kinds =
                FaultKind.parse(Objects.requireNonNullElse(faults, List.of(target.given() ? "none" : "all")));
        if (target.given() && !kinds.isEmpty()) {
            throw new IllegalArgumentException(
                    "faults are injected only into the check's own cluster; give --faults none");
        }
        if (target.given() && (cold || backingUp || mirroring)) {
            throw new IllegalArgumentException("--cold, --backups and --standby need the check's own cluster");
        }
        if (nodes < 3 || nodes > 30 || seconds < 0 || rate < 1) {
            throw new IllegalArgumentException(
                    "--nodes must be from 3 to 30, --duration at least 0 and --rate at least 1");
        }
        Path folder = dir == null ? Files.createTempDirectory("meander-check") : Files.createDirectories(dir);
        Path record = folder.resolve(HISTORY);
        if (Files.exists(record)) {
            throw new IllegalArgumentException(folder + " holds an earlier run; choose another --dir");
        }
        say("Recording to " + record);
        if (target.given()) {
            run(
                    record,
                    target.clientOptions(),
                    target.local().map(local -> URI.create(local.http())).orElse(http),
                    null,
                    kinds);
        } else {
            if (importing) {
                settings.putIfAbsent("range.max-items", Integer.toString(Import.rangeItems(rate)));
            }
            if (cold) {
                COLD_SETTINGS.forEach(settings::putIfAbsent);
            }
            try (Rig rig = new Rig(folder.resolve("cluster"), nodes, port, settings, kinds)) {
                rig.open();
                run(record, ClientOptions.of(rig.cluster.addresses()), URI.create(rig.cluster.http()), rig, kinds);
            }
        }
        int status = report(record);
        if (status == 0 && dir == null) {
            Folders.delete(folder);
        }
        return status;
    }

    private void run(
            Path record, ClientOptions options, @Nullable URI gateway, @Nullable Rig rig, List<FaultKind> kinds)
            throws IOException {
        try (MeanderClient client = target.connect(options)) {
            // A wrong address or token is the user's mistake, and no violation.
            client.status();
        }
        World world =
                new World(HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextInt()), rig != null);
        try (Recorder recorder = new Recorder(record);
                Watcher watcher = new Watcher(recorder, target.connect(options.withTimeout(Duration.ofSeconds(2))));
                Clients clients = new Clients(recorder, options, target::connect, gateway)) {
            Probes probes = new Probes(clients, world);
            try (Load load = importing ? new Import(clients, world, seed) : new Workload(clients, world, seed);
                    Archive archive = cold && rig != null
                            ? new Archive(clients, world, seed, rig.megabytesBeyondMemory())
                            : null;
                    Backups backups = backingUp && rig != null ? new Backups(rig, recorder, clients, seed) : null;
                    Standbys standbys = mirroring && rig != null ? new Standbys(rig, recorder, clients, seed) : null) {
                if (archive != null) {
                    archive.start(recorder, 0.2 * rate);
                }
                load.start(rate);
                if (backups != null) {
                    backups.start(!kinds.contains(FaultKind.WRONG_CLOCK) && !kinds.contains(FaultKind.STOPPED_CLOCK));
                }
                if (standbys != null) {
                    standbys.start();
                }
                say("The load is running, in layers that begin with check-" + world.run());
                if (rig == null || kinds.isEmpty()) {
                    long start = recorder.now();
                    Tasks.sleep(Duration.ofSeconds(seconds));
                    if (rig != null) {
                        recorder.add(new Calm(start, recorder.now()));
                    }
                } else {
                    new Nemesis(new Outages(rig, recorder, watcher, probes, load.places()), seed, this::say)
                            .run(kinds, Duration.ofSeconds(seconds));
                }
            }
            say("The load has ended. Reading everything back");
            recorder.expect(
                    Promise.DURABLE,
                    "a final export, search, counts and gets that agree",
                    Tasks.eventually(probes::readEverything),
                    watcher.trouble());
        }
    }

    private int report(Path record) throws IOException {
        Verdicts verdicts = Judge.judge(Recorder.read(record));
        PrintWriter out = spec.commandLine().getOut();
        if (json) {
            Map<String, Object> result = new LinkedHashMap<>();
            result.put("violations", verdicts.violations());
            result.put("promises", verdicts.all());
            out.println(new JsonMapper().writeValueAsString(result));
        } else {
            out.print(verdicts.text());
        }
        out.flush();
        return verdicts.violations() == 0 ? 0 : 1;
    }

    private void say(String line) {
        spec.commandLine().getErr().println(line);
    }
}

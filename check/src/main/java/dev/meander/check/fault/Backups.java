package dev.meander.check.fault;

import static dev.meander.check.history.Promise.DURABLE;

import dev.meander.check.history.Recorder;
import dev.meander.check.load.Clients;
import dev.meander.check.load.Crew;
import dev.meander.check.load.Tasks;
import dev.meander.client.MeanderClient;
import dev.meander.launch.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * Takes one backup after another beside the load and the faults. Each is restored into a spare cluster, and what that
 * then holds is recorded as one read of the first, which lasted as long as the backup.
 */
public final class Backups implements AutoCloseable {
    /** The exit codes with which the two commands refuse to do again what they have finished. */
    private static final int FOLDER_TAKEN = 2;

    private static final int NOT_EMPTY = 4;

    private final Rig rig;
    private final Recorder recorder;
    private final Clients clients;
    private final LocalCluster spare;
    private final Crew crew;
    private int taken;

    public Backups(Rig rig, Recorder recorder, Clients clients, long seed) {
        this.rig = rig;
        this.recorder = recorder;
        this.clients = clients;
        spare = rig.startSpare();
        crew = new Crew(seed);
    }

    public void start() {
        crew.repeat(0.3, this::takeAndRestore);
    }

    private void takeAndRestore(RandomGenerator random) {
        Path folder = rig.cluster.dir().resolveSibling("backup-" + taken++);
        long start = recorder.now();
        if (!complete(rig.cluster, "backup", folder, FOLDER_TAKEN, random)) {
            return;
        }
        long end = recorder.now();
        try (MeanderClient client = spare.connect()) {
            if (complete(spare, "restore", folder, NOT_EMPTY, random)) {
                clients.readRestored(client, start, end);
                Folders.delete(folder);
            }
            client.layers().keySet().forEach(client::dropLayer);
        }
    }

    /** Runs the command until it has finished. Half the time its first run is killed, so that the next resumes. */
    private boolean complete(LocalCluster cluster, String command, Path folder, int finished, RandomGenerator random) {
        boolean killed = random.nextBoolean();
        if (killed) {
            Commands.run(cluster, Duration.ofMillis(random.nextInt(500, 3000)), command, folder.toString());
        }
        boolean done = Tasks.eventually(() -> {
            int code = Commands.run(cluster, Tasks.PATIENCE, command, folder.toString());
            return code == 0 || (killed && code == finished);
        });
        return recorder.expect(DURABLE, "a " + command + " finished", done, "see " + cluster.log(command));
    }

    @Override
    public void close() {
        crew.close();
    }
}

package dev.meander.check.fault;

import static dev.meander.check.history.Promise.DURABLE;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.meander.check.history.Recorder;
import dev.meander.check.load.Clients;
import dev.meander.check.load.Crew;
import dev.meander.check.load.Tasks;
import dev.meander.client.MeanderClient;
import dev.meander.launch.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.random.RandomGenerator;

/**
 * Takes one backup after another beside the load and the faults. Each is restored into a spare cluster, and what that
 * then holds is recorded as one read of the first, which lasted as long as the backup. After each comes a restore from an archive, which is a read of the two seconds around its time.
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
    private final Archives archives;
    private int taken;

    public Backups(Rig rig, Recorder recorder, Clients clients, long seed) {
        this.rig = rig;
        this.recorder = recorder;
        this.clients = clients;
        spare = rig.startSpare();
        crew = new Crew(seed);
        archives = new Archives(rig.cluster);
    }

    /** {@code rightClocks}: whether no fault will touch a wall clock, without which a restore's time means nothing */
    public void start(boolean rightClocks) {
        crew.repeat(0.3, random -> {
            takeAndRestore(random);
            if (rightClocks) {
                archives.anyRecentTime(random).ifPresent(time -> restoreTo(time, random));
            }
        });
        if (rightClocks) {
            crew.repeat(
                    1,
                    random -> recorder.expect(
                            DURABLE,
                            "an archive ran until it was killed",
                            archives.runForAWhile(random),
                            "see " + rig.cluster.log("archive")));
        }
    }

    private void restoreTo(Instant time, RandomGenerator random) {
        long then = recorder.now() - Duration.between(time, Instant.now()).toNanos();
        Tasks.sleep(Archives.SLACK);
        long slack = Archives.SLACK.toNanos();
        boolean done = restore(then - slack, then + slack, random, archives.folder.toString(), "--as-of=" + time);
        recorder.expect(DURABLE, "a time was restored from the archive", done, "the time " + time);
    }

    private void takeAndRestore(RandomGenerator random) {
        Path folder = rig.cluster.dir().resolveSibling("backup-" + taken++);
        long start = recorder.now();
        if (!complete(rig.cluster, "backup", FOLDER_TAKEN, random, folder.toString())) {
            return;
        }
        if (restore(start, recorder.now(), random, folder.toString())) {
            Folders.delete(folder);
        }
    }

    @CanIgnoreReturnValue
    private boolean restore(long start, long end, RandomGenerator random, String... arguments) {
        try (MeanderClient client = spare.connect()) {
            boolean done = complete(spare, "restore", NOT_EMPTY, random, arguments);
            if (done) {
                clients.readRestored(client, start, end);
            }
            client.layers().keySet().forEach(client::dropLayer);
            return done;
        }
    }

    /** Runs the command until it has finished. Half the time its first run is killed, so that the next resumes. */
    private boolean complete(
            LocalCluster cluster, String command, int finished, RandomGenerator random, String... arguments) {
        boolean killed = random.nextBoolean();
        if (killed) {
            Commands.run(cluster, Duration.ofMillis(random.nextInt(500, 3000)), command, arguments);
        }
        boolean done = Tasks.eventually(() -> {
            int code = Commands.run(cluster, Tasks.PATIENCE, command, arguments);
            return code == 0 || (killed && code == finished);
        });
        return recorder.expect(DURABLE, "a " + command + " finished", done, "see " + cluster.log(command));
    }

    @Override
    public void close() {
        crew.close();
    }
}

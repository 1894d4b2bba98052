package dev.meander.check.fault;

import static dev.meander.check.history.Promise.DURABLE;

import dev.meander.check.history.Recorder;
import dev.meander.check.load.Clients;
import dev.meander.check.load.Crew;
import dev.meander.check.load.Tasks;
import dev.meander.client.MeanderClient;
import dev.meander.launch.LocalCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/**
 * Gives the cluster one standby after another, beside the load and the faults. Its mirror and its server are killed a few times, and it is then
 * promoted under a running mirror. What it holds is recorded as one read of the cluster, from the time that the promotion has printed.
 */
public final class Standbys implements AutoCloseable {
    /** The exit code of a mirror that is refused. */
    private static final int CONFLICT = 4;

    /** That time is in whole milliseconds, and is turned into the record's. */
    private static final Duration SLACK = Duration.ofMillis(20);

    private static final Pattern RECOVERY = Pattern.compile("--accept-recovery ([0-9]+)");

    private final Rig rig;
    private final Recorder recorder;
    private final Clients clients;
    private final Crew crew;

    public Standbys(Rig rig, Recorder recorder, Clients clients, long seed) {
        this.rig = rig;
        this.recorder = recorder;
        this.clients = clients;
        this.crew = new Crew(~seed);
    }

    public void start() {
        crew.repeat(1, random -> rig.withStandby(standby -> mirrorAndPromote(standby, random)));
    }

    private void mirrorAndPromote(LocalCluster standby, RandomGenerator random) {
        for (int kills = random.nextInt(3); kills > 0; kills--) {
            int code = mirror(standby, Duration.ofMillis(random.nextInt(1000, 8000)));
            recorder.expect(DURABLE, "a mirror ran until it was killed", code == Commands.KILLED, lastWords(standby));
        }
        CompletableFuture<Integer> last = CompletableFuture.supplyAsync(
                () -> mirror(standby, Tasks.PATIENCE.multipliedBy(3)),
                Thread.ofPlatform().daemon()::start);
        try (MeanderClient client = standby.connect()) {
            boolean whole = Tasks.eventually(() -> client.status().getMirror().getCompleteUntilMs() != 0);
            recorder.expect(DURABLE, "a standby got a whole copy", whole, lastWords(standby));
            if (random.nextBoolean()) {
                standby.killNode(standby.names().getFirst());
                standby.startNode(standby.names().getFirst());
            }
            Tasks.sleep(random, 0, 8000);
            JsonNode until =
                    Commands.report(standby, "promote", "--accept-loss").get("complete_until");
            if (whole) {
                Duration lag = Duration.between(Instant.parse(until.asString()), Instant.now());
                long end = recorder.now();
                clients.readPromoted(client, end - lag.plus(SLACK).toNanos(), end);
            }
        }
        recorder.expect(DURABLE, "a promotion ended the mirror", last.join() == CONFLICT, lastWords(standby));
    }

    /** A mirror stops at each recovery of its source. It is then started again, as by an operator who accepts the loss. */
    private int mirror(LocalCluster standby, Duration limit) {
        for (String accepted = "0"; ; ) {
            int code = Commands.run(
                    standby, limit, "mirror", "--from-cluster=" + rig.cluster.dir(), "--accept-recovery=" + accepted);
            Matcher recovery = RECOVERY.matcher(lastWords(standby));
            if (code != CONFLICT || !recovery.find() || recovery.group(1).equals(accepted)) {
                return code;
            }
            accepted = recovery.group(1);
        }
    }

    private static String lastWords(LocalCluster standby) {
        return Commands.lastWords(standby, "mirror");
    }

    @Override
    public void close() {
        crew.close();
    }
}

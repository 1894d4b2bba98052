package dev.meander.check.fault;

import dev.meander.check.load.Tasks;
import dev.meander.launch.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;

/** Keeps an archive of the cluster, whose process is killed every few seconds, and picks times to restore from it. */
final class Archives {
    /** What a restore promises. */
    static final Duration SLACK = Duration.ofSeconds(1);

    /** Well within what is kept, so that no base is pruned under its restore. */
    private static final Duration RECENT = Duration.ofSeconds(30);

    final Path folder;

    private final LocalCluster cluster;

    Archives(LocalCluster cluster) {
        this.cluster = cluster;
        this.folder = cluster.dir().resolveSibling("archive");
    }

    /** Gives whether it has run until it was killed. */
    boolean runForAWhile(RandomGenerator random) {
        int code = Commands.run(
                cluster,
                Duration.ofMillis(random.nextInt(1000, 15_000)),
                "archive",
                folder.toString(),
                "--base-every=20s",
                "--keep=10m");
        Tasks.sleep(Duration.ofMillis(random.nextInt(4000)));
        return code == Commands.KILLED;
    }

    /** Empty while it has no whole base. */
    Optional<Instant> anyRecentTime(RandomGenerator random) {
        if (Files.notExists(folder.resolve("archive.json"))) {
            return Optional.empty();
        }
        JsonNode shown = Commands.report(cluster, "archive", folder.toString(), "--show");
        if (shown.get("until").isNull()) {
            return Optional.empty();
        }
        Instant until = Instant.parse(shown.get("until").asString());
        long millis = Math.min(
                RECENT.toMillis(),
                Duration.between(Instant.parse(shown.get("from").asString()), until)
                        .toMillis());
        return Optional.of(until.minusMillis(random.nextLong(millis + 1)));
    }
}

package dev.meander.launch;

import com.google.common.base.CharMatcher;
import dev.meander.client.ClientOptions;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.wire.ClusterStatus;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.StatusRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;

/** Waits until the named servers of a local cluster are up, and every range serves. */
final class Readiness {
    private static final Set<String> RUNNING_STATES = Set.of("up", "full", "draining", "drained");

    private Readiness() {}

    static void await(Path dir, List<Starting> started, List<String> names, Duration patience) {
        started.forEach(process -> process.awaitListening(patience));
        AtomicReference<String> wrong = new AtomicReference<>("");
        ClusterFile file = ClusterFile.read(dir);
        try (MeanderClient client = MeanderClient.connect(ClientOptions.of(file.addresses())
                .withCluster(JoinedFile.clusterOfMost(dir, file.names()))
                .withTimeout(Duration.ofSeconds(2)))) {
            boolean serving = Starting.poll(patience, () -> {
                started.forEach(Starting::requireAlive);
                List<String> staying = new ArrayList<>(names);
                started.stream().filter(Starting::hasLeft).forEach(process -> staying.remove(process.name()));
                wrong.set(whyNotServing(client, staying));
                return "".equals(wrong.get());
            });
            if (!serving) {
                throw new LaunchException("the cluster does not serve after " + patience.toSeconds() + " s: "
                        + wrong.get() + ". The logs are in " + dir.resolve("logs"));
            }
        }
    }

    private static String whyNotServing(MeanderClient client, List<String> names) {
        ClusterStatus status;
        try {
            status = client.control(ControlRequest.newBuilder()
                            .setStatus(StatusRequest.newBuilder().setWithoutRanges(true))
                            .build())
                    .getStatus();
        } catch (MeanderException e) {
            return "no status (" + e.getMessage() + ")";
        }
        List<String> missing = new ArrayList<>(names);
        status.getNodesList().stream()
                .filter(node -> RUNNING_STATES.contains(node.getState()))
                .forEach(node -> missing.remove(node.getName()));
        if (!status.getCurrent() || !status.getServing()) {
            return status.getProblemsCount() == 0
                    ? "some ranges lack replicas or a leader"
                    : status.getProblems(0).getWhat() + " "
                            + CharMatcher.is('.')
                                    .trimTrailingFrom(status.getProblems(0).getRemedy());
        }
        return missing.isEmpty() ? "" : "not up: " + String.join(", ", missing);
    }
}

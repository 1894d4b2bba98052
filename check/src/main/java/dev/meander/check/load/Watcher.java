package dev.meander.check.load;

import dev.meander.check.history.Cells;
import dev.meander.check.history.Event.Layout;
import dev.meander.check.history.Event.Range;
import dev.meander.check.history.Recorder;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.wire.ClusterStatus;
import dev.meander.wire.WireSpan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Records the cluster's status a few times a second. */
public final class Watcher implements AutoCloseable {
    private final Recorder recorder;
    private final MeanderClient client;
    private final Crew crew = new Crew(0);
    private final Map<String, Long> ids = new ConcurrentHashMap<>();
    private volatile List<String> problems = List.of();
    private volatile List<String> notices = List.of();

    /** Closes the client when it is closed. */
    public Watcher(Recorder recorder, MeanderClient client) {
        this.recorder = recorder;
        this.client = client;
        crew.repeat(4, _ -> look());
    }

    /** A new status from the control range, if it answers. */
    private Optional<ClusterStatus> look() {
        try {
            ClusterStatus status = client.status();
            recorder.add(layout(status));
            problems = status.getProblemsList().stream()
                    .map(ClusterStatus.Problem::getWhat)
                    .toList();
            notices = status.getNoticesList().stream()
                    .map(ClusterStatus.Problem::getWhat)
                    .toList();
            if (status.getCurrent()) {
                status.getNodesList().forEach(node -> ids.put(node.getName(), node.getId()));
            }
            return Optional.of(status).filter(ClusterStatus::getCurrent);
        } catch (MeanderException e) {
            problems = List.of("no status: " + e.getMessage());
            notices = List.of();
            return Optional.empty();
        }
    }

    /** Waits for a status in which every range serves. */
    public Optional<Layout> awaitLayout() {
        List<ClusterStatus> serving = new ArrayList<>();
        Tasks.eventually(() -> {
            look().filter(ClusterStatus::getServing).ifPresent(serving::add);
            return !serving.isEmpty();
        });
        return serving.stream().findFirst().map(this::layout);
    }

    /** Whether these servers are up, every range has all its replicas, and no link is broken. */
    public boolean isHealthy(List<String> servers) {
        return look().filter(status -> status.getServing() && status.getProblemsCount() == 0)
                .filter(status -> status.getNoticesList().stream()
                        .noneMatch(notice -> notice.getWhat().startsWith("Broken links")))
                .filter(status -> status.getNodesList().stream()
                        .filter(node -> node.getState().equals("up"))
                        .map(ClusterStatus.Node::getName)
                        .toList()
                        .containsAll(servers))
                .isPresent();
    }

    /** By name. A server gets a new id when it starts again empty. */
    public Map<String, Long> ids() {
        return Map.copyOf(ids);
    }

    /** What the last status said was wrong. */
    public List<String> problems() {
        return problems;
    }

    /** What else the last status that came has pointed out. */
    public List<String> notices() {
        return notices;
    }

    public String trouble() {
        return problems.toString();
    }

    private Layout layout(ClusterStatus status) {
        List<Range> ranges = status.getRangesList().stream().map(Watcher::range).toList();
        return new Layout(
                recorder.now(), status.getCurrent(), ranges, status.getSplits(), status.getMerges(), status.getMoves());
    }

    private static Range range(ClusterStatus.Range range) {
        WireSpan span = range.getSpan();
        return new Range(
                range.getId(),
                range.getKind(),
                Cells.ofSpan(span.getStartCell(), span.getEndCell(), span.getEndHash()),
                range.getLeader(),
                // A replica on a disk that has been replaced still has its server's address.
                Stream.concat(range.getReplicasList().stream(), range.getOldDisksList().stream())
                        .toList(),
                List.copyOf(range.getLearnersList()));
    }

    @Override
    public void close() {
        try (client) {
            crew.close();
        }
    }
}

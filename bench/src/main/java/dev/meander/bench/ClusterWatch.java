package dev.meander.bench;

import static com.google.common.base.Preconditions.checkArgument;

import dev.meander.bench.report.Tally;
import dev.meander.bench.report.Tally.Count;
import dev.meander.client.MeanderClient;
import dev.meander.geo.Geo;
import dev.meander.geo.Position;
import dev.meander.wire.ClusterStatus;
import dev.meander.wire.ControlReply;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.StatusRequest;
import java.util.DoubleSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/** What a run takes from the cluster's own status. */
record ClusterWatch(Predicate<Position> isWatched, Consumer<Tally> gauges) {
    static final ClusterWatch NONE = new ClusterWatch(_ -> false, _ -> {});

    private static final ControlRequest SUMMARY = ControlRequest.newBuilder()
            .setStatus(StatusRequest.newBuilder().setWithoutRanges(true))
            .build();

    /** Marks the ground of which a server holds a replica now. */
    ClusterWatch withGroundOf(String server, ClusterStatus status) {
        checkArgument(
                status.getNodesList().stream().anyMatch(node -> node.getName().equals(server)),
                "the cluster has no server named '%s'",
                server);
        TreeMap<Long, Boolean> held = new TreeMap<>();
        for (ClusterStatus.Range range : status.getRangesList()) {
            held.put(range.getSpan().getStartCell(), range.getReplicasList().contains(server));
        }
        return new ClusterWatch(
                position -> {
                    Map.Entry<Long, Boolean> range = held.floorEntry(Geo.cell(position.lat(), position.lon()));
                    return range != null && range.getValue();
                },
                gauges);
    }

    /** Each second gets the status asked for a second before, so a slow control range holds nothing up. */
    ClusterWatch withGauges(MeanderClient client) {
        return new ClusterWatch(isWatched, new Consumer<>() {
            private CompletableFuture<ControlReply> reply = client.async().control(SUMMARY);

            @Override
            public void accept(Tally tally) {
                if (reply.isDone()) {
                    if (!reply.isCompletedExceptionally()
                            && reply.join().getStatus().getCurrent()) {
                        read(reply.join().getStatus(), tally);
                    }
                    reply = client.async().control(SUMMARY);
                }
            }
        });
    }

    private static void read(ClusterStatus status, Tally tally) {
        tally.add(Count.RANGES, status.getRangeCount());
        tally.add(Count.SPLITS, status.getSplits());
        tally.add(Count.MERGES, status.getMerges());
        tally.add(Count.MOVES, status.getMoves());
        tally.add(Count.BUSIEST_PERCENT, topOverMean(status, ClusterStatus.Node::getWork));
        tally.add(Count.FULLEST_PERCENT, topOverMean(status, ClusterStatus.Node::getItems));
    }

    private static long topOverMean(ClusterStatus status, ToDoubleFunction<ClusterStatus.Node> measure) {
        DoubleSummaryStatistics all = status.getNodesList().stream()
                .filter(node -> node.getState().equals("up"))
                .mapToDouble(measure)
                .summaryStatistics();
        return all.getSum() == 0 ? 0 : Math.round(100 * all.getMax() / all.getAverage());
    }
}

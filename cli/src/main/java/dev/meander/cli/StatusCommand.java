package dev.meander.cli;

import static dev.meander.cli.Terminal.number;

import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.gateway.json.Json;
import dev.meander.wire.ClusterStatus;
import dev.meander.wire.Footprint;
import dev.meander.wire.Slowness;
import java.util.List;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Show the servers, what is wrong, and what to do about it.")
final class StatusCommand extends ClientCommand {
    @Option(names = "--ranges", description = "List every range too.")
    private boolean ranges;

    @Option(names = "--space", description = "Show memory and disk in full, by server and by layer.")
    private boolean space;

    @Option(
            names = "--wait",
            paramLabel = "SECONDS",
            description = "Wait up to this long for the cluster to have no problem, and fail if it still has.")
    private int waitSeconds;

    @Override
    public Integer call() throws InterruptedException {
        ClusterStatus status;
        try (MeanderClient client = cluster.connect()) {
            status = firstHealthy(client::status, waitSeconds);
        }
        if (json) {
            terminal().print(Json.status(status));
        } else {
            print(status);
        }
        return (waitSeconds > 0 ? isHealthy(status) : status.getServing()) ? Exit.OK : Exit.UNAVAILABLE;
    }

    /**
     * The first healthy status within the time, or else the one at its end. It must rest on reports made since the wait
     * began, because a server that has just stopped shows as up for some seconds. A shorter wait lasts until that is known.
     */
    static ClusterStatus firstHealthy(Supplier<ClusterStatus> ask, int seconds) throws InterruptedException {
        for (long start = System.nanoTime(); ; Thread.sleep(200)) {
            long waitedMillis = (System.nanoTime() - start) / 1_000_000;
            boolean over = waitedMillis >= seconds * 1000L;
            try {
                ClusterStatus status = ask.get();
                if (seconds == 0 || (isHealthy(status) ? status.getHeardWithinMs() <= waitedMillis : over)) {
                    return status;
                }
            } catch (MeanderException e) {
                if (over || e.code() != ErrorCode.UNAVAILABLE) {
                    throw e;
                }
            }
        }
    }

    private static boolean isHealthy(ClusterStatus status) {
        return status.getServing()
                && status.getProblemsCount() == 0
                && status.getNodesList().stream().noneMatch(ClusterStatus.Node::getCatchingUp);
    }

    private static long items(ClusterStatus status) {
        return status.getRangesList().stream()
                .filter(range -> range.getKind().equals("ground"))
                .mapToLong(ClusterStatus.Range::getItems)
                .sum();
    }

    private void print(ClusterStatus status) {
        Terminal out = terminal();
        out.print(verdict(status) + (status.getPartial() ? ": at least " : ": ")
                + (status.getCurrent() ? number(items(status)) + " items in " : "")
                + number(status.getRangeCount()) + " ranges, after " + number(status.getSplits()) + " splits, "
                + number(status.getMerges()) + " merges and " + number(status.getMoves()) + " moves. Cluster version "
                + status.getClusterVersion() + ", id " + Long.toHexString(status.getCluster()) + ".");
        print(servers(status).lines());
        if (space) {
            print(SpaceTables.servers(status).lines());
            print(SpaceTables.layers(status).lines());
        }
        if (ranges) {
            print(ranges(status).lines());
        }
        if (status.hasMirror()) {
            out.print("This cluster is a standby: " + ReadersCommand.lag(status.getMirror()) + ".");
        }
        if (status.getReadersCount() > 0) {
            print(ReadersCommand.lines(status));
        }
        status.getNodesList().stream()
                .filter(node -> node.getSlow() != Slowness.NOT_SLOW)
                .forEach(node -> print(List.of("Slow:    " + Terminal.visible(node.getName()) + " " + whySlow(node))));
        status.getProblemsList().forEach(problem -> print("Problem: ", problem));
        status.getNoticesList().forEach(notice -> print("Notice:  ", notice));
        cluster.local()
                .ifPresent(local -> local.names().stream()
                        .filter(name -> local.process(name).isEmpty() && isWanted(name, status))
                        .forEach(name -> print(List.of(
                                name + " is not running. Its log is " + local.log(name),
                                "  To start it: meander cluster start-node " + name + " --dir " + local.dir()))));
    }

    private void print(String kind, ClusterStatus.Problem problem) {
        print(List.of(kind + Terminal.visible(problem.getWhat()), "  To do: " + Terminal.visible(problem.getRemedy())));
    }

    private void print(List<String> paragraph) {
        terminal().print("");
        paragraph.forEach(terminal()::print);
    }

    private static String whySlow(ClusterStatus.Node node) {
        return switch (node.getSlow()) {
            case SILENT -> "has not reported for " + number(node.getSilentMs()) + " ms.";
            case STALLS -> "has lately stood still " + Math.round(100 * node.getStalled()) + "% of the time.";
            default ->
                "takes " + number(Math.round(node.getCalls().getP99Ms())) + " ms at p99, far longer than the others.";
        };
    }

    /** False for a server that has been drained, or has left for good. */
    private static boolean isWanted(String name, ClusterStatus status) {
        return status.getNodesList().stream()
                .anyMatch(
                        node -> node.getName().equals(name) && !node.getState().equals("drained"));
    }

    private static String verdict(ClusterStatus status) {
        if (!status.getServing()) {
            return "NOT FULLY SERVING";
        }
        if (status.getProblemsCount() > 0) {
            return "Serving, with problems";
        }
        return status.getSettled() ? "Healthy" : "Healthy, and rebalancing";
    }

    /** Only the control range knows loads and leaders. */
    private static String ifKnown(ClusterStatus status, String figure) {
        return status.getCurrent() ? figure : "?";
    }

    private static Table servers(ClusterStatus status) {
        Table table = new Table(
                5,
                "SERVER",
                "ZONE",
                "ADDRESS",
                "STATE",
                "VERSION",
                "ITEMS",
                "MEMORY MB",
                "DISK MB",
                "REPLICAS",
                "LEADS",
                "LOAD");
        for (ClusterStatus.Node node : status.getNodesList()) {
            table.add(
                    node.getName(),
                    node.getZone(),
                    node.getAddress(),
                    node.getState(),
                    node.getVersion().isEmpty() ? "?" : node.getVersion(),
                    ifKnown(status, number(node.getItems())),
                    SpaceTables.megabytes(node, Footprint::getMemory),
                    SpaceTables.megabytes(node, Footprint::getDisk),
                    number(node.getReplicas()),
                    ifKnown(status, number(node.getLeaders())),
                    ifKnown(status, Math.round(node.getWork() / 1e4) + "%"));
        }
        return table;
    }

    private static Table ranges(ClusterStatus status) {
        Table table = new Table(4, "RANGE", "KIND", "LEADER", "REPLICAS", "ITEMS", "WRITES/S", "HEAT");
        for (ClusterStatus.Range range : status.getRangesList()) {
            table.add(
                    Long.toString(range.getId()),
                    range.getKind(),
                    ifKnown(status, range.getLeader().isEmpty() ? "none" : range.getLeader()),
                    String.join(",", range.getReplicasList())
                            + (range.getOldDisksCount() == 0
                                    ? ""
                                    : " (old disk of " + String.join(",", range.getOldDisksList()) + ")")
                            + (range.getLearnersCount() == 0 ? "" : " +" + String.join(",", range.getLearnersList())),
                    ifKnown(status, number(range.getItems())),
                    ifKnown(status, number((long) range.getWrites())),
                    ifKnown(status, Math.round(range.getHeat() * 100) + "%"));
        }
        return table;
    }
}

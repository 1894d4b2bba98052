package dev.meander.server.cluster;

import dev.meander.geo.Span;
import dev.meander.placement.ClusterState.RangeState;
import dev.meander.placement.ClusterState.ServerState;
import dev.meander.placement.Policy;
import dev.meander.placement.Traffic;
import dev.meander.protocol.Ids;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.Wire;
import dev.meander.wire.ClusterStatus;
import dev.meander.wire.DiskState;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RangeLoad;
import dev.meander.wire.Server;
import dev.meander.wire.Setup;
import dev.meander.wire.StatusRequest;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Describes the cluster for people. */
final class StatusReport {
    private final Policy policy;
    private final List<ServerState> servers;
    private final ClusterStatus.Builder status = ClusterStatus.newBuilder();
    /** Also of the disks that no longer have their names. */
    private final Map<Long, String> names = new HashMap<>();

    private final Map<Long, ClusterStatus.Node.Builder> nodes = new LinkedHashMap<>();
    private final Set<Integer> retentionsMs = new HashSet<>();

    StatusReport(Policy policy, List<ServerState> servers) {
        this.servers = servers;
        this.policy = policy;
        servers.forEach(
                state -> names.put(state.server().getId(), state.server().getName()));
        servers.stream()
                .map(ServerState::server)
                .sorted(Comparator.comparingInt(
                                (Server server) -> server.getName().length())
                        .thenComparing(Server::getName))
                .filter(Roster::holdsItsName)
                .forEach(server -> nodes.put(
                        server.getId(),
                        ClusterStatus.Node.newBuilder()
                                .setId(server.getId())
                                .setName(server.getName())
                                .setZone(server.getZone())
                                .setAddress(server.getAddress())
                                .setState("unknown")));
    }

    /** Once every range has been added. */
    void addSetups(List<Roster.Heard> heard, int clusterVersion) {
        heard.forEach(
                server -> describe(server.server().getId(), server.setup(), server.catchingUp() || server.copying()));
        status.setClusterVersion(clusterVersion).addAllNotices(Notices.of(heard, clusterVersion, retentionsMs));
    }

    private void describe(long node, Setup setup, boolean catchingUp) {
        nodes.computeIfPresent(
                node,
                (_, line) -> line.setVersion(setup.getRelease())
                        .setNewestClusterVersion(setup.getNewest())
                        .setBootedUs(setup.getBootedUs())
                        .setCatchingUp(catchingUp));
    }

    /** Once every range has been added, and inspected for problems. */
    ClusterStatus current(
            Problems problems,
            RangeTracker.View view,
            boolean planned,
            long silenceNanos,
            Predicate<Server> isHistorySource) {
        for (ServerState server : servers) {
            ClusterStatus.Node.Builder node = nodes.get(server.server().getId());
            if (node != null) {
                node.setState(stateOf(
                        server,
                        problems.diskOf(node.getId()),
                        holder -> node.getReplicas() > 0 || isHistorySource.test(holder),
                        problems.isUnheard(server, silenceNanos)));
            }
        }
        if (problems.isStandby()) {
            status.getMirrorBuilder().clear();
        }
        boolean serving = view.accounted() && problems.allServe(view.splitOff());
        return finish().setCurrent(true)
                .setPartial(!view.accounted())
                .setServing(serving)
                .setSettled(view.tiled() && problems.allServe(Set.of()) && planned)
                .addAllProblems(problems.list(status.getNodesList(), view.tiled()))
                .addAllNotices(problems.noticesOfClients())
                .build();
    }

    /** For when the control range does not answer. */
    static ClusterStatus fromMapAlone(Host host, StatusRequest request) {
        RangeLoad idle = RangeLoad.getDefaultInstance();
        Set<Long> seen = new HashSet<>();
        List<RangeState> ranges = host.map().routes(Span.ALL).stream()
                .filter(route -> seen.add(route.id()))
                .map(route -> new RangeState(
                        route.peek().getRange(),
                        route.leader(),
                        idle,
                        Traffic.NONE,
                        Traffic.NONE,
                        0,
                        null,
                        false,
                        0,
                        0,
                        0))
                .toList();
        List<ServerState> servers = host.map().servers().stream()
                .map(server -> new ServerState(server, false, 0))
                .toList();
        StatusReport report = new StatusReport(host.config().settings().placement(), servers);
        ranges.forEach(range -> report.add(range, false));
        report.nodes.computeIfPresent(
                host.self().getId(),
                (id, node) -> node.setState(
                        stateOf(new ServerState(host.self(), true, 0), host.diskState(), _ -> true, false)));
        report.describe(host.self().getId(), host.setup(), !host.hasCaughtUp());
        report.status.setClusterVersion(host.version().current());
        List<ClusterStatus.Problem> own = new Problems(
                        report.policy,
                        servers,
                        new Detours(),
                        Map.of(host.self().getId(), host.diskState()))
                .ofDisks();
        List<String> holders = report.status.getRangesList().stream()
                .filter(range -> range.getKind().equals("control"))
                .flatMap(range -> range.getReplicasList().stream())
                .toList();
        return trim(
                report.finish()
                        .addAllProblems(own)
                        .addProblems(Problems.controlDown(host.self().getName(), holders))
                        .build(),
                request);
    }

    static ClusterStatus trim(ClusterStatus status, StatusRequest request) {
        if (request.getOnlyServing()) {
            return ClusterStatus.newBuilder()
                    .setCurrent(status.getCurrent())
                    .setServing(status.getServing())
                    .setHasOldDisk(status.getNodesList().stream()
                            .anyMatch(node -> node.getState().equals("outdated")))
                    .build();
        }
        return request.getWithoutRanges() ? status.toBuilder().clearRanges().build() : status;
    }

    private static String stateOf(ServerState server, DiskState disk, Predicate<Server> isNeeded, boolean unheard) {
        if (disk.getVerdict() != DiskState.Verdict.CONFIRMED) {
            return disk.getVerdict() == DiskState.Verdict.OUTDATED
                    ? "outdated"
                    : disk.getAwaitsRoom() ? "full" : disk.getAwaitedCount() > 0 ? "waiting" : "starting";
        }
        boolean draining = server.server().getState() == Server.State.DRAINING;
        if (draining && !isNeeded.test(server.server())) {
            return "drained";
        }
        if (!server.up()) {
            return unheard ? "unknown" : "down";
        }
        return draining ? "draining" : server.isFull() ? "full" : "up";
    }

    private ClusterStatus.Builder finish() {
        nodes.values().forEach(status::addNodes);
        return status.setRangeCount(status.getRangesCount());
    }

    void add(RangeState state, boolean failing) {
        RangeDescriptor range = state.range();
        RangeLoad load = state.load();
        RangeKind kind = RangeKind.of(range);
        retentionsMs.add(Wire.retentionMs(range));
        ClusterStatus.Range.Builder line = ClusterStatus.Range.newBuilder()
                .setId(range.getId())
                .setKind(kind.name().toLowerCase(Locale.ROOT))
                .setSpan(range.getSpan())
                .setItems(load.getItems())
                .setBytes(load.getBytes())
                .setLeader(name(state.leader()))
                .setFailing(failing)
                .setLeaving(name(Ids.nodeOf(range.getLeaving())))
                .setWrites(load.getWrites())
                .setReadMicros(load.getReadMicros())
                .setHeat((float) policy.heat(load));
        if (load.hasFocus()) {
            line.setFocus(load.getFocus());
        }
        for (long replica : Wire.replicas(range.getMembers())) {
            ClusterStatus.Node.Builder node = nodes.get(Ids.nodeOf(replica));
            if (node == null) {
                if (range.getMembers().getVotersList().contains(replica) && names.containsKey(Ids.nodeOf(replica))) {
                    line.addOldDisks(name(Ids.nodeOf(replica)));
                }
                continue;
            }
            node.setReplicas(node.getReplicas() + 1);
            if (range.getMembers().getVotersList().contains(replica)) {
                line.addReplicas(node.getName());
                count(node, state, kind);
            } else if (range.getMembers().getLearnersList().contains(replica)) {
                line.addLearners(node.getName());
            }
        }
        status.addRanges(line)
                .setSplits(status.getSplits() + range.getSplits())
                .setMerges(status.getMerges() + range.getMerges())
                .setMoves(status.getMoves() + range.getMoves());
    }

    private static void count(ClusterStatus.Node.Builder node, RangeState state, RangeKind kind) {
        RangeLoad load = state.load();
        Traffic traffic = Traffic.of(load);
        boolean leads = node.getId() == state.leader();
        node.setItems(node.getItems() + (kind == RangeKind.GROUND ? load.getItems() : 0))
                .setBytes(node.getBytes() + load.getBytes())
                .setLeaders(node.getLeaders() + (leads ? 1 : 0))
                .setWork((float) (node.getWork() + traffic.replicaWork() + (leads ? traffic.leaderWork() : 0)));
    }

    private String name(long node) {
        return names.getOrDefault(node, "");
    }
}

package dev.meander.server.cluster;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.meander.placement.ClusterState.RangeState;
import dev.meander.placement.ClusterState.ServerState;
import dev.meander.placement.Policy;
import dev.meander.protocol.Ids;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.RangeKind;
import dev.meander.server.base.ClusterQuorum;
import dev.meander.server.reconfig.Barriers;
import dev.meander.wire.ClusterStatus;
import dev.meander.wire.ClusterStatus.Problem;
import dev.meander.wire.DiskState;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.Server;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** What is wrong with a cluster, worst first, and what to do about it. */
final class Problems {
    private static final int NAMED = 8;
    private static final String BROKEN_LINKS = "Broken links, which writes go around";

    private final Policy policy;
    /** What a range can have on the servers that there are, which may be more than it needs in order to serve. */
    private final long fullReplicas;

    private final Detours detours;
    private final Map<Long, DiskState> disks;
    private final Map<Long, ServerState> servers = new HashMap<>();
    private final List<Long> withoutMajority = new ArrayList<>();
    private final Set<String> needed = new TreeSet<>();
    private final List<Long> withoutWholeCopy = new ArrayList<>();
    private final List<Long> damaged = new ArrayList<>();
    private final List<Long> held = new ArrayList<>();
    private final List<Long> sealed = new ArrayList<>();
    private final List<Long> leaderless = new ArrayList<>();
    private final List<Long> divided = new ArrayList<>();
    private final List<Long> readOnly = new ArrayList<>();
    private final List<Long> unheard = new ArrayList<>();
    private final List<Long> tooFew = new ArrayList<>();
    private final List<Long> lagging = new ArrayList<>();
    private final List<Long> growing = new ArrayList<>();
    private final List<Long> noSpare = new ArrayList<>();
    private final List<Long> sharingZone = new ArrayList<>();
    private final Set<Long> barriers = new TreeSet<>();
    private final List<Problem> problems = new ArrayList<>();
    private boolean inRestore;
    private String restoreLayer = "";
    private boolean standby;
    private boolean indexesSuspended;

    /** {@code disks} is by node id, and may leave out those that are confirmed. */
    Problems(Policy policy, List<ServerState> states, Detours detours, Map<Long, DiskState> disks) {
        this.disks = disks;
        this.detours = detours;
        this.policy = policy;
        states.forEach(state -> servers.put(state.server().getId(), state));
        fullReplicas = states.stream()
                .filter(state -> state.server().getState() == Server.State.ACTIVE)
                .limit(Policy.COPIES)
                .count();
    }

    /** Of the ranges that were inspected. Those that have just been {@code splitOff} need not have reported a leader. */
    boolean allServe(Set<Long> splitOff) {
        return withoutMajority.isEmpty()
                && withoutWholeCopy.isEmpty()
                && held.isEmpty()
                && splitOff.containsAll(leaderless)
                && divided.isEmpty()
                && readOnly.isEmpty()
                && unheard.isEmpty()
                && tooFew.isEmpty();
    }

    /** Asked once, after every range has been inspected. */
    List<Problem> list(List<ClusterStatus.Node> nodes, boolean tiled) {
        addDiskProblems();
        addRangeProblems(tiled);
        addServerProblems(nodes);
        add(
                vitalZones(nodes),
                "Zones whose loss would leave no quorum",
                "Put the servers in three zones. Those without a zone count as one.");
        return problems;
    }

    /** In place of {@link #list}, when nothing is known of the ranges. */
    List<Problem> ofDisks() {
        addDiskProblems();
        return problems;
    }

    /** No problem of the cluster's: any token can ask for a way round, and a problem would hold up a rolling restart. */
    List<Problem> noticesOfClients() {
        return detours.clientsLinks().isEmpty()
                ? List.of()
                : List.of(
                        problem(
                                BROKEN_LINKS + ": " + some(detours.clientsLinks()) + ".",
                                "The servers that pass the calls on log a client's address. Check the network and its firewalls there, and whether that client is overloaded."));
    }

    DiskState diskOf(long node) {
        return disks.getOrDefault(node, DiskState.getDefaultInstance());
    }

    static Problem controlDown(String asked, List<String> holders) {
        return problem(
                "The control range does not answer, so this is only what " + asked
                        + " has heard. It cannot tell which other servers run: queries and writes fail on any range that has lost its majority too. Repairs and rebalancing wait.",
                holders.isEmpty()
                        ? "Start the servers that are stopped, and check the network between them."
                        : "Make sure that most of " + String.join(", ", holders)
                                + " run and reach each other. If they do, ask each for its status, as one may wait for `meander vouch`."
                                + " If their disks are lost, run `meander recover`.");
    }

    /** Returns whether the range is known not to serve. */
    boolean inspect(
            RangeState state,
            int damagedCopies,
            boolean anySealed,
            boolean caretaken,
            boolean findsNoLeader,
            long silenceNanos) {
        RangeDescriptor range = state.range();
        standby |= state.load().getStandby();
        indexesSuspended |= state.load().getIndexesSuspended();
        inRestore |= state.load().getInRestore();
        restoreLayer = state.load().getInRestore() ? state.load().getRestoreLayer() : restoreLayer;
        if (Barriers.isInForce(range)) {
            barriers.add(range.getBarrier().getId());
        }
        int voters = range.getMembers().getVotersCount();
        List<Server> absent = new ArrayList<>();
        Multiset<String> zones = HashMultiset.create();
        int unknown = 0;
        for (long voter : range.getMembers().getVotersList()) {
            ServerState server = servers.get(Ids.nodeOf(voter));
            if (server != null) {
                String zone = server.server().getZone();
                zones.add(zone, zone.isEmpty() ? 0 : 1);
                if (!server.up()) {
                    absent.add(server.server());
                    unknown += isUnheard(server, silenceNanos) ? 1 : 0;
                }
            }
        }
        int down = absent.size() - unknown;
        boolean led = state.leader() != 0 && (RangeKind.of(range) != RangeKind.GROUND || range.getReadersCount() > 0);
        boolean fails = true;
        if (2 * down >= voters) {
            withoutMajority.add(range.getId());
            // Bringing back a disk that is written off would only set it aside.
            absent.stream()
                    .filter(server -> server.getState() != Server.State.GONE && !disks.containsKey(server.getId()))
                    .forEach(server -> needed.add(nameOf(server.getId())));
        } else if (damagedCopies + down >= voters) {
            withoutWholeCopy.add(range.getId());
        } else if (range.getHeldBy() != 0) {
            held.add(range.getId());
        } else if (voters < policy.minReplicas()) {
            tooFew.add(range.getId());
        } else if (state.leader() == 0 && (down > 0 || findsNoLeader) && unknown == 0) {
            // A server counts as down only after longer than an election takes.
            (caretaken ? readOnly : divided).add(range.getId());
        } else {
            fails = false;
            if (2 * absent.size() >= voters || damagedCopies + absent.size() >= voters) {
                unheard.add(range.getId());
            } else if (!led) {
                leaderless.add(range.getId());
            } else if (anySealed) {
                sealed.add(range.getId());
            } else if (damagedCopies > 0) {
                damaged.add(range.getId());
            } else if (!absent.isEmpty()) {
                noSpare.add(range.getId());
            } else if (state.load().getVoterLags()) {
                lagging.add(range.getId());
            } else if (voters < fullReplicas) {
                growing.add(range.getId());
            } else if (zones.entrySet().stream()
                    .anyMatch(zone -> zone.getCount() > 1 && 2 * zone.getCount() >= voters)) {
                sharingZone.add(range.getId());
            }
        }
        return fails;
    }

    /** Whether a new leader of the control range has yet to hear from this server, be it running or dead. */
    boolean isUnheard(ServerState server, long silenceNanos) {
        return !server.up()
                && Roster.holdsItsName(server.server())
                && !disks.containsKey(server.server().getId())
                && server.silentMillis() < silenceNanos / Timing.MILLI;
    }

    private String nameOf(long node) {
        ServerState state = servers.get(node);
        if (state == null) {
            return "an unknown server";
        }
        return state.server().getName() + (Roster.holdsItsName(state.server()) ? "" : " (its old disk)");
    }

    private void addDiskProblems() {
        List<String> waiting = new ArrayList<>();
        List<String> outdated = new ArrayList<>();
        List<String> restored = new ArrayList<>();
        List<String> vouchable = new ArrayList<>();
        Set<String> awaited = new TreeSet<>();
        disks.forEach((node, disk) -> {
            if (disk.getVerdict() == DiskState.Verdict.OUTDATED) {
                outdated.add(nameOf(node));
            } else if (disk.getAmongOldCopies()) {
                restored.add(nameOf(node));
            } else if (disk.getAwaitedCount() > 0) {
                disk.getAwaitedList().forEach(peer -> awaited.add(nameOf(peer)));
                waiting.add(nameOf(node));
                if (disk.getVouchable()) {
                    vouchable.add(nameOf(node));
                }
            }
        });
        add(
                restored,
                "Servers whose disks may be old copies, as those of several peers are",
                "Start every server, and run `meander recover`.");
        add(
                waiting,
                "Servers that wait for a peer to confirm that their disks are not old copies",
                vouchable.isEmpty()
                        ? bringBack(awaited)
                        : "Bring back " + some(List.copyOf(awaited))
                                + ". If that cannot be done, and you know that no waiting disk was restored from a copy,"
                                + " run `meander vouch --all`."
                                + (vouchable.size() < waiting.size()
                                        ? " Any that wait after that need `meander recover`."
                                        : ""));
        add(
                outdated,
                "Servers whose disks are old copies",
                "They start again empty once their ranges have a majority without them. If that does not come, run `meander recover`.");
    }

    private static String bringBack(Set<String> names) {
        return names.isEmpty()
                ? "If it lasts, run `meander recover`."
                : "Bring back " + some(List.copyOf(names)) + ". If that cannot be done, run `meander recover`.";
    }

    /** Whether any range takes only a mirror's writes. */
    boolean isStandby() {
        return standby;
    }

    private void addRangeProblems(boolean tiled) {
        if (indexesSuspended) {
            problems.add(problem(
                    "A recovery has taken the indexes out of service, so lookups fail.",
                    "If none is running, run `meander recover` again."));
        }
        if (inRestore) {
            Problem.Builder unfinished = problem(
                    "The restore of a backup is unfinished, so reads and writes fail.",
                    "If none is running, run the same `meander restore` again. To give it up, run `meander drop "
                            + LayerNames.RESTORE + "`, and then drop the layers that it has loaded.")
                    .toBuilder();
            if (!restoreLayer.isEmpty()) {
                String what = "The restore of %s is unfinished, so its reads and writes fail.";
                unfinished
                        .setWhat(what.formatted("the layer " + restoreLayer))
                        .setWhatForGrants(what.formatted("one layer"));
            }
            problems.add(unfinished.build());
        }
        add(withoutMajority, "Ranges without a majority, whose queries and writes fail", bringBack(needed));
        add(
                withoutWholeCopy,
                "Ranges whose every copy in reach is damaged, so that their queries and writes fail",
                "Start any server that is down. If that cannot be done, run `meander recover`.");
        add(
                damaged,
                "Ranges with a damaged copy, which is being replaced",
                "Check the disk of the server whose log names them.");
        add(
                held,
                "Ranges that a recovery has taken out of service",
                "If none is running, run `meander recover` again, and carry out its plan.");
        add(
                sealed,
                "Ranges with a replica that a recovery has stopped",
                "If none is running, run `meander recover` again, and carry out its plan.");
        add(
                tooFew,
                "Ranges that do not serve until they have " + policy.minReplicas() + " replicas",
                "Run at least that many servers. For development, set replicas.min to 1.");
        String remedyForCommits =
                "Start the servers that are down, free space on any that is full, and check the network between the others.";
        add(
                divided,
                "Ranges whose remaining servers have no leader that can commit, so that their queries and writes fail",
                remedyForCommits);
        add(
                readOnly,
                "Ranges that answer searches and gets, but whose leader cannot commit, so that their writes, listings and feeds fail",
                remedyForCommits);
        add(
                unheard,
                "Ranges whose servers have yet to report to the control range's new leader",
                "Ask again in a few seconds.");
        add(
                List.copyOf(barriers),
                "Writes, repairs and rebalancing are paused for disk snapshots, by barrier",
                "They go on after `meander snapshot end`, or when the barrier lapses. If disks have been restored, run `meander recover` instead, and revoke again any grant that was revoked since.");
        add(leaderless, "Ranges that are choosing a leader", "If it lasts, check the network between their servers.");
        if (!tiled) {
            problems.add(problem(
                    "Some keys belong to ranges that have not reported.",
                    "If it lasts, start the servers that are down."));
        }
        add(
                noSpare,
                "Ranges that one more failure would stop",
                "Bring the missing servers back, or have a spare one running for repair to use.");
        add(
                lagging,
                "Ranges with a replica that is far behind, or out of its leader's reach",
                "Stop none of their servers. If it lasts, check the network between them.");
        add(
                growing,
                "Ranges that do not have " + fullReplicas + " replicas yet",
                "Wait until they have been copied. Until then the loss of one disk may lose them.");
        long zones = servers.values().stream()
                .filter(server -> server.server().getState() == Server.State.ACTIVE)
                .map(server -> server.server().getZone())
                .distinct()
                .count();
        if (zones > 1) {
            add(
                    sharingZone,
                    "Ranges that the loss of one zone would stop",
                    "Keep servers up in three zones; replicas then spread by themselves.");
        }
    }

    private void addServerProblems(List<ClusterStatus.Node> nodes) {
        add(
                inState(nodes, "down"),
                "Servers that are down",
                "Start them again, check the disks of any that run, or drain them by name to retire them. Their replicas are replaced after "
                        + policy.repairMillis() / 1000 + " s, or " + policy.zoneRepairMillis() / 1000
                        + " s if most of their zone is out.");
        add(
                detours.stallingServers(),
                "Servers that stall, so that writes go around them",
                "Look for a lack of processor time or of memory there. Their logs say where they stood still.");
        add(
                detours.brokenLinks(),
                BROKEN_LINKS,
                "Calls on them go unanswered, though the servers at their ends do not stall. Check the network and its firewalls.");
        add(
                inState(nodes, "full"),
                "Servers whose disks are full",
                "Free some space, or add servers. Their replicas move to servers with room after repair.after-ms.");
        add(
                neededForTheQuorum(nodes),
                "Draining servers that keep a last replica, since the running rest would be no quorum",
                "Start the servers that are down, or drain those too.");
        add(inState(nodes, "drained"), "Servers that are drained", "Stop them, or cancel the drain.");
    }

    /** Where all servers have zones, such a zone also has two replicas of some range. */
    private static List<String> vitalZones(List<ClusterStatus.Node> nodes) {
        Map<Long, String> zones = nodes.stream()
                .filter(node -> node.getReplicas() > 0)
                .collect(Collectors.toMap(ClusterStatus.Node::getId, ClusterStatus.Node::getZone));
        ClusterQuorum holders = new ClusterQuorum(zones);
        return zones.values().stream()
                .distinct()
                .filter(zone -> !zone.isEmpty() && zones.containsValue(""))
                .filter(zone -> !holders.isMetBy(node -> !zone.equals(zones.get(node))))
                .toList();
    }

    private List<String> neededForTheQuorum(List<ClusterStatus.Node> nodes) {
        List<ClusterStatus.Node> holders =
                nodes.stream().filter(node -> node.getReplicas() > 0).toList();
        Set<Long> ids = holders.stream().map(ClusterStatus.Node::getId).collect(Collectors.toSet());
        return holders.stream()
                .filter(node -> node.getState().equals("draining") && QuorumGuard.isNeeded(node.getId(), ids, servers))
                .map(ClusterStatus.Node::getName)
                .toList();
    }

    private static List<String> inState(List<ClusterStatus.Node> nodes, String state) {
        return nodes.stream()
                .filter(node -> node.getState().equals(state))
                .map(ClusterStatus.Node::getName)
                .toList();
    }

    private void add(List<?> affected, String what, String remedy) {
        if (!affected.isEmpty()) {
            problems.add(problem(what + ": " + some(affected) + ".", remedy));
        }
    }

    static String some(List<?> all) {
        String named =
                String.join(", ", all.stream().limit(NAMED).map(String::valueOf).toList());
        return all.size() > NAMED ? named + " and " + (all.size() - NAMED) + " more" : named;
    }

    static Problem problem(String what, String remedy) {
        return Problem.newBuilder().setWhat(what).setRemedy(remedy).build();
    }
}

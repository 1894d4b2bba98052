package dev.meander.placement;

import dev.meander.placement.ClusterState.RangeState;
import dev.meander.placement.ClusterState.Room;
import dev.meander.placement.ClusterState.ServerState;
import dev.meander.placement.Site.Standing;
import dev.meander.protocol.Ids;
import dev.meander.protocol.RangeKind;
import dev.meander.wire.Server;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The servers of one round: what each may be used for, and its fair share. */
final class Sites {
    /** From this size on, reports and planning are a job of their own, and a few servers are a small price. */
    private static final int LEAST_TO_RESERVE = 128;
    /** A smaller zone needs all its servers for its copy. */
    private static final int LEAST_ZONE_TO_RESERVE = 16;

    /** Ordered by zone and name. */
    final List<Site> all = new ArrayList<>();
    /** Those that neither drain, nor are lost, nor are reserved. */
    final List<Site> staying;
    /** Those that take new replicas, zone by zone. */
    final List<List<Site>> acceptingByZone;

    /** The machines that those run on. */
    final int acceptingMachines;

    final int controlCopies;

    /** Of all ranges lately. */
    Traffic recent = Traffic.NONE;

    private final Map<Long, Site> byId = new HashMap<>();
    private final Site stranger;
    private final Policy policy;
    private final double meanCapacity;

    Sites(ClusterState cluster, Policy policy, Patience patience) {
        List<ServerState> servers = cluster.servers();
        boolean large = listed(servers) >= LEAST_TO_RESERVE;
        Set<Long> planners = large ? controlVoters(cluster.ranges()) : Set.of();
        controlCopies = large ? Policy.LARGE_CONTROL_COPIES : Policy.COPIES;
        this.policy = policy;
        Machines machines = new Machines(servers);
        Map<String, List<ServerState>> zones = new LinkedHashMap<>();
        servers.stream()
                .sorted(Comparator.comparing(
                                (ServerState state) -> state.server().getZone())
                        .thenComparing(state -> state.server().getName()))
                .forEach(state -> zones.computeIfAbsent(zoneOf(state.server()), zone -> new ArrayList<>())
                        .add(state));
        boolean anyRoom = servers.stream()
                .anyMatch(state -> state.up()
                        && state.room() == Room.SPARE
                        && state.server().getState() == Server.State.ACTIVE);
        int zone = 0;
        for (List<ServerState> members : zones.values()) {
            patience.note(members);
            boolean canSpare =
                    members.getFirst().server().getZone().isEmpty() || listed(members) >= LEAST_ZONE_TO_RESERVE;
            for (ServerState state : members) {
                long id = state.server().getId();
                Site site = new Site(
                        all.size(),
                        id,
                        zone,
                        state.hardware().getMachine(),
                        standing(state, patience, anyRoom),
                        canSpare && planners.contains(id));
                site.cores = machines.cores(state.hardware());
                site.small = site.cores > 0 && Machines.spare(state.hardware().getMachineCores()) == 0;
                site.busy = Math.min(1, state.busy());
                // A layout must give every server its share.
                site.unfit = state.busy() >= ServerState.UNFIT && cluster.forecast() == null;
                all.add(site);
                byId.put(site.id, site);
            }
            zone++;
        }
        stranger = new Site(all.size(), 0, zone, 0, Standing.AWAY, false);
        staying = all.stream().filter(Site::stays).toList();
        List<Site> accepting = all.stream().filter(Site::accepts).toList();
        acceptingByZone = byZone(accepting);
        acceptingMachines = byMachine(accepting).size();
        // One that has not reported counts as a mean server.
        List<Site> known = staying.stream().filter(site -> site.cores > 0).toList();
        meanCapacity = known.stream()
                .mapToDouble(site -> Machines.capacity(site.cores))
                .average()
                .orElse(1);
        known.forEach(site -> site.scale = Machines.capacity(site.cores) / meanCapacity);
        all.add(stranger);
        Shares.divide(staying);
    }

    /** A node that the roster does not list counts as away, which leaves its ranges alone. */
    Site get(long node) {
        return byId.getOrDefault(node, stranger);
    }

    /** The work of a mean server, or of a busy one if that is more. */
    double workUnit() {
        return Math.max(policy.busyMicros(meanCapacity, recent), meanWork());
    }

    double meanWork() {
        return recent.totalWork() / Math.max(1, staying.size());
    }

    /** Changes when a server comes, goes or comes back from the dead. */
    long membership() {
        return staying.stream().mapToLong(site -> site.id).reduce(1, (hash, id) -> hash * 31 + id);
    }

    private static long listed(List<ServerState> servers) {
        return servers.stream()
                .filter(state -> state.server().getState() == Server.State.ACTIVE)
                .count();
    }

    private static Set<Long> controlVoters(List<RangeState> ranges) {
        if (ranges.isEmpty() || RangeKind.of(ranges.getLast().range()) != RangeKind.CONTROL) {
            return Set.of();
        }
        return ranges.getLast().range().getMembers().getVotersList().stream()
                .map(Ids::nodeOf)
                .collect(Collectors.toSet());
    }

    private static String zoneOf(Server server) {
        return server.getZone().isEmpty() ? "server " + server.getName() : "zone " + server.getZone();
    }

    private static Standing standing(ServerState state, Patience patience, boolean anyRoom) {
        Server.State listed = state.server().getState();
        if (listed == Server.State.GONE || patience.hasRunOut(state)) {
            return Standing.LOST;
        }
        if (listed == Server.State.DRAINING || listed == Server.State.REPLACED) {
            return state.up() ? Standing.DRAINING : Standing.LOST;
        }
        if (!state.up()) {
            return Standing.AWAY;
        }
        return switch (state.room()) {
            case SPARE -> Standing.UP;
            case TIGHT -> Standing.TIGHT;
            case FULL -> Standing.FULL;
            case LONG_FULL -> anyRoom ? Standing.EVACUATING : Standing.FULL;
        };
    }

    static List<List<Site>> byZone(List<Site> sites) {
        return grouped(sites, site -> site.zone);
    }

    static List<List<Site>> byMachine(List<Site> sites) {
        return grouped(sites, site -> site.machine == 0 ? site : site.machine);
    }

    private static List<List<Site>> grouped(List<Site> sites, Function<Site, Object> place) {
        return List.copyOf(sites.stream()
                .collect(Collectors.groupingBy(place, LinkedHashMap::new, Collectors.toList()))
                .values());
    }
}

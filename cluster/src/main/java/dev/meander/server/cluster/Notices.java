package dev.meander.server.cluster;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import dev.meander.server.config.Setting;
import dev.meander.wire.ClusterStatus.Problem;
import dev.meander.wire.Server;
import dev.meander.wire.Setup;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * What an operator should know of a cluster, though it is not among its {@link Problems}. Most of these are to be expected
 * in the middle of a rolling restart.
 */
final class Notices {
    private final List<Roster.Heard> reported;
    private final List<Problem> notices = new ArrayList<>();

    private Notices(List<Roster.Heard> servers) {
        reported = servers.stream().filter(Roster.Heard::hasReported).toList();
    }

    static List<Problem> of(List<Roster.Heard> servers, int clusterVersion, Set<Integer> retentionsMs) {
        Notices found = new Notices(servers);
        found.addServers(
                Roster.Heard::catchingUp,
                "Servers that are catching up after a start",
                "Stop no other server until they have. `meander status --wait` waits for that.");
        found.addServers(
                Roster.Heard::copying,
                "Servers that are copying the change feed's history",
                "Replace no other disk until they have. `meander status --wait` waits for that.");
        found.addServers(
                Roster.Heard::tight,
                "Servers whose disks have no room for more replicas",
                "Free some space, or add servers, so that a server that is lost can be replaced.");
        found.addIfDiffering("Servers run different releases", Setup::getRelease, "Finish the upgrade, or go back.");
        if (!servers.isEmpty()
                && servers.stream().allMatch(server -> server.setup().getNewest() > clusterVersion)) {
            found.notices.add(Problems.problem(
                    "Every server has a cluster version after " + clusterVersion + ", which is still in use.",
                    "Run `meander upgrade` once you are sure of this release. There is no way back from that."));
        }
        found.addSettings();
        found.addRetention(retentionsMs);
        found.addSingleZone(servers);
        return found.notices;
    }

    private void addServers(Predicate<Roster.Heard> which, String what, String remedy) {
        List<String> names = reported.stream()
                .filter(which)
                .map(server -> server.server().getName())
                .sorted()
                .toList();
        if (!names.isEmpty()) {
            notices.add(Problems.problem(what + ": " + Problems.some(names) + ".", remedy));
        }
    }

    private void addSettings() {
        Set<String> keys = new TreeSet<>();
        reported.forEach(server -> keys.addAll(server.setup().getSettingsMap().keySet()));
        for (String key : keys) {
            addIfDiffering(
                    "Servers differ in " + key,
                    setup -> setup.containsSettings(key) ? Long.toString(setup.getSettingsOrThrow(key)) : "the default",
                    "Restart them, one at a time, with the same value.");
        }
    }

    /** Only once all servers have the same value. */
    private void addRetention(Set<Integer> retentionsMs) {
        Setting setting = Setting.RETENTION_MS;
        List<Long> values = reported.stream()
                .map(server -> server.setup().getSettingsOrDefault(setting.key, setting.byDefault))
                .distinct()
                .toList();
        if (values.size() != 1) {
            return;
        }
        long wanted = values.getFirst();
        retentionsMs.stream()
                .filter(millis -> millis != wanted)
                .findFirst()
                .ifPresent(millis -> notices.add(Problems.problem(
                        "The servers have " + setting.key + "=" + wanted + ", and some ranges have " + millis + ".",
                        millis < wanted
                                ? "A range takes it up once one server has led it for that long, after `meander upgrade`."
                                : "A range takes it up as soon as it has a leader, after `meander upgrade`.")));
    }

    private void addIfDiffering(String what, Function<Setup, String> property, String remedy) {
        Map<String, List<String>> names = reported.stream()
                .collect(groupingBy(
                        server -> property.apply(server.setup()),
                        TreeMap::new,
                        mapping(server -> server.server().getName(), toList())));
        if (names.size() > 1) {
            String who = names.entrySet().stream()
                    .map(group -> group.getKey() + " on "
                            + Problems.some(group.getValue().stream().sorted().toList()))
                    .collect(joining("; "));
            notices.add(Problems.problem(what + ": " + who + ".", remedy));
        }
    }

    /** With two zones, the ranges that share one are a problem. Servers that are given no zone fail apart. */
    private void addSingleZone(List<Roster.Heard> servers) {
        List<String> zones = servers.stream()
                .map(Roster.Heard::server)
                .filter(server -> server.getState() == Server.State.ACTIVE)
                .map(Server::getZone)
                .toList();
        if (zones.size() > 1 && !zones.getFirst().isEmpty() && Set.copyOf(zones).size() == 1) {
            notices.add(Problems.problem(
                    "All " + zones.size() + " servers are in zone " + zones.getFirst()
                            + ", whose loss would take every copy.",
                    "Put servers in three zones. If they share nothing that can fail, give them no zone."));
        }
    }
}

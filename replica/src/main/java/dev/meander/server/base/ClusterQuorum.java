package dev.meander.server.base;

import com.google.common.collect.ImmutableSortedMap;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Says which sets of some servers are a <em>quorum</em> of them: over half, or all but the servers of one zone where there
 * are three zones or more. Immutable.
 */
public final class ClusterQuorum {
    /** Up to this many servers, any set is a quorum: the loss of two must not stop other ground. */
    public static final int SMALL_CLUSTER = 4;

    private final ImmutableSortedMap<Long, String> zones;
    private final int zoneCount;
    private final Set<Long> spared;

    /** Takes each server's zone, by node id. */
    public ClusterQuorum(Map<Long, String> zones) {
        this(zones, Set.of());
    }

    /** The {@code spared} members, such as those kept for the control range, are the last to be in a {@link #sample}. */
    public ClusterQuorum(Map<Long, String> zones, Set<Long> spared) {
        this.spared = Set.copyOf(spared);
        this.zones = ImmutableSortedMap.copyOf(zones);
        this.zoneCount = Set.copyOf(zones.values()).size();
    }

    public Set<Long> members() {
        return zones.keySet();
    }

    public boolean isSmall() {
        return zones.size() <= SMALL_CLUSTER;
    }

    public boolean isMetBy(LongPredicate present) {
        return isMetBy(present, null);
    }

    /** As the other, but {@code neededZone} may not be the one zone that is missing. */
    public boolean isMetBy(LongPredicate present, @Nullable String neededZone) {
        List<String> missing = zones.entrySet().stream()
                .filter(member -> !present.test(member.getKey()))
                .map(Map.Entry::getValue)
                .toList();
        return isSmall()
                || 2 * missing.size() < zones.size()
                || (zoneCount > 2
                        && missing.stream().allMatch(zone -> zone.equals(missing.getFirst()))
                        && !missing.getFirst().equals(neededZone));
    }

    /** With these servers as members too, by node id with their zones. */
    public ClusterQuorum with(Map<Long, String> more) {
        Map<Long, String> all = new HashMap<>(zones);
        all.putAll(more);
        return new ClusterQuorum(all, spared);
    }

    /** At most so many of the members: those with the lowest ids, taken from each zone in turn. */
    public ClusterQuorum sample(int most) {
        Map<String, Integer> counts = new HashMap<>();
        Map<Long, Integer> ranks = new HashMap<>();
        zones.forEach((node, zone) ->
                ranks.put(node, spared.contains(node) ? Integer.MAX_VALUE : counts.merge(zone, 1, Integer::sum)));
        return new ClusterQuorum(zones.entrySet().stream()
                .sorted(Comparator.comparingInt(member -> ranks.getOrDefault(member.getKey(), 0)))
                .limit(most)
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
    }
}

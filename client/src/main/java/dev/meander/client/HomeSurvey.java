package dev.meander.client;

import com.google.common.collect.ImmutableSortedSet;
import dev.meander.wire.LocateReply;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;

/**
 * What all homes of a cluster say, for a mirror or an archive. Each answers at its own moment.
 *
 * @param highestVersion no row has a higher version
 * @param clock the latest of the version clocks
 * @param settled whether the ground has followed every change
 * @param standby whether any home takes only a mirror's writes
 * @param whollyStandby whether all do
 * @param epoch that of the latest recovery of any of them
 * @param cuts by layer: the version up to which a drop that is under way deletes it
 * @param clusterMillis as an export has it: counted from this cluster time, no item has less time left than its home gives it
 */
public record HomeSurvey(
        long items,
        long highestVersion,
        long clock,
        boolean settled,
        boolean standby,
        boolean whollyStandby,
        SortedSet<String> protectedLayers,
        long epoch,
        SortedMap<String, Long> cuts,
        long clusterMillis) {
    static HomeSurvey of(List<LocateReply> homes, long clusterMillis) {
        SortedMap<String, Long> cuts = new TreeMap<>();
        homes.forEach(home -> home.getCutsMap().forEach((layer, cut) -> cuts.merge(layer, cut, Math::max)));
        return new HomeSurvey(
                homes.stream().mapToLong(LocateReply::getItems).sum(),
                homes.stream().mapToLong(LocateReply::getHighest).max().orElse(0),
                homes.stream().mapToLong(LocateReply::getClock).max().orElse(0),
                homes.stream().allMatch(home -> home.getSettled() == home.getHighest()),
                homes.stream().anyMatch(LocateReply::getStandby),
                homes.stream().allMatch(LocateReply::getStandby),
                ImmutableSortedSet.copyOf(homes.stream()
                        .flatMap(home -> home.getProtectedLayersList().stream())
                        .toList()),
                homes.stream().mapToLong(LocateReply::getEpoch).max().orElse(0),
                cuts,
                clusterMillis);
    }
}

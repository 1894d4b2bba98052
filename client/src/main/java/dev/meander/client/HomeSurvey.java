package dev.meander.client;

import com.google.common.collect.ImmutableSortedSet;
import dev.meander.wire.LocateReply;
import java.util.List;
import java.util.SortedSet;

/**
 * What all homes of a cluster say, for a mirror. Each answers at its own moment.
 *
 * @param highestVersion no row has a higher version
 * @param clock the latest of the version clocks
 * @param settled whether the ground has followed every change
 * @param standby whether any home takes only a mirror's writes
 */
public record HomeSurvey(
        long items,
        long highestVersion,
        long clock,
        boolean settled,
        boolean standby,
        SortedSet<String> protectedLayers) {
    static HomeSurvey of(List<LocateReply> homes) {
        return new HomeSurvey(
                homes.stream().mapToLong(LocateReply::getItems).sum(),
                homes.stream().mapToLong(LocateReply::getHighest).max().orElse(0),
                homes.stream().mapToLong(LocateReply::getClock).max().orElse(0),
                homes.stream().allMatch(home -> home.getSettled() == home.getHighest()),
                homes.stream().anyMatch(LocateReply::getStandby),
                ImmutableSortedSet.copyOf(homes.stream()
                        .flatMap(home -> home.getProtectedLayersList().stream())
                        .toList()));
    }
}

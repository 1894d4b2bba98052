package dev.meander.server.base;

import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingLong;

import dev.meander.wire.TimeLag;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The writes whose deadlines may have been counted from a copy of the {@link ClusterTime} that had stood still. Their homes
 * keep the true deadlines, but may be lost. So all servers share and save this list, and a recovery adds what was missing.
 */
public final class TimeLags {
    private static final int MOST = 16;

    /** By first version. */
    private final List<TimeLag> lags = new ArrayList<>(0);

    public List<TimeLag> all() {
        return List.copyOf(lags);
    }

    /** The most that the deadline in a row of this version lacks. It never falls. */
    public long millisAt(long version) {
        return lags.stream()
                .filter(lag -> lag.getFirstVersion() <= version && version <= lag.getLastVersion())
                .mapToLong(TimeLag::getMillis)
                .max()
                .orElse(0);
    }

    public void add(TimeLag lag) {
        if (lags.stream().anyMatch(known -> union(known, lag).equals(known))) {
            return;
        }
        lags.removeIf(known -> union(known, lag).equals(lag));
        lags.add(lag);
        lags.sort(comparingLong(TimeLag::getFirstVersion));
        if (lags.size() > MOST) {
            IntStream.range(1, lags.size())
                    .mapToObj(i -> union(lags.get(i - 1), lags.get(i)))
                    .min(comparingDouble(
                            both -> (double) (both.getLastVersion() - both.getFirstVersion()) * both.getMillis()))
                    .ifPresent(this::add);
        }
    }

    static TimeLag of(long firstVersion, long lastVersion, long millis) {
        return TimeLag.newBuilder()
                .setFirstVersion(firstVersion)
                .setLastVersion(lastVersion)
                .setMillis(millis)
                .build();
    }

    private static TimeLag union(TimeLag one, TimeLag other) {
        return of(
                Math.min(one.getFirstVersion(), other.getFirstVersion()),
                Math.max(one.getLastVersion(), other.getLastVersion()),
                Math.max(one.getMillis(), other.getMillis()));
    }
}

package dev.meander.bench.check;

import dev.meander.bench.traffic.Operation.Query;
import dev.meander.bench.traffic.State;
import dev.meander.bench.traffic.Workload;
import dev.meander.client.Item;
import dev.meander.geo.Position;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One answer, boiled down to numbers while the run goes on, and judged once every write has its outcome. */
public final class Sighting {
    private static final Comparator<String> BY_CODE_POINT =
            (a, b) -> Arrays.compare(a.codePoints().toArray(), b.codePoints().toArray());
    private static final Comparator<Item> TIES =
            Comparator.comparing(Item::layer, BY_CODE_POINT).thenComparing(Item::id, BY_CODE_POINT);

    private final Query query;
    private final long beganNanos;
    private final long endedNanos;
    private final long[] numbers;
    private final int[] fingerprints;
    // A full nearest-N answer owes only the items that are strictly nearer than its last.
    private double owedMeters;
    private @Nullable String fault;

    public Sighting(Workload workload, Query query, long beganNanos, long endedNanos, List<Item> answer) {
        this.query = query;
        this.beganNanos = beganNanos;
        this.endedNanos = endedNanos;
        numbers = new long[answer.size()];
        fingerprints = new int[answer.size()];
        owedMeters = query.radiusMeters();
        Set<List<String>> names = new HashSet<>();
        double previous = -1;
        for (int i = 0; i < answer.size(); i++) {
            Item item = answer.get(i);
            State state = State.of(new Position(item.lat(), item.lon()), item.value());
            double meters = state.metersFrom(query.centre());
            numbers[i] = workload.number(item.layer(), item.id());
            fingerprints[i] = state.hashCode();
            if (!names.add(List.of(item.layer(), item.id()))) {
                fault = item + " came twice";
            } else if (meters > query.radiusMeters() || !query.covers(item.layer())) {
                fault = item + " is outside the search";
            } else if (query.limit() > 0 && i >= query.limit()) {
                fault = item + " is past the limit";
            } else if (query.limit() > 0
                    && (meters < previous || (meters == previous && TIES.compare(answer.get(i - 1), item) > 0))) {
                fault = item + " is out of order";
            }
            previous = meters;
        }
        if (query.limit() > 0 && answer.size() >= query.limit()) {
            owedMeters = Math.nextDown(previous);
        }
    }

    /** What is wrong with the answer, if anything. */
    public Optional<String> judge(Workload workload, History history) {
        Set<Long> settled = new HashSet<>();
        for (int i = 0; i < numbers.length; i++) {
            if (numbers[i] != Workload.STRANGER) {
                settled.add(numbers[i]);
                judgePresent(numbers[i], fingerprints[i], workload, history);
            }
        }
        LongConsumer absent = item -> {
            if (query.covers(workload.layer(item)) && settled.add(item)) {
                judgeAbsent(item, workload, history);
            }
        };
        if (owedMeters >= 0) {
            workload.forEachInitial(query, owedMeters, absent);
            history.forEachAround(query.centre(), owedMeters, absent);
        }
        return Optional.ofNullable(fault)
                .map(what ->
                        "%s, in %s from %.6f s to %.6f s".formatted(what, query, beganNanos / 1e9, endedNanos / 1e9));
    }

    private void judgePresent(long item, int fingerprint, Workload workload, History history) {
        history.possible(item, beganNanos, endedNanos)
                .filter(versions -> versions.stream()
                        .map(Version::state)
                        .noneMatch(state -> state != null && state.hashCode() == fingerprint))
                .ifPresent(versions -> blame(item, workload, "came stale or altered", versions));
    }

    private void judgeAbsent(long item, Workload workload, History history) {
        history.possible(item, beganNanos, endedNanos)
                .filter(versions -> versions.stream()
                        .map(Version::state)
                        .allMatch(state -> state != null && state.metersFrom(query.centre()) <= owedMeters))
                .ifPresent(versions -> blame(item, workload, "is missing", versions));
    }

    private void blame(long item, Workload workload, String what, List<Version> versions) {
        if (fault == null) {
            fault = "%s/%s %s; it could only be one of %s"
                    .formatted(
                            workload.layer(item),
                            workload.id(item),
                            what,
                            versions.stream().limit(4).toList());
        }
    }
}

package dev.meander.protocol;

import dev.meander.protocol.CallCounter.Who;
import dev.meander.wire.Activity;
import dev.meander.wire.CallRates;
import dev.meander.wire.CallTally;
import dev.meander.wire.Refused;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Sums the tallies of any number of processes, in steps of two seconds. For one thread at a time. */
public final class CallHistory {
    public static final long CHARTED_NANOS = 300_000_000_000L;

    private static final long STEP_NANOS = 2_000_000_000;
    private static final long REFUSED_NANOS = 60_000_000_000L;
    private static final int REFUSED_SHOWN = 10;

    private static final class Step {
        final double[] calls = new double[CallCounter.BUCKETS];
        final Map<Who, Long> refused = new HashMap<>();
        double failures;
    }

    /** By their numbers, which count from the start. */
    private final NavigableMap<Long, Step> steps = new TreeMap<>();

    private final long startNanos;
    private final long keptNanos;

    public CallHistory(long startNanos, long keptNanos) {
        this.startNanos = startNanos;
        this.keptNanos = keptNanos;
    }

    /** Spreads the tally evenly over its time, since steps would otherwise differ by how many tallies end in them. */
    public void add(CallTally tally, long nowNanos) {
        long end = nowNanos - startNanos;
        long length = Math.max(1, Integer.toUnsignedLong(tally.getMillis())) * 1_000_000;
        long failures =
                tally.getRefusedList().stream().mapToLong(Refused::getCount).sum();
        for (long from = Math.max(0, end - Math.min(length, keptNanos)); from < end; ) {
            long to = Math.min(end, (from / STEP_NANOS + 1) * STEP_NANOS);
            double share = (double) (to - from) / length;
            Step step = stepAt(from);
            for (int i = 0; i < Math.min(step.calls.length, tally.getCallsCount()); i++) {
                step.calls[i] += share * tally.getCalls(i);
            }
            step.failures += share * failures;
            from = to;
        }
        Map<Who, Long> refused = stepAt(end).refused;
        for (Refused some : tally.getRefusedList()) {
            Who who = new Who(some.getCaller(), some.getHost(), some.getCause());
            refused.merge(who.within(refused), some.getCount(), Long::sum);
        }
        steps.headMap((end - keptNanos) / STEP_NANOS).clear();
    }

    /** Over all the time that is kept. */
    public CallRates rates(long nowNanos) {
        long end = nowNanos - startNanos;
        long first = Math.max(0, end - keptNanos) / STEP_NANOS;
        return rates(steps.tailMap(first).values(), Math.max(STEP_NANOS, end - first * STEP_NANOS));
    }

    /** Leaves out the steps that reach into the last {@code lagNanos}, for which tallies are yet to come. */
    public Activity activity(long nowNanos, long lagNanos) {
        long now = nowNanos - startNanos;
        long whole = Math.max(0, now - lagNanos) / STEP_NANOS;
        Activity.Builder activity = Activity.newBuilder()
                .setStepMs((int) (STEP_NANOS / 1_000_000))
                .setEndedMsAgo((int) ((now - whole * STEP_NANOS) / 1_000_000));
        for (long number = Math.max(0, now - keptNanos) / STEP_NANOS; number < whole; number++) {
            activity.addSteps(rates(steps.subMap(number, number + 1).values(), STEP_NANOS));
        }
        return activity.addAllRefused(refused(now)).build();
    }

    private List<Refused> refused(long now) {
        Map<Who, Refused.Builder> all = new LinkedHashMap<>();
        steps.tailMap((now - REFUSED_NANOS) / STEP_NANOS)
                .forEach((number, step) -> step.refused.forEach((who, count) -> {
                    Refused.Builder sum = all.computeIfAbsent(who, Who::toWire);
                    sum.setCount(sum.getCount() + count).setLastMsAgo((int)
                            (Math.max(0, now - (number + 1) * STEP_NANOS) / 1_000_000));
                }));
        return all.values().stream()
                .map(Refused.Builder::build)
                .sorted(Comparator.comparingLong(Refused::getCount).reversed())
                .limit(REFUSED_SHOWN)
                .toList();
    }

    private Step stepAt(long nanos) {
        return steps.computeIfAbsent(nanos / STEP_NANOS, number -> new Step());
    }

    private static CallRates rates(Collection<Step> steps, long nanos) {
        double[] calls = new double[CallCounter.BUCKETS];
        double failures = 0;
        for (Step step : steps) {
            Arrays.setAll(calls, i -> calls[i] + step.calls[i]);
            failures += step.failures;
        }
        double count = Arrays.stream(calls).sum();
        int bucket = calls.length - 1;
        for (double slower = calls[bucket]; bucket > 0 && slower <= count / 100; slower += calls[bucket]) {
            bucket--;
        }
        return CallRates.newBuilder()
                .setCallsPerS((float) (count * 1e9 / nanos))
                .setP99Ms(count == 0 ? 0 : (float) CallCounter.millisOf(bucket))
                .setFailuresPerS((float) (failures * 1e9 / nanos))
                .build();
    }
}

package dev.meander.check.judge;

import dev.meander.check.history.Promise;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** For each promise, what broke it and how much it was put to the test. */
public final class Verdicts {
    private static final int EXAMPLES = 8;

    public enum Result {
        HELD,
        VIOLATED,
        NOT_EXERCISED
    }

    public record Verdict(
            int number,
            String promise,
            Result result,
            long violations,
            List<String> examples,
            Map<String, Long> counts) {}

    private static final class Tally {
        long violations;
        boolean exercised;
        final List<String> examples = new ArrayList<>();
        final Map<String, Long> counts = new LinkedHashMap<>();
    }

    private final Map<Promise, Tally> tallies = new EnumMap<>(Promise.class);

    private Tally tally(Promise promise) {
        return tallies.computeIfAbsent(promise, _ -> new Tally());
    }

    void count(Promise promise, String what, long amount) {
        tally(promise).counts.merge(what, amount, Long::sum);
    }

    void count(Promise promise, String what, boolean happened) {
        count(promise, what, happened ? 1 : 0);
    }

    /** Counts something without which the promise cannot be said to have held. */
    void exercised(Promise promise, String what, long amount) {
        count(promise, what, amount);
        tally(promise).exercised |= amount > 0;
    }

    void violated(Promise promise, long at, String how) {
        Tally tally = tally(promise);
        if (tally.violations++ < EXAMPLES) {
            // Ids may hold control characters, and long repeats.
            String legible = how.replaceAll("\\p{Cntrl}", "?").replaceAll("(.{3})\\1{9,}", "$1...");
            tally.examples.add(String.format(Locale.ROOT, "at %.3f s: %s", at / 1e9, legible));
        }
    }

    void addAll(Verdicts later) {
        later.tallies.forEach((promise, more) -> {
            Tally tally = tally(promise);
            tally.violations += more.violations;
            tally.exercised |= more.exercised;
            more.examples.stream().limit(EXAMPLES - tally.examples.size()).forEach(tally.examples::add);
            more.counts.forEach((what, amount) -> count(promise, what, amount));
        });
    }

    public Verdict of(Promise promise) {
        Tally tally = tally(promise);
        Result unbroken = tally.exercised ? Result.HELD : Result.NOT_EXERCISED;
        return new Verdict(
                promise.number,
                promise.text,
                tally.violations > 0 ? Result.VIOLATED : unbroken,
                tally.violations,
                tally.examples,
                tally.counts);
    }

    public List<Verdict> all() {
        return Arrays.stream(Promise.values()).map(this::of).toList();
    }

    public long violations() {
        return all().stream().mapToLong(Verdict::violations).sum();
    }

    public String text() {
        StringBuilder text = new StringBuilder();
        for (Verdict verdict : all()) {
            String result = verdict.result.name().replace('_', ' ');
            String times = verdict.violations == 0 ? "" : " " + verdict.violations + " times";
            text.append(verdict.number + ". " + verdict.promise + ": " + result + times + "\n");
            verdict.examples.forEach(example -> text.append("   ! " + example + "\n"));
            verdict.counts.forEach(
                    (what, count) -> text.append(String.format(Locale.ROOT, "%,14d  %s\n", count, what)));
        }
        return text.toString();
    }
}

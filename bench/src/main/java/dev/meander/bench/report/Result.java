package dev.meander.bench.report;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * What a run measured, in one process or merged from several.
 *
 * @param timeline one tally for each second after the warm-up, by when its operations were due
 * @param untimed what belongs to no second: the checks, and errors in the warm-up
 * @param problems the first few wrong answers and errors
 */
public record Result(double seconds, List<Tally> timeline, Tally untimed, List<String> problems) {
    public static final int MAX_PROBLEMS = 10;

    private static final int FORMAT = 1;
    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
            .build();

    record Saved(int format, double seconds, List<Tally.Saved> timeline, Tally.Saved untimed, List<String> problems) {}

    public static Result read(Path file) throws IOException {
        try {
            Saved saved = JSON.readValue(Files.readAllBytes(file), Saved.class);
            checkArgument(saved.format() == FORMAT, "%s has format %s, not %s", file, saved.format(), FORMAT);
            List<Tally> timeline = saved.timeline().stream().map(Tally::of).toList();
            return new Result(saved.seconds(), timeline, Tally.of(saved.untimed()), saved.problems());
        } catch (JacksonException e) {
            throw new IllegalArgumentException(file + " was not written by bench --save", e);
        }
    }

    public void write(Path file) throws IOException {
        List<Tally.Saved> saved = timeline.stream().map(Tally::save).toList();
        Files.write(file, JSON.writeValueAsBytes(new Saved(FORMAT, seconds, saved, untimed.save(), problems)));
    }

    /** Both ran at the same time. */
    public Result merge(Result other) {
        checkArgument(
                timeline.size() == other.timeline.size(),
                "cannot merge runs of %s and %s seconds",
                timeline.size(),
                other.timeline.size());
        List<Tally> merged = new ArrayList<>();
        for (int second = 0; second < timeline.size(); second++) {
            merged.add(sum(List.of(timeline.get(second), other.timeline.get(second))));
        }
        List<String> both = Stream.concat(problems.stream(), other.problems.stream())
                .distinct()
                .limit(2 * MAX_PROBLEMS)
                .toList();
        return new Result(seconds, merged, sum(List.of(untimed, other.untimed)), both);
    }

    /** Only the seconds from {@code from} up to {@code to}. The checks still cover the whole run. */
    public Result between(int from, int to) {
        int end = Math.min(to, timeline.size());
        checkArgument(from >= 0 && from < end, "the run has no seconds from %s to %s", from, end);
        return new Result(Math.min(end, seconds) - from, timeline.subList(from, end), untimed, problems);
    }

    public Tally total() {
        Tally total = sum(timeline);
        total.add(untimed);
        return total;
    }

    private static Tally sum(List<Tally> tallies) {
        Tally sum = new Tally();
        tallies.forEach(sum::add);
        return sum;
    }
}

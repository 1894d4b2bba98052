package dev.meander.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SweepTest {
    private static final long MINUTE_NANOS = 60_000_000_000L;

    @TempDir
    Path dir;

    private final List<Run> written = new ArrayList<>();

    @AfterEach
    void close() throws IOException {
        new Runs(written).close();
    }

    @Test
    void serversWithTheSameRowsBeginAtDifferentMoments() throws IOException {
        Runs runs = new Runs(List.of(run(0, 1000)));
        SplittableRandom random = new SplittableRandom(1);
        List<Integer> livePercents = IntStream.range(0, 20)
                .mapToObj(server -> {
                    Sweep sweep = new Sweep(runs, 1000, 200_000, random.split(), 0);
                    int percent = 100;
                    do {
                        sweep.estimateLive(runs.bytes() * --percent / 100);
                    } while (!sweep.isDue(runs, false, 0));
                    return percent;
                })
                .distinct()
                .toList();
        assertThat(livePercents).hasSizeGreaterThan(5).allMatch(percent -> percent >= 74 && percent <= 84);
    }

    @Test
    void rowsThatTheEstimateLeavesOutAreSweptAgainOnlyAfterAChangeAndAPause() throws IOException {
        Runs swept = new Runs(List.of(run(Run.SLICE, 1000)));
        Sweep sweep = new Sweep(swept, 1000, 200_000, new SplittableRandom(1), 0);
        sweep.estimateLive(0);
        sweep.begun(0);
        sweep.swept(Merge.of(swept, 0, 1, Span.ALL, Run.SLICE), 1000);
        assertThat(sweep.isDue(swept, false, 100 * MINUTE_NANOS)).isFalse();

        Runs changed = swept.inserting(1, run(0, 1));
        assertThat(sweep.isDue(changed, false, MINUTE_NANOS / 10)).isFalse();
        assertThat(sweep.isDue(changed, false, MINUTE_NANOS)).isTrue();
    }

    @Test
    void aStoreThatOnlyGrowsIsSweptBeforeMostOfItWouldExistTwice() throws IOException {
        Runs swept = new Runs(List.of(run(Run.SLICE, 6000)));
        Sweep sweep = new Sweep(swept, 1000, 200_000, new SplittableRandom(1), 0);

        Runs grown = swept.inserting(1, run(0, 3000));
        sweep.estimateLive(grown.bytes());
        assertThat(sweep.isDue(grown, false, 0)).isFalse();

        grown = grown.inserting(2, run(0, 1500));
        sweep.estimateLive(grown.bytes());
        assertThat(sweep.isDue(grown, false, 0)).isTrue();
    }

    @Test
    void onlyRowsThatReplaceOthersHurryASweep() throws IOException {
        Runs runs = new Runs(List.of(run(Run.SLICE, 1000), run(0, 500)));
        Sweep sweep = new Sweep(runs, 1000, 200_000, new SplittableRandom(1), 0);
        sweep.estimateLive(runs.list().getFirst().bytes());
        sweep.begun(0);
        assertThat(sweep.isBehind(runs)).isTrue();

        sweep.estimateLive(runs.bytes());
        assertThat(sweep.isBehind(runs)).isFalse();
    }

    @Test
    void aDiskWithRoomLetsMoreDeadRowsGatherAsFarAsTheSlackGoes() throws IOException {
        Runs runs = new Runs(List.of(run(Run.SLICE, 1000), run(0, 600)));
        long live = runs.list().getFirst().bytes();
        Sweep ample = new Sweep(runs, 1000, 10 * live, new SplittableRandom(1), 0);
        ample.estimateLive(live);
        assertThat(ample.isDue(runs, false, 0)).isTrue();
        assertThat(ample.isDue(runs, true, 0)).isFalse();

        ample.estimateLive(live / 2);
        assertThat(ample.isDue(runs, true, 0)).isTrue();

        Sweep tight = new Sweep(runs, 1000, live / 2, new SplittableRandom(1), 0);
        tight.estimateLive(live);
        assertThat(tight.isDue(runs, true, 0)).isTrue();
    }

    @Test
    void rowsThatReplaceEachOtherAreMergedOnceInPlaceOfASweep() throws IOException {
        Runs runs = new Runs(List.of(run(Run.SLICE, 70_000)));
        Sweep sweep = new Sweep(runs, 1000, 200_000, new SplittableRandom(1), 0);
        sweep.estimateLive(runs.bytes());
        assertThat(sweep.substitute(runs.inserting(1, run(0, 1)).inserting(2, run(0, 30_000))))
                .isEmpty();
        for (int i = 1; i <= 10; i++) {
            runs = runs.inserting(i, run(0, 3000));
        }

        Merge merge = sweep.substitute(runs).orElseThrow();

        assertThat(merge.inputs()).isEqualTo(runs.between(1, 11));
        assertThat(merge.whole()).isFalse();
        Runs merged = runs.replacing(merge.inputs(), run(merge.level(), 3000));
        assertThat(sweep.substitute(merged.inserting(2, run(0, 3000)))).isEmpty();
        sweep.demand();
        assertThat(sweep.substitute(runs)).isEmpty();
    }

    private Run run(int level, int rows) throws IOException {
        Changes changes = new Changes();
        IntStream.range(0, rows).forEach(cell -> changes.putRow(new Key(cell, 0), new byte[1], new byte[100]));
        try (RunWriter out = new RunWriter(dir, written.size(), RunWriter.newBuffer())) {
            NetChanges.of(changes).writeRows(out);
            written.add(out.finish(level, level == Run.SLICE ? List.of(Span.ALL) : List.of()));
        }
        return written.getLast();
    }
}

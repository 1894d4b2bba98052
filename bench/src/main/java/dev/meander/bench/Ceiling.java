package dev.meander.bench;

import dev.meander.bench.report.Result;
import dev.meander.bench.report.Tally;
import dev.meander.bench.report.Tally.Count;
import dev.meander.bench.report.Tally.Spread;
import java.util.ArrayList;
import java.util.List;

/** Searches for the highest rate that keeps p99 within a limit with no error: by doubling, and then by bisection. */
final class Ceiling {
    private static final double PRECISION = 1.07;
    private static final int MAX_TRIALS = 14;

    /** Runs at one rate. */
    interface Runner {
        Result at(double rate) throws InterruptedException;
    }

    record Trial(long rate, boolean passed, Result result) {}

    private Ceiling() {}

    /** Every trial, in order. A wrong answer ends the search. */
    static List<Trial> search(double firstRate, double limitMillis, Runner runner) throws InterruptedException {
        List<Trial> trials = new ArrayList<>();
        double passed = 0;
        double failed = Double.POSITIVE_INFINITY;
        double rate = firstRate;
        while (trials.size() < MAX_TRIALS && failed > passed * PRECISION && rate >= 1) {
            Result result = runner.at(Math.rint(rate));
            Tally total = result.total();
            Spread judged = total.count(Count.QUERIES) > 0 ? Spread.QUERY : Spread.WRITE;
            boolean right = total.count(Count.WRONG) == 0;
            boolean good = right && total.errors() == 0 && total.millis(judged, 99) <= limitMillis;
            trials.add(new Trial((long) Math.rint(rate), good, result));
            if (!right) {
                break;
            }
            if (trials.size() == 1) {
                // It ran on code that was still being compiled, and a failure would cap the whole search.
                continue;
            }
            passed = good ? rate : passed;
            failed = good ? failed : rate;
            rate = Double.isInfinite(failed) ? passed * 2 : passed == 0 ? failed / 2 : Math.sqrt(passed * failed);
        }
        return trials;
    }
}

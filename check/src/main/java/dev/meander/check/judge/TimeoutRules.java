package dev.meander.check.judge;

import static dev.meander.check.history.Promise.WHOLE;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.meander.check.history.Event.Call;
import dev.meander.check.history.Event.Read;
import dev.meander.check.history.Event.Write;

/** A write, a get or a small search ends by its client's timeout, whatever has failed. */
final class TimeoutRules {
    /** For the check's own threads, which share the machine with all the servers. */
    private static final long SLACK = SECONDS.toNanos(1);

    private final History history;
    private final Verdicts verdicts;
    private long worst;

    TimeoutRules(History history, Verdicts verdicts) {
        this.history = history;
        this.verdicts = verdicts;
    }

    void judge() {
        history.all(Write.class).forEach(write -> judge(write.call(), write.change()));
        history.all(Read.class).forEach(read -> judge(read.call(), read.query()));
        verdicts.count(WHOLE, "  ms by which the longest passed it", NANOSECONDS.toMillis(worst));
    }

    private void judge(Call call, Object asked) {
        long over = call.timeout() == 0 ? -1 : call.end() - call.start() - call.timeout();
        verdicts.count(WHOLE, "calls that lasted until their timeout", over >= 0);
        worst = Math.max(worst, over);
        if (over > SLACK) {
            verdicts.violated(WHOLE, call.start(), asked + " outlasted its timeout: " + call);
        }
    }
}

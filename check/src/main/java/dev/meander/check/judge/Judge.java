package dev.meander.check.judge;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import dev.meander.check.history.Event;
import dev.meander.check.history.Event.BrokenLink;
import dev.meander.check.history.Event.Count;
import dev.meander.check.history.Event.Expectation;
import dev.meander.check.history.Event.Fault;
import dev.meander.check.history.Event.Layout;
import dev.meander.check.history.Event.Outage;
import dev.meander.check.history.Event.Read;
import dev.meander.check.history.Event.Tally;
import dev.meander.check.history.Promise;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** Gives a verdict for each promise, from the record alone. */
public final class Judge {
    private static final int READS_A_PART = 256;

    private Judge() {}

    public static Verdicts judge(List<Event> events) {
        History history = new History(events);
        Verdicts verdicts = new Verdicts();
        new WriteRules(history, verdicts).judge();
        longParts(history).parallelStream()
                .map(part -> {
                    Verdicts own = new Verdicts();
                    part.accept(own);
                    return own;
                })
                .forEachOrdered(verdicts::addAll);
        AnswerRules answers = new AnswerRules(history, verdicts);
        history.all(Count.class).forEach(answers::judge);
        answers.judgeFinalAgreement();
        history.all(Event.Lookup.class).forEach(new ShapeRules(history, verdicts)::judge);
        history.all(Event.Found.class).forEach(new FieldRules(history, verdicts)::judge);
        new TimeoutRules(history, verdicts).judge();
        verdicts.count(Promise.WHOLE, "splits", growth(history, Layout::splits));
        verdicts.count(Promise.WHOLE, "merges", growth(history, Layout::merges));
        verdicts.count(Promise.WHOLE, "replica moves", growth(history, Layout::moves));
        history.all(Outage.class).forEach(outage -> new OutageRules(history, verdicts, outage).judge());
        history.all(BrokenLink.class).forEach(link -> new LinkRules(history, verdicts, link).judge());
        history.all(Tally.class).forEach(tally -> verdicts.count(tally.promise(), tally.what(), tally.amount()));
        history.all(Fault.class).forEach(fault -> verdicts.count(Promise.DURABLE, "faults: " + fault.kind(), 1));
        for (Expectation expected : history.all(Expectation.class)) {
            verdicts.count(expected.promise(), expected.what(), expected.met());
            if (!expected.met()) {
                verdicts.violated(
                        expected.promise(), expected.at(), "not so: " + expected.what() + ": " + expected.detail());
            }
        }
        return verdicts;
    }

    /** Most of the work of a long run. Each part only reads the history, so they may run side by side. */
    private static List<Consumer<Verdicts>> longParts(History history) {
        List<Consumer<Verdicts>> parts = new ArrayList<>();
        List<Read> reads = history.all(Read.class);
        for (List<Read> some : Lists.partition(reads, READS_A_PART)) {
            parts.add(verdicts -> some.forEach(new AnswerRules(history, verdicts)::judge));
        }
        parts.add(verdicts -> reads.forEach(new TieRules(history, verdicts)::judge));
        parts.add(verdicts -> reads.forEach(new RouteRules(history, verdicts)::judge));
        Multimaps.asMap(Multimaps.index(
                        history.all(Event.Changes.class), page -> page.feed().id()))
                .values()
                .forEach(pages -> parts.add(verdicts -> new FeedRules(history, verdicts, pages).judge()));
        Multimaps.asMap(Multimaps.index(
                        history.all(Event.Watched.class), call -> call.watch().id()))
                .values()
                .forEach(calls -> parts.add(verdicts -> new WatchRules(history, verdicts, calls).judge()));
        return parts;
    }

    private static long growth(History history, ToLongFunction<Layout> total) {
        long[] totals = history.layouts.values().stream()
                .filter(Layout::current)
                .mapToLong(total)
                .toArray();
        return totals.length == 0 ? 0 : totals[totals.length - 1] - totals[0];
    }
}

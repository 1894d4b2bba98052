package dev.meander.check.judge;

import static dev.meander.check.history.Promise.WHOLE;

import dev.meander.check.history.Cells;
import dev.meander.check.history.Event.BrokenLink;
import dev.meander.check.history.Event.Call;
import dev.meander.check.history.Event.Layout;
import dev.meander.check.history.Event.Read;
import dev.meander.check.history.Event.Role;
import dev.meander.check.history.Event.Write;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * With one link broken every call is served, neither end counts as down, and {@code status} names the link if writes have
 * to go around it.
 */
final class LinkRules {
    private final History history;
    private final Verdicts verdicts;
    private final BrokenLink link;

    LinkRules(History history, Verdicts verdicts, BrokenLink link) {
        this.history = history;
        this.verdicts = verdicts;
        this.link = link;
    }

    void judge() {
        List<Write> writes = history.all(Write.class).stream()
                .filter(write -> isProbe(write.call()))
                .toList();
        writes.forEach(write -> judgeProbe(write.call(), write.change()));
        history.all(Read.class).stream()
                .filter(read -> isProbe(read.call()))
                .forEach(read -> judgeProbe(read.call(), read.query()));
        verdicts.count(WHOLE, "broken links that status named", link.isNamed());
        Pattern down = Pattern.compile("^Servers that are down.*\\b(" + link.from() + "|" + link.to() + ")\\b");
        if (link.problems().stream().anyMatch(down.asPredicate())) {
            verdicts.violated(WHOLE, link.start(), "status counts a server as down beside " + link);
        }
        List<Cells> written = writes.stream()
                .map(write -> write.change().place())
                .filter(Objects::nonNull)
                .distinct()
                .map(Cells::at)
                .toList();
        Collection<Layout> layouts =
                history.layouts.subMap(link.start(), link.end()).values();
        if (!link.isNamed() && layouts.stream().filter(Layout::current).allMatch(layout -> isNeeded(layout, written))) {
            verdicts.violated(WHOLE, link.start(), "status does not name " + link);
        }
    }

    private boolean isProbe(Call call) {
        return call.role() == Role.PROBE && call.start() >= link.start() && call.end() <= link.end();
    }

    private void judgeProbe(Call call, Object asked) {
        boolean settled = call.start() >= link.start() + BrokenLink.GRACE.toNanos();
        verdicts.count(WHOLE, "probes beside a broken link", 1);
        verdicts.count(WHOLE, "  that failed before a way round was due", !call.ok() && !settled);
        if (!call.ok() && settled) {
            verdicts.violated(
                    WHOLE,
                    call.start(),
                    asked + " found no way around " + link.from() + " to " + link.to() + ": " + call);
        }
    }

    /** A write goes from its client to its home's leader, and from there to its ground's. */
    private boolean isNeeded(Layout layout, List<Cells> written) {
        return link.from().equals(BrokenLink.CLIENTS)
                ? leadsHome(layout, link.to())
                : leadsHome(layout, link.from())
                        && layout.meeting(written).stream()
                                .anyMatch(range -> link.to().equals(range.leader()));
    }

    private static boolean leadsHome(Layout layout, String server) {
        return layout.ranges().stream().anyMatch(range -> range.kind().equals("home") && server.equals(range.leader()));
    }
}

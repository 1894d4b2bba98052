package dev.meander.server.range.health;

import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.raft.Raft;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The keys whose rows this server has lost to bad blocks, and what a replica that has some of them does about it.
 *
 * <p>Such a replica is <em>quarantined</em>: it applies no entry, answers nothing and sends no snapshot. Its log, term
 * and vote are intact, so it goes on voting and acknowledging, and its range keeps its majority. Its rows stay on the
 * disk until a snapshot from another replica replaces them, in one checkpoint.
 *
 * <p>None of this is saved. Every read checks the blocks again, so after a restart the damage is found anew.
 */
public final class Quarantine {
    /** Replaced and never changed, since query threads read it. */
    private volatile SpanSet lost = new SpanSet();

    public void add(Span span) {
        change(next -> next.add(span));
    }

    /** The next checkpoint erases the span's rows, bad blocks and all. */
    public void erased(Span span) {
        change(next -> next.remove(span));
    }

    private void change(Consumer<SpanSet> change) {
        SpanSet next = new SpanSet(lost.spans());
        change.accept(next);
        lost = next;
    }

    /** The control range has no rows to lose. */
    public boolean affects(Span range) {
        return !lost.isEmpty() && lost.overlaps(range) && !range.equals(Span.CONTROL);
    }

    /** The lost keys that belong to none of the ranges, so that no row of theirs is missed. */
    public List<Span> outside(Stream<Span> ranges) {
        if (lost.isEmpty()) {
            return List.of();
        }
        SpanSet outside = new SpanSet(lost.spans());
        ranges.filter(this::affects).forEach(outside::remove);
        return outside.spans();
    }

    /**
     * One tick of a quarantined replica. It may be elected, since its log may be the only complete one. It then brings
     * another voter up to date and hands over, at random because that one may be quarantined too.
     */
    public static void seekRepair(Raft raft, long self, RandomGenerator random, LongConsumer askForSnapshot) {
        List<Long> others = raft.members().getVotersList().stream()
                .filter(voter -> voter != self)
                .toList();
        if (raft.isLeader()) {
            List<Long> able = others.stream()
                    .filter(voter -> raft.isActive(voter) && !raft.needsSnapshot(voter))
                    .toList();
            if (!able.isEmpty()) {
                raft.transferTo(able.get(random.nextInt(able.size())));
            }
        } else if (raft.leader() != 0) {
            askForSnapshot.accept(raft.leader());
        } else {
            others.forEach(askForSnapshot::accept);
        }
    }
}

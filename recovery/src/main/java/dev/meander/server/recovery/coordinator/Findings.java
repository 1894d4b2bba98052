package dev.meander.server.recovery.coordinator;

import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.RangeKind;
import java.util.List;

/**
 * What a recovery found and, if it was allowed to, did.
 *
 * @param lost the ranges that had no majority, in key order
 * @param plan stands for what would be lost, so that a run can be held to that; empty if there is nothing to do
 * @param restored whether ranges would come from restored disks, and whether those fit together
 * @param givenUp the names of the servers whose disks must never serve again
 * @param unreadable the set-aside folders that could not be read, each with its server and the reason
 * @param unfinished whether an earlier recovery had been interrupted, and left ranges out of service or its lists unshown
 * @param disagreements the items on which homes and ground disagreed; not counted by a look at a cluster with ranges
 *     that are lost or out of service
 * @param setBack the items of which a home or a note knew a newer version than any copy left
 * @param gone the items that a home knew, and of which no copy is left
 * @param unsure the items that may have been deleted as well as lost, or of which only a replaced copy had an older row
 * @param unsureFiles the files that have such rows, also those of interrupted runs
 */
public record Findings(
        List<LostRange> lost,
        String plan,
        RestoredDisks restored,
        List<String> givenUp,
        List<String> unreadable,
        boolean unfinished,
        long disagreements,
        Items setBack,
        Items gone,
        Items unsure,
        List<String> unsureFiles) {

    /**
     * The keys that one new range gets.
     *
     * @param id 0 if nobody remembers the range
     * @param missing the names of its voters that hold no replica of it, or do not answer
     * @param copies best first
     */
    public record LostRange(long id, RangeKind kind, Span span, List<String> missing, List<Remnant> copies) {}

    /**
     * One copy of a lost range.
     *
     * @param folder the set-aside folder that holds it, or empty for a replica
     * @param lastIndex where its log ends
     * @param damaged whether some of its rows cannot be read
     */
    public record Remnant(String server, String folder, long items, long lastIndex, boolean damaged) {}

    /** Some items: how many, and the names of up to {@link #NAMED} of them. */
    public record Items(long count, List<ItemName> first) {
        public static final int NAMED = 10_000;
    }

    /** Whether there is, or was, anything to do. */
    public boolean needsRecovery() {
        return !lost.isEmpty() || unfinished || disagreements > 0;
    }
}

package dev.meander.index;

import java.util.PriorityQueue;

/**
 * The nodes that a nearest search has seen and not yet read, by the {@link Ruler} scores of their boxes. It hands the
 * nearest blocks to the candidates several at a time, so that their cache misses overlap.
 */
final class Frontier {
    private static final int MIN_BATCH = 2;
    private static final int MAX_BATCH = 16;

    /** About so many rows of a block that a search reads are in its answer. */
    private static final int TAKEN_PER_BLOCK = 20;

    /** After this much {@link Selection#work}, the search gets a chance to give up. */
    private static final int STEP_WORK = 256;

    /** The low bits of an entry of {@link Opened#unread}. Without them it is still a lower bound. */
    private static final int SLOT_MASK = 31;

    private static final int READ = Integer.MAX_VALUE;

    /** A branch, and its nearest unread child, by which it compares. */
    private static final class Opened implements Comparable<Opened> {
        final Source source;
        final Branch branch;

        /** For each child its score and slot, or {@link #READ}. */
        final int[] unread;

        /** The children that may hold keys outside the source's span. */
        long straddling;

        int score;
        int slot;

        Opened(Source source, Branch branch) {
            this.source = source;
            this.branch = branch;
            unread = new int[branch.size];
        }

        boolean straddles(int child) {
            return (straddling >>> child & 1) != 0;
        }

        /** Ties go by key, so that a pile is read from its start and no farther than needed. */
        @Override
        public int compareTo(Opened other) {
            return score != other.score
                    ? Integer.compare(score, other.score)
                    : branch.key(slot).compareTo(other.branch.key(other.slot));
        }
    }

    private final Ruler ruler;
    private final Selection selection;
    private final Candidates candidates;
    private final PriorityQueue<Opened> queue = new PriorityQueue<>();

    // The batch: each block, its parent, its slot there, and its rows that count.
    private final Node[] blocks = new Node[MAX_BATCH];
    private final Opened[] parents = new Opened[MAX_BATCH];
    private final byte[] slots = new byte[MAX_BATCH];
    private final long[] rows = new long[MAX_BATCH];
    private int batched;
    private int blocksRead;

    Frontier(Ruler ruler, Selection selection, Candidates candidates) {
        this.ruler = ruler;
        this.selection = selection;
        this.candidates = candidates;
    }

    void add(Source source) {
        open(source, source.layer().root, source.index().straddles(source.span()));
    }

    int leastScore() {
        return queue.isEmpty() ? Integer.MAX_VALUE : queue.element().score;
    }

    /** Reads the next few blocks of those that score at most this. */
    void advance(int mostScore) {
        // A search that has come far, as with a filter, is likely to go farther.
        int wanted = Math.min(MAX_BATCH, MIN_BATCH + candidates.lacking() / TAKEN_PER_BLOCK + blocksRead / 2);
        int workLimit = selection.work() + STEP_WORK;
        while (batched < wanted && leastScore() <= mostScore && selection.work() <= workLimit) {
            Opened nearest = queue.remove();
            visit(nearest, nearest.slot);
            requeue(nearest);
        }
        readBatch();
    }

    private void readBatch() {
        int sum = 0;
        for (int i = 0; i < batched; i++) {
            sum += Prefetch.object(parents[i].branch.children[slots[i]]);
        }
        Prefetch.keep(sum);
        for (int i = 0; i < batched; i++) {
            blocks[i] = parents[i].branch.children[slots[i]];
            rows[i] = parents[i].straddles(slots[i])
                    ? parents[i].source.entries(blocks[i])
                    : RowSets.first(blocks[i].size);
        }
        selection.match(blocks, rows, batched);
        for (int i = 0; i < batched; i++) {
            long counted = selection.selectMatching(parents[i].source.layer(), parents[i].branch, slots[i], rows[i]);
            if (counted != 0) {
                candidates.add(parents[i].source, ruler, parents[i].branch, slots[i], counted);
            }
        }
        blocksRead += batched;
        batched = 0;
    }

    private void visit(Opened parent, int slot) {
        Branch branch = parent.branch;
        if (Boxes.isPoint(branch.boxes, slot) && candidates.precede(branch, slot)) {
            dropRestOfPile(parent, slot);
            return;
        }
        if (selection.rulesOut(branch, slot)) {
            return;
        }
        if (branch.hasBlocks) {
            parents[batched] = parent;
            slots[batched++] = (byte) slot;
        } else {
            open(parent.source, (Branch) branch.children[slot], parent.straddles(slot));
        }
    }

    /** The later children on this one's point. */
    private static void dropRestOfPile(Opened parent, int slot) {
        for (int later = slot + 1; later < parent.unread.length; later++) {
            if (Boxes.areSamePoint(parent.branch.boxes, slot, later)) {
                parent.unread[later] = READ;
            }
        }
    }

    private void open(Source source, Branch branch, boolean straddles) {
        Prefetch.branch(branch);
        Opened opened = new Opened(source, branch);
        long wanted = straddles ? source.entries(branch) : RowSets.first(branch.size);
        opened.straddling = straddles ? Long.lowestOneBit(wanted) | Long.highestOneBit(wanted) : 0;
        long left = selection.notPassed(branch, wanted);
        int[] unread = opened.unread;
        ruler.scoreChildren(branch, unread);
        for (int slot = 0; slot < unread.length; slot++) {
            unread[slot] = (unread[slot] & ~SLOT_MASK) | slot | (READ & ((int) (left >>> slot & 1) - 1));
        }
        requeue(opened);
    }

    private void requeue(Opened opened) {
        int least = READ;
        for (int entry : opened.unread) {
            least = Math.min(least, entry);
        }
        opened.score = least & ~SLOT_MASK;
        opened.slot = least & SLOT_MASK;
        if (least != READ && opened.score <= Ruler.score(candidates.reachMeters())) {
            opened.unread[opened.slot] = READ;
            queue.add(opened);
        }
    }
}

package dev.meander.server.ground;

import dev.meander.index.WritePrefetch;
import dev.meander.protocol.ChangeRecord;
import dev.meander.server.range.state.Lookahead;

/**
 * Reads what steps will need in their ranges, which must be resident: first each range's own objects and the end of its notes,
 * then the way to the blocks. Each loop is short, so that the processor works on several steps at once.
 */
final class StepPrefetch implements Lookahead.Part {
    /** An entry with more steps overlaps their misses by itself. */
    static final int CAPACITY = 16;

    private final GroundState[] ranges = new GroundState[CAPACITY];
    private final ChangeRecord[] steps = new ChangeRecord[CAPACITY];
    private final WritePrefetch blocks = new WritePrefetch();
    private int count;

    @SuppressWarnings("UnusedVariable") // keeps the reads from being optimised away
    private long sink;

    /** Runs by itself whenever it is full. */
    void add(GroundState range, ChangeRecord step) {
        // The string keeps its hash, which would lengthen a loop below.
        sink += step.name().layer().hashCode();
        ranges[count] = range;
        steps[count++] = step;
        if (count == CAPACITY) {
            run();
        }
    }

    @Override
    public void run() {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += ranges[i].touchParts();
        }
        for (int i = 0; i < count; i++) {
            sum += ranges[i].touchNotes(steps[i]);
        }
        for (int i = 0; i < count; i++) {
            ChangeRecord step = steps[i];
            long from = step.hasOrigin() ? step.origin() : step.firstCell();
            blocks.add(ranges[i].index(), step.name(), from, step.arrives() ? step.cell() : from);
        }
        blocks.run();
        sink = sum;
        count = 0;
    }
}

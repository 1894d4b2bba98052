package dev.meander.transfer;

import dev.meander.protocol.Fingerprints;
import java.util.function.Consumer;

/** Counts the rows that repeat an earlier row's layer and id, in bounded memory. */
public final class Repeats implements Consumer<Row> {
    /** Their fingerprints take 16 MiB. */
    private static final int MAX_NAMES = 1_000_000;

    private final Fingerprints seen = new Fingerprints(0);
    private int names;
    private long count;
    private long firstLine;

    @Override
    public void accept(Row row) {
        if (!isComplete()) {
            return;
        }
        if (seen.add(row.fingerprint())) {
            names++;
        } else if (count++ == 0) {
            firstLine = row.line();
        }
    }

    public long count() {
        return count;
    }

    /** Of the first repeat. */
    public long firstLine() {
        return firstLine;
    }

    /** False once there are too many names to remember. Later rows are then not looked at. */
    public boolean isComplete() {
        return names <= MAX_NAMES;
    }
}

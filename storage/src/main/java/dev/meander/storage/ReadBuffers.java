package dev.meander.storage;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The arrays into which one walk reads its runs. The thread's next walk uses them again: among the many runs that an import
 * leaves, new ones would take half as much memory as the rows that are loaded.
 */
final class ReadBuffers {
    /** Neighbouring blocks are read together, up to this much. */
    static final int BYTES = 64 << 10;

    /** The collector takes them once the loading is over. */
    private static final ThreadLocal<WeakReference<ArrayDeque<byte[]>>> SPARE =
            ThreadLocal.withInitial(() -> new WeakReference<>(null));

    private final ArrayDeque<byte[]> spare;
    private final List<byte[]> taken = new ArrayList<>(0);

    ReadBuffers() {
        ArrayDeque<byte[]> kept = SPARE.get().get();
        spare = kept == null ? new ArrayDeque<>() : kept;
    }

    /** Of at least this length, with any content. */
    byte[] take(int bytes) {
        if (bytes <= BYTES / 8 || bytes > BYTES) {
            return new byte[bytes > BYTES ? bytes : BYTES / 8];
        }
        taken.add(spare.isEmpty() ? new byte[BYTES] : spare.pop());
        return taken.getLast();
    }

    /** On the thread that made this. No array that it gave may be used after it. */
    void release() {
        spare.addAll(taken);
        taken.clear();
        if (!spare.isEmpty() && !SPARE.get().refersTo(spare)) {
            SPARE.set(new WeakReference<>(spare));
        }
    }
}

package dev.meander.net;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * One kind of memory that all clients' links to a listener draw on. A sound link soon gives back all that it has taken.
 * So when there is too little, those that have held some for the longest are dropped. Safe for any thread.
 */
final class LinkMemory {
    /** One link's part. */
    final class Share {
        private final Runnable drop;

        /** Only the link's own thread changes it. */
        private long bytes;

        private boolean dropped;

        private Share(Runnable drop) {
            this.drop = drop;
        }

        /** Says what the link holds now. This may drop any link, its own too. */
        void set(long now) {
            if (now != bytes) {
                change(this, now).forEach(share -> share.drop.run());
            }
        }
    }

    private final long maxBytes;

    /** By when they last held nothing. */
    private final Set<Share> holders = new LinkedHashSet<>();

    private long heldBytes;

    LinkMemory(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** {@code drop} is run at most once, on any thread, and must free what the link holds. */
    Share share(Runnable drop) {
        return new Share(drop);
    }

    private synchronized List<Share> change(Share share, long bytes) {
        if (!share.dropped) {
            heldBytes += bytes - share.bytes;
            if (bytes == 0) {
                holders.remove(share);
            } else {
                holders.add(share);
            }
        }
        share.bytes = bytes;
        List<Share> dropped = new ArrayList<>(0);
        for (Iterator<Share> oldest = holders.iterator(); heldBytes > maxBytes; oldest.remove()) {
            Share next = oldest.next();
            next.dropped = true;
            heldBytes -= next.bytes;
            dropped.add(next);
        }
        return dropped;
    }
}

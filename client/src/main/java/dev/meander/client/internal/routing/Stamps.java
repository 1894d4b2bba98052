package dev.meander.client.internal.routing;

import dev.meander.protocol.ItemName;
import dev.meander.protocol.Loop;

/**
 * Names this client's writes, so that a home can tell a retry from a new write, and a late write from the last. A name is
 * a random client id and a stamp. Stamps follow the version clock of the server that is asked, in microseconds.
 *
 * <p>A home refuses a write only for a higher stamp of the <em>same id</em> and item. So each stamp is above all of its
 * item that have taken effect or yet may, and the id never changes once a write may be under way unseen. If that keeps
 * a stamp ahead of the servers' clock, its write waits.
 */
public final class Stamps {
    private static final int DOUBT_BUCKETS = 1024;

    private final Loop loop;
    private long client;
    private long last;

    /** The highest stamp that a home has a receipt for. */
    private long answered;

    /** By the hash of the item: the highest stamp of a write that has ended in doubt. It holds up few other items. */
    private final long[] doubts = new long[DOUBT_BUCKETS];

    private boolean doubted;

    /** How many stamps belong to writes in progress, and a stamp that none of them is above. */
    private int open;

    private long highestOpen;

    public Stamps(Loop loop) {
        this.loop = loop;
    }

    /** The id that goes with the next stamp. */
    public long client() {
        if (client == 0) {
            client = loop.random().nextLong(1, Long.MAX_VALUE);
        }
        return client;
    }

    /** For a write to a server that has been heard lately. One of the next four methods must follow. */
    public long next(ItemName name, Peer server) {
        last = Math.max(Math.max(last, answered) + 1, clockOf(server));
        long stamp = Math.max(last, doubts[bucket(name)] + 1);
        highestOpen = open++ == 0 ? stamp : Math.max(highestOpen, stamp);
        return stamp;
    }

    /** The write's home has decided it. */
    public void answered(long stamp) {
        open--;
        answered = Math.max(answered, stamp);
    }

    /** The write has ended, and may yet take effect. */
    public void doubted(ItemName name, long stamp) {
        open--;
        doubted = true;
        doubts[bucket(name)] = Math.max(doubts[bucket(name)], stamp);
    }

    /** The write has had no effect, and never will. */
    public void unused() {
        open--;
    }

    /** As {@link #unused}, since this server finds the stamp too far from its clock. If the stamps are ahead, they go back as far as they may. */
    public void refused(long stamp, Peer server) {
        unused();
        if (stamp > clockOf(server)) {
            last = 0;
            if (answered > clockOf(server) && open == 0 && !doubted) {
                client = 0;
                answered = 0;
            }
        }
    }

    /** All writes in progress have ended, and any may yet take effect. */
    public void abandon() {
        if (open > 0) {
            doubted = true;
            answered = Math.max(answered, highestOpen);
            open = 0;
        }
    }

    private long clockOf(Peer server) {
        return loop.nanos() / 1000 + server.clockAheadMicros;
    }

    private static int bucket(ItemName name) {
        return (int) name.hash() & (DOUBT_BUCKETS - 1);
    }
}

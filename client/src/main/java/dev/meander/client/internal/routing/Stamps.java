package dev.meander.client.internal.routing;

import dev.meander.protocol.ItemName;
import dev.meander.protocol.Loop;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Names this client's writes, so that a home can tell a retry from a new write, and a late write from the last. A name is
 * a random client id and a stamp. Under one id the stamps only rise, and they follow the version clock of the server that
 * is asked, in microseconds.
 *
 * <p>A home refuses a late write only for a higher stamp of the <em>same id</em> and item. So an item whose last write
 * ended in doubt keeps that write's id until a later one is saved, whatever id the others have by then.
 */
public final class Stamps {
    private static final int MAX_DOUBTS = 16_384;

    /** By then TCP has given up on a request. */
    private static final long IN_NETWORK_NANOS = 20 * 60 * 1_000_000_000L;

    private record Doubt(long client, long stamp, long nanos) {}

    /** What all threads of a client know of its calls that have ended in doubt. */
    public static final class Shared {
        private final WritesInDoubt writes = new WritesInDoubt();

        /** Bulk inserts have too many items to list, so each counts as a write of any item, until it has left the network. */
        private final AtomicLong highestInsert = new AtomicLong();

        private volatile long insertUntilNanos = Long.MIN_VALUE;
    }

    private final Loop loop;
    private final Shared shared;

    /** Oldest first. */
    private final Map<ItemName, Doubt> doubts = new LinkedHashMap<>();

    private long client;
    private long last;

    /** Until then the id stays, for the sake of writes in doubt that are not on the list. */
    private long keptUntilNanos = Long.MIN_VALUE;

    public Stamps(Loop loop, Shared shared) {
        this.loop = loop;
        this.shared = shared;
    }

    /** No write of any of the client's threads that has ended in doubt has a higher stamp. */
    public long highestDoubt() {
        return Math.max(shared.writes.highest(), highestInsertDoubt());
    }

    /** Likewise, of the ordinary writes of these items alone. 0 if there is none. */
    public long highestWriteDoubt(List<ItemName> names) {
        return shared.writes.highest(names);
    }

    /** Likewise, of the bulk inserts that may be in the network. */
    public long highestInsertDoubt() {
        long stamp = shared.highestInsert.get();
        return stamp != 0 && loop.nanos() < shared.insertUntilNanos ? stamp : 0;
    }

    /** The id that goes with the item's next stamp. */
    public long client(ItemName name) {
        if (client == 0) {
            client = loop.random().nextLong(1, Long.MAX_VALUE);
        }
        Doubt doubt = doubts.isEmpty() ? null : doubts.get(name);
        return doubt == null ? client : doubt.client;
    }

    /** Whether to tell that the item's next stamp may have to exceed that of a write in doubt, whatever the servers' clock says. */
    public boolean outranksDoubt(ItemName name, Peer server) {
        long insert = highestInsertDoubt();
        return !listsAllDoubts()
                || (!doubts.isEmpty() && doubts.containsKey(name))
                || (insert != 0 && insert >= clockOf(server));
    }

    /** False while a write in doubt that is not on the list may be in the network. */
    public boolean listsAllDoubts() {
        return loop.nanos() >= keptUntilNanos;
    }

    /** The layer's items whose writes in doubt may have a higher stamp. */
    public List<ItemName> doubtsAbove(long stamp, String layer) {
        return doubts.entrySet().stream()
                .filter(doubt ->
                        doubt.getValue().stamp > stamp && doubt.getKey().layer().equals(layer))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** For a write to a server that has been heard lately. */
    public long next(ItemName name, Peer server) {
        Doubt doubt = doubts.isEmpty() ? null : doubts.get(name);
        long least = Math.max(clockOf(server), highestInsertDoubt() + 1);
        if (doubt == null) {
            last = Math.max(last + 1, least);
            return last;
        }
        long stamp = Math.max(doubt.stamp + 1, least);
        if (doubt.client == client) {
            stamp = Math.max(stamp, last + 1);
            last = stamp;
        }
        doubts.put(name, new Doubt(doubt.client, stamp, doubt.nanos));
        return stamp;
    }

    /** A write of the item is saved, so its home refuses the earlier ones. */
    public void saved(ItemName name) {
        if (!doubts.isEmpty()) {
            doubts.remove(name);
        }
    }

    /** A write has ended, and may yet take effect. */
    public void doubted(ItemName name, long itsClient, long stamp) {
        shared.writes.add(name, stamp);
        doubts.remove(name);
        doubts.put(name, new Doubt(itsClient, stamp, loop.nanos()));
        if (doubts.size() > MAX_DOUBTS) {
            Iterator<Doubt> oldest = doubts.values().iterator();
            keptUntilNanos = Math.max(keptUntilNanos, oldest.next().nanos + IN_NETWORK_NANOS);
            oldest.remove();
        }
    }

    /** Likewise of a bulk insert. It skips an item for as long as that has the receipt of a higher stamp. */
    public void doubted(long stamp) {
        shared.insertUntilNanos = loop.nanos() + IN_NETWORK_NANOS;
        shared.highestInsert.accumulateAndGet(stamp, Math::max);
    }

    /** Writes of unknown items have ended, and may yet take effect. */
    public void doubtAll() {
        shared.writes.addOfAnyItem(last);
        keptUntilNanos = loop.nanos() + IN_NETWORK_NANOS;
    }

    /** This server finds a stamp too far from its clock. If the stamps are ahead of that, they start again from it under a new id. */
    public void refused(long stamp, Peer server) {
        if (stamp > clockOf(server) && last > clockOf(server) && listsAllDoubts()) {
            client = 0;
            last = 0;
        }
    }

    /** The version clock of a server that has been heard lately. */
    public long clockOf(Peer server) {
        return loop.nanos() / 1000 + server.clockAheadMicros;
    }
}

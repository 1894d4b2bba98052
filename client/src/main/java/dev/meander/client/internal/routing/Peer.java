package dev.meander.client.internal.routing;

import static dev.meander.client.internal.routing.FailureDetector.NEVER;

import dev.meander.protocol.Ids;
import dev.meander.protocol.RemoteClock;
import dev.meander.wire.Members;
import dev.meander.wire.Message;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.Server;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What this client has seen of one server. Times are the loop's nanoseconds. */
public final class Peer {
    /** A server renews its leases about this often. */
    private static final long RENEWAL_NANOS = 500_000_000;

    /**
     * A first read there must wait for a lease, which a range that has just split cannot renew at once. So such a link
     * is passed over, unless the others have a queue.
     */
    private static final int NEW_LINK_COST = 4;

    private static final double FADE_NANOS = 20_000_000;

    /** The server through which this one is called, or null if it is called directly. */
    public final @Nullable Peer relay;
    /** The same server as seen through each relay that has been tried. */
    final Map<Peer, Peer> detours = new LinkedHashMap<>(0);

    /** Of the link for reads. */
    final FailureDetector detector;
    /** Of the link for writes and all else. */
    final FailureDetector callDetector = new FailureDetector(false);

    Server server;

    /** Null until it has answered a read or a ping, and for a server whose clock would stop together with this one. */
    @Nullable
    RemoteClock clock;

    private int clockId;

    /** Its version clock less this process's, as its last reply showed. */
    long clockAheadMicros = Long.MIN_VALUE / 2;

    /** As its last reply showed. */
    int clusterVersion;

    /** Until then, its leases may all be older than this link's first message. */
    private long newUntilNanos;

    /** When it was last sent a reading of this process's clock. */
    long stampedNanos = NEVER;

    /** For {@link KeepAlive}: when a read was last noted here, and until when the link is kept fresh. */
    long readNanos = NEVER;

    long keptUntilNanos;

    /** Reads sent to it in this pass of the loop, which will all leave in one write. */
    int gathered;

    private long latencyNanos;
    private long observedNanos = NEVER;
    private int load;

    Peer(Server server) {
        this(server, null);
    }

    private Peer(Server server, @Nullable Peer relay) {
        this.server = server;
        this.relay = relay;
        this.detector = new FailureDetector(relay != null);
    }

    /** A detour is down until it has answered. */
    Peer through(Peer other) {
        Peer detour = detours.computeIfAbsent(other, key -> new Peer(server, key));
        detour.server = server;
        return detour;
    }

    public String name() {
        return server.getName();
    }

    /** Another disk has taken its name, and most likely answers at its address. */
    boolean isReplaced() {
        return server.getState() == Server.State.REPLACED;
    }

    public boolean isVoterOf(RangeDescriptor range) {
        Members members = range.getMembers();
        return Stream.concat(members.getVotersList().stream(), members.getOldVotersList().stream())
                .anyMatch(replica -> Ids.nodeOf(replica) == server.getId());
    }

    public boolean isDown(long now) {
        return detector.isDown(now) || callDetector.isDown(now);
    }

    /** Whether it has been silent for so long that its reads should go elsewhere, whatever that costs. */
    public boolean isStalled(long now) {
        return isDown(now) || silenceNanos(now) > FailureDetector.STALLED_NANOS;
    }

    /** Whether it has just shown that it is alive. */
    public boolean isFresh(long now) {
        return !isDown(now) && (detector.isFresh(now) || callDetector.isFresh(now));
    }

    /** For how long it has owed a reply and sent nothing at all. */
    public long silenceNanos(long now) {
        return detector.silenceNanos(now);
    }

    /** How busy it says that it is, 0 to 100. */
    public void reportLoad(int load) {
        this.load = load;
    }

    /** How long a read sent now should be expected to take. */
    long expectedNanos(long now) {
        return Math.max(latencyNanos, silenceNanos(now));
    }

    /** Ranks healthy servers. Figures fade with age, or a server that once looked busy would never be tried again. */
    double cost(long now) {
        double weight = FADE_NANOS / (FADE_NANOS + now - observedNanos);
        double nanos = Math.max(weight * latencyNanos, (double) silenceNanos(now));
        return (nanos + 500_000)
                * (1 + detector.owed() / 8.0)
                * (1 + weight * load / 50)
                * (now < newUntilNanos ? NEW_LINK_COST : 1);
    }

    /** Takes in the reading that the server's reply carries. A restart gives it a new clock. */
    void observeClock(Message reply, long now) {
        if (reply.getClockId() != clockId) {
            clockId = reply.getClockId();
            clock = clockId == 0 ? null : new RemoteClock();
            newUntilNanos = now + RENEWAL_NANOS;
        }
        if (reply.hasQueryReply()) {
            newUntilNanos = 0;
        }
        if (clock != null) {
            clock.observe(reply.getNanos(), now);
        }
    }

    /** Whether the reply carries a reading of {@link #clock}. */
    boolean isTimeOf(Message reply) {
        return clockId != 0 && reply.getClockId() == clockId;
    }

    /** Whether it is on this machine and its peers are not. It must then renew its lease for each read. */
    boolean isBeside() {
        return observedNanos != NEVER && clock == null;
    }

    /** The age of the latest reading of its clock, or 0 if there is none. */
    public long clockAgeNanos(long now) {
        return clock == null ? 0 : now - clock.observedNanos();
    }

    /** A slow server's figure falls gently, so that one that stalls now and then stays out of use. */
    void observe(long nanos, long slowNanos, long now) {
        long sample = Math.min(nanos, 16 * slowNanos);
        latencyNanos += (sample - latencyNanos) / (sample < latencyNanos && latencyNanos > slowNanos ? 8 : 4);
        observedNanos = now;
    }
}

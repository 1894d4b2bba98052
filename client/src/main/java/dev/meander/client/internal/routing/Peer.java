package dev.meander.client.internal.routing;

import static dev.meander.client.internal.routing.FailureDetector.NEVER;

import dev.meander.protocol.Attention;
import dev.meander.protocol.Failover;
import dev.meander.protocol.Ids;
import dev.meander.protocol.LoadOrder;
import dev.meander.wire.Members;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.Server;
import dev.meander.wire.Warmth;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What this client has seen of one server. Times are the loop's nanoseconds. */
public final class Peer {
    private static final double FADE_NANOS = 20_000_000;
    /** A figure that is this old counts for no more than one new sample. */
    private static final long STALE_NANOS = 100_000_000;

    /** In percent. Below it a read seldom waits for another at the server. */
    private static final int LIGHT_LOAD = 35;
    /** After a pause of all, the first server to answer is about so far ahead of the last. */
    static final long PROMPT_NANOS = 500_000_000;

    private static final int FIRST_READS = 8;

    /** Enough to keep a thread busy over a round trip of 20 ms. */
    static final int MOST_READS = 1024;

    /** Longer than a server lets a read wait for its turn. */
    static final long READ_PERIOD_NANOS = 150_000_000;

    /** The server through which this one is called, or null if it is called directly. */
    public final @Nullable Peer relay;
    /** The same server as seen through each relay that has been tried. */
    final Map<Peer, Peer> detours = new LinkedHashMap<>(0);

    /** Of the link for reads. */
    final FailureDetector detector;
    /** Of the link for writes and all else. */
    final FailureDetector callDetector;

    private final Attention attention;

    Server server;

    /** Its version clock less this process's, as its last reply showed. */
    long clockAheadMicros = Long.MIN_VALUE / 2;

    /** As its last reply showed. */
    public int clusterVersion;

    /** Whether its clock and its cluster version are known. */
    public boolean hasReplied() {
        return clusterVersion != 0;
    }

    /** As it has last said, and when. */
    Warmth warmth = Warmth.WARM;

    long warmthNanos;

    /** While it is loading: how far it has come, by {@link LoadOrder}, and when that is to be asked again. */
    int unloaded;

    long askProgressNanos = NEVER;

    /** The last call found a server of another cluster at its address. */
    boolean displaced;

    /** For reads of the ground. */
    public final Window reads = new Window(FIRST_READS, MOST_READS, READ_PERIOD_NANOS);

    /** For the questions that only a leader can answer. Another thread of the server does that. */
    public final Window lookups = new Window(FIRST_READS, MOST_READS, READ_PERIOD_NANOS);

    /** Reads sent to it in this pass of the loop, which will all leave in one write. */
    int gathered;

    /** It is to be pinged in this pass, so a read for it would cost no write either. */
    boolean witnessing;

    /** When it last ended a stall, or said that requests had waited too long. */
    long lateNanos = NEVER;

    private long latencyNanos;
    private long observedNanos = NEVER;
    private int load;

    Peer(Server server, Attention attention) {
        this(server, attention, null);
    }

    private Peer(Server server, Attention attention, @Nullable Peer relay) {
        this.attention = attention;
        this.server = server;
        this.relay = relay;
        this.detector = new FailureDetector(attention, relay != null);
        this.callDetector = new FailureDetector(attention, false);
    }

    /** A detour is down until it has answered. */
    Peer through(Peer other) {
        Peer detour = detours.computeIfAbsent(other, key -> new Peer(server, attention, key));
        detour.server = server;
        return detour;
    }

    public long node() {
        return server.getId();
    }

    public String name() {
        return server.getName();
    }

    /** Another disk has taken its name, and most likely answers at its address. */
    public boolean isReplaced() {
        return server.getState() == Server.State.REPLACED;
    }

    public boolean isVoterOf(RangeDescriptor range) {
        Members members = range.getMembers();
        return Stream.concat(members.getVotersList().stream(), members.getOldVotersList().stream())
                .anyMatch(replica -> Ids.nodeOf(replica) == server.getId());
    }

    public boolean isLoading() {
        return warmth == Warmth.LOADING;
    }

    /** False only if it has said so. */
    boolean hasLoaded(RangeDescriptor range) {
        return !isLoading() || LoadOrder.priority(range, node()) > unloaded;
    }

    boolean isCold() {
        return isLoading() || warmth == Warmth.COLD;
    }

    public boolean isDown(long now) {
        return detector.isDown(now) || callDetector.isDown(now);
    }

    /** Whether it has been silent for so long that its reads should go elsewhere, whatever that costs. One that is always slow is given longer. */
    public boolean isStalled(long now) {
        return isDown(now) || silenceNanos(now) > Math.max(FailureDetector.STALLED_NANOS, 3 * latencyNanos);
    }

    /** Whether it has been neither stalled nor busy lately. Another's silence says nothing against that one unless so. */
    boolean isPrompt(long now) {
        return now - lateNanos > PROMPT_NANOS && !isStalled(now);
    }

    /** Whether it has just shown that it is alive. */
    public boolean isFresh(long now) {
        return !isDown(now) && (detector.isFresh(now) || callDetector.isFresh(now));
    }

    /** No replica misses a majority sooner than this after losing it, so this server's silence is not what it has missed. */
    boolean mayOnlyBeLate(long now) {
        return now - Math.max(detector.heardNanos(), callDetector.heardNanos()) < Failover.UNKNOWN.electionNanos();
    }

    /** Whether it has ever answered a small read or a ping. */
    boolean hasAnswered() {
        return observedNanos != NEVER;
    }

    /** For how long it has owed a reply and sent nothing at all. */
    public long silenceNanos(long now) {
        return detector.silenceNanos(now);
    }

    /** How busy it says that it is, 0 to 100. */
    public void reportLoad(int load) {
        this.load = load;
    }

    boolean isLightlyLoaded() {
        return load < LIGHT_LOAD;
    }

    /** How long its last few small reads and pings have taken. */
    public long usualNanos() {
        return latencyNanos;
    }

    /** About what its version clock will show when a request comes that is sent now. */
    public long clockAtArrival(long now) {
        return (now + latencyNanos) / 1000 + clockAheadMicros;
    }

    /** How long a read sent now should be expected to take. */
    long expectedNanos(long now) {
        return Math.max(latencyNanos, silenceNanos(now));
    }

    /** Ranks healthy servers. Figures fade with age, or a server that once looked busy would never be tried again. */
    double cost(long now) {
        double weight = FADE_NANOS / (FADE_NANOS + now - observedNanos);
        double nanos = Math.max(weight * latencyNanos, (double) silenceNanos(now));
        return (nanos + 500_000) * (1 + detector.owed() / 8.0) * (1 + weight * load / 50);
    }

    /** A slow server's figure falls gently, so that one that stalls now and then stays out of use. */
    void observe(long nanos, long slowNanos, long now) {
        long sample = Math.min(nanos, Math.max(16 * slowNanos, 2 * latencyNanos));
        int inertia = sample < latencyNanos && latencyNanos > slowNanos ? 8 : 4;
        latencyNanos += (sample - latencyNanos) / (hasAnswered() && now - observedNanos > STALE_NANOS ? 2 : inertia);
        observedNanos = now;
    }
}

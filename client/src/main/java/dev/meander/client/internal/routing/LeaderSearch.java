package dev.meander.client.internal.routing;

import dev.meander.protocol.ClusterMap.Route;
import dev.meander.protocol.Ids;
import dev.meander.wire.Failure;
import dev.meander.wire.Members;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One round of looking for a home's leader: the one that the map names, then each other voter. A leader that this client cannot reach is asked through a server that can. */
public final class LeaderSearch {
    private final Peers peers;
    private final List<Peer> tried = new ArrayList<>(0);
    private long term;
    private boolean leaderDown;
    private boolean leaderRefused;
    private boolean disputed;

    /** The home that a server last called unavailable, or 0 if its refusal named none. */
    private long unavailableRange;

    public LeaderSearch(Peers peers) {
        this.peers = peers;
    }

    /** The server to ask, or null when all have been tried or are down. */
    public @Nullable Peer next(Route route, long now) {
        Members members = route.range().getMembers();
        Peer next = null;
        int voters = members.getVotersCount();
        for (int i = 0; i < voters + members.getOldVotersCount(); i++) {
            Peer peer = peers.ofReplica(i < voters ? members.getVoters(i) : members.getOldVoters(i - voters));
            if (peer == null) {
                continue;
            }
            boolean leads = peer.server.getId() == route.hint().getLeader();
            if (leads && peer.isDown(now)) {
                peer = around(peer, members, now);
                leaderDown = peer.isDown(now);
            }
            if (leads && route.hint().getTerm() > term) {
                term = route.hint().getTerm();
                tried.remove(peer);
            }
            if (peer.isDown(now)) {
                peers.probe(peer);
                disputed |= !tried.contains(peer) && peer.mayOnlyBeLate(now);
            } else if (!tried.contains(peer) && (leads || next == null)) {
                next = peer;
            }
        }
        return next;
    }

    /** This node, or a way to it through another server. Null if it seems to be down. */
    public @Nullable Peer reach(long node, long now) {
        Peer peer = peers.ofReplica(Ids.replica(node, 0));
        Peer way = peer != null && peer.isDown(now) ? around(peer, Members.getDefaultInstance(), now) : peer;
        return way == null || way.isDown(now) ? null : way;
    }

    /** The server gets another chance in this round only if a newer term than the route's names it. */
    public void refusedBy(Peer peer, Route route) {
        // Another server's refusal must not use up the chance of a leader that the map has only just named.
        if (peer.server.getId() == route.hint().getLeader()) {
            term = Math.max(term, route.hint().getTerm());
        }
        if (!tried.contains(peer)) {
            tried.add(peer);
        }
    }

    /** Whether the leader was passed over, to which a detour may yet be found. */
    public boolean missedLeader() {
        return leaderDown;
    }

    /**
     * Whether this says better than the earlier refusals what is unavailable. A replica that does not lead gives its home as
     * a hint, and may only be cut off from a leader that has named the ground.
     */
    public boolean isBestReason(Failure failure) {
        return failure.getCode() == Failure.Code.UNAVAILABLE && (failure.getHintsCount() == 0 || !leaderRefused);
    }

    public void calledUnavailable(Failure failure) {
        leaderRefused |= failure.getHintsCount() == 0;
        unavailableRange = failure.getHintsCount() == 0
                ? 0
                : failure.getHints(0).getRange().getId();
    }

    /** Whether the home's leader has refused the write, which it does for the ground's sake. */
    public boolean blamesGround() {
        return leaderRefused;
    }

    /** A server has turned the write away, and seen no want of a majority. */
    public void dispute() {
        disputed = true;
    }

    /** Whether only replicas that do not lead have called the home unavailable, and another has not, or may be about to answer. */
    public boolean isDisputed() {
        return disputed && !leaderRefused;
    }

    /** Whether that refusal was about a range which no longer has the write's key. */
    public boolean wasMisled(Route route) {
        return unavailableRange != 0 && unavailableRange != route.range().getId();
    }

    public void restart() {
        tried.clear();
    }

    /** A detour to the leader that works, or else the leader as it is. One that has died answers by no detour. */
    private Peer around(Peer leader, Members members, long now) {
        peers.probe(leader);
        for (Peer detour : leader.detours.values()) {
            if (!detour.isDown(now)) {
                return detour;
            }
        }
        List<Peer> relays = peers.relays(members, now);
        Peer other = peers.lastHeard();
        if (relays.isEmpty() && other != null && other.isPrompt(now)) {
            relays.add(other);
        }
        relays.forEach(relay -> peers.probe(leader.through(relay)));
        return leader;
    }
}

package dev.meander.server.cluster;

import dev.meander.wire.MapReply;
import dev.meander.wire.MapRequest;
import dev.meander.wire.Message;
import dev.meander.wire.Server;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Keeps the map fresh with no help from the control range, by pulling changes from three steady peers. One is the
 * next live server by id, so that every server is heard; the others are random, so that news takes few hops. Peers
 * are kept because a new one sends its whole map.
 */
final class Gossip {
    private static final int PEERS = 3;
    private static final long PULL_NANOS = 300 * Timing.MILLI;
    private static final long REVIEW_NANOS = 2 * Timing.SECOND;
    private static final long SHUN_NANOS = 10 * Timing.SECOND;
    private static final int FAILURES_BEFORE_SHUNNING = 2;

    private final Host host;
    /** The first is the next by id. */
    private final List<Peer> peers = new ArrayList<>();

    private final Map<Long, Long> shunnedUntil = new HashMap<>();
    private long reviewNanos;
    private long inTouchUntilNanos = Long.MIN_VALUE;
    private int chosenAmong;

    private static final class Peer {
        final long id;
        MapRequest next = MapRequest.getDefaultInstance();
        boolean waiting;
        long dueNanos;
        int failures;

        Peer(long id) {
            this.id = id;
        }
    }

    Gossip(Host host) {
        this.host = host;
    }

    /** Whether some peer has answered lately. */
    boolean isInTouch() {
        return host.loop().nanos() < inTouchUntilNanos;
    }

    List<Server> peers() {
        return peers.stream()
                .map(peer -> host.map().server(peer.id))
                .filter(Objects::nonNull)
                .toList();
    }

    void tick() {
        long now = host.loop().nanos();
        if (now >= reviewNanos) {
            review(now);
        }
        for (Peer peer : peers) {
            if (!peer.waiting && now >= peer.dueNanos) {
                pull(peer);
            }
        }
    }

    private void pull(Peer peer) {
        Server server = host.map().server(peer.id);
        if (server != null) {
            peer.waiting = true;
            Message.Builder pull = Message.newBuilder().setMap(peer.next);
            host.calls().call(server.getAddress(), pull, Timing.SILENCE, reply -> pulled(peer, reply));
        }
    }

    private void pulled(Peer peer, Message message) {
        long now = host.loop().nanos();
        peer.waiting = false;
        peer.dueNanos = now + PULL_NANOS;
        if (!message.hasMapReply() || message.getCluster() != host.cluster()) {
            if (++peer.failures >= FAILURES_BEFORE_SHUNNING) {
                shunnedUntil.put(peer.id, now + SHUN_NANOS);
                reviewNanos = 0;
            }
            return;
        }
        MapReply reply = message.getMapReply();
        host.map().learn(reply);
        peer.failures = 0;
        inTouchUntilNanos = now + Timing.SILENCE;
        peer.next = MapRequest.newBuilder()
                .setFeed(reply.getFeed())
                .setPosition(reply.getPosition())
                .build();
        if (reply.getMore() && host.map().isWhole()) {
            // A zone's loss changes every range, just as the loop has its elections to hold.
            peer.dueNanos = now;
        } else if (reply.getMore() && peers.contains(peer)) {
            pull(peer);
        }
    }

    private void review(long now) {
        long self = host.self().getId();
        shunnedUntil.values().removeIf(until -> until <= now);
        List<Long> candidates = new ArrayList<>();
        for (Server server : host.map().servers()) {
            long id = server.getId();
            if (id != self && Roster.holdsItsName(server) && !shunnedUntil.containsKey(id)) {
                candidates.add(id);
            }
        }
        peers.removeIf(peer -> !candidates.contains(peer.id));
        if (candidates.size() > 2 * chosenAmong) {
            // Otherwise the first few servers of a cluster would stay everyone's peers.
            peers.clear();
            chosenAmong = Math.max(PEERS, candidates.size());
        }
        candidates.stream()
                .min(Comparator.comparingLong(id -> (id - self) & Long.MAX_VALUE))
                .ifPresent(this::putFirst);
        peers.forEach(peer -> candidates.remove(Long.valueOf(peer.id)));
        while (peers.size() < PEERS && !candidates.isEmpty()) {
            peers.add(new Peer(candidates.remove(host.loop().random().nextInt(candidates.size()))));
        }
        if (peers.size() < PEERS) {
            // With so few to choose from, one that has just come back must not stay shunned for long.
            shunnedUntil.replaceAll((id, until) -> Math.min(until, now + PULL_NANOS));
        }
        reviewNanos = now + (peers.size() < PEERS ? PULL_NANOS : REVIEW_NANOS);
    }

    private void putFirst(long id) {
        Peer next = peers.stream().filter(peer -> peer.id == id).findAny().orElseGet(() -> new Peer(id));
        if (!peers.remove(next) && peers.size() == PEERS) {
            peers.removeFirst();
        }
        peers.addFirst(next);
    }
}

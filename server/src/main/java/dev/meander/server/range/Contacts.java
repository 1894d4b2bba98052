package dev.meander.server.range;

import dev.meander.protocol.Clocks;
import dev.meander.protocol.Ids;
import dev.meander.protocol.RangeKind;
import dev.meander.raft.Raft;
import dev.meander.wire.RaftMessage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A replica's ties to its leader, or to its followers, for as long as its term and its leader stay the same. A
 * heartbeat and its reply exchange {@link Pledge}s. From then on any batch between the two servers is a sign of life
 * for the range and a vote of confidence in its term, and heartbeats go only while there is news.
 */
final class Contacts {
    private static final class Contact {
        final long replica;
        final Peer peer;

        @Nullable
        Pledge pledge;

        @Nullable
        Backing backing;

        long heardTick = Peer.NEVER;
        /** Of the last heartbeat that the follower had. */
        long mark;

        Contact(long replica, Peer peer) {
            this.replica = replica;
            this.peer = peer;
        }

        boolean isTied() {
            return pledge != null && !pledge.broken && backing != null && !backing.ended;
        }
    }

    private final Replica replica;
    private final Replicas replicas;
    private final Raft raft;
    private final List<Contact> contacts = new ArrayList<>(2);
    private long term;
    private long leader;
    private long raftTick = Peer.NEVER;
    /** No lease that rests on this replica's word was asked for later, leaving aside the present ties. */
    private long backedNanos;

    Contacts(Replica replica) {
        this.replica = replica;
        this.replicas = replica.replicas();
        this.raft = replica.raft();
        // An earlier process, or the range that this one was split from, may have backed one just now.
        this.backedNanos = now();
    }

    /** Cuts the ties if the term or the leader has changed. Must come before anything is sent in the new role. */
    void follow() {
        if (term != raft.term() || leader != raft.leader()) {
            cut();
            term = raft.term();
            leader = raft.leader();
        }
    }

    void cut() {
        if (leader == replica.self()) {
            back(now());
        }
        breakPledges();
        contacts.clear();
    }

    /** Ends every standing grant too. */
    void breakPledges() {
        for (Contact contact : contacts) {
            if (contact.pledge != null) {
                contact.pledge.broken = true;
                back(contact.pledge.backedNanos);
            }
        }
    }

    void back(long askedNanos) {
        backedNanos = Math.max(backedNanos, askedNanos);
    }

    /** For a new leader, whose voters have had their say: no grant of an earlier term was asked for later. */
    long backedNanos() {
        return backedNanos;
    }

    /** After Raft has had the message. */
    void received(RaftMessage message) {
        follow();
        if (message.getTerm() != term) {
            return;
        }
        switch (message.getType()) {
            case HEARTBEAT -> {
                back(now());
                heard(message);
            }
            case APPEND -> heard(message);
            case HEARTBEAT_REPLY, APPEND_REPLY -> {
                if (raft.isLeader()) {
                    heard(message);
                }
            }
            case VOTE_REPLY -> back(now() - (long) (message.getUnbackedNanos() / Clocks.DRIFT));
            default -> {}
        }
    }

    /** Fills in what a message says about the ties. */
    void stamp(RaftMessage.Builder message) {
        switch (message.getType()) {
            case HEARTBEAT -> {
                Contact follower = contact(message.getTo());
                message.setUnhurried(message.getUnhurried() && follower.isTied());
                message.setEpoch(pledgeTo(follower.replica).epoch).setMark(mark(follower));
            }
            case HEARTBEAT_REPLY -> {
                if (message.getTo() == leader && message.getTerm() == term) {
                    message.setEpoch(pledgeTo(leader).epoch).setMark(contact(leader).mark);
                }
            }
            case VOTE_REPLY -> message.setUnbackedNanos(Math.max(0, now() - backedNanos));
            default -> {}
        }
    }

    /** A pledge that is broken when the ties are cut. */
    Pledge pledgeTo(long member) {
        Contact contact = contact(member);
        Pledge pledge = contact.peer.pledge();
        contact.pledge = pledge;
        return pledge;
    }

    /** For a leader: the latest moment at which a quorum is known to have been in this term, or 0. */
    long confirmedNanos(long nowNanos) {
        return raft.reachedByQuorum(voter -> {
            Contact contact = find(voter);
            Backing backing = contact == null ? null : contact.backing;
            return voter == replica.self() ? nowNanos : backing == null ? 0 : backing.confirmedNanos;
        });
    }

    /** Ticks Raft. Returns whether the ties are whole and the followers have nothing more to be told. */
    boolean tick() {
        follow();
        long tick = replicas.ticks();
        int stride = replica.kind() == RangeKind.CONTROL
                ? Cadence.controlTicks(replicas.services.map().serverCount())
                : 1;
        if (raft.isLeader()) {
            contacts.removeIf(contact -> !raft.isMember(contact.replica));
        }
        for (Contact contact : contacts) {
            contact.peer.share(tick);
            long heardTick =
                    Math.max(contact.heardTick, contact.backing == null ? Peer.NEVER : contact.backing.heardTick);
            if (heardTick != Peer.NEVER) {
                // Raft's own tick adds the one that is left out here.
                long silence = tick - heardTick - 1 - contact.peer.lateTicks(tick);
                raft.heard(contact.replica, Math.clamp(silence / stride, 0, 2 * replicas.cadence.election()));
            }
        }
        if (tick - raftTick >= stride) {
            raftTick = tick;
            raft.tick();
        }
        follow();
        boolean steady = Leadership.isSteady(replica.descriptor());
        boolean settled = leader != 0 && steady;
        for (Contact contact : contacts) {
            boolean told = !raft.isLeader()
                    || (contact.mark == mark(contact) && raft.match(contact.replica) == raft.lastIndex());
            if (steady && contact.isTied() && (told || tick % replicas.cadence.beat() != 0)) {
                raft.spareHeartbeat(contact.replica);
            }
            settled &= told && contact.isTied();
        }
        return settled && contacts.size() == (raft.isLeader() ? raft.members().getVotersCount() - 1 : 1);
    }

    private void heard(RaftMessage message) {
        Contact contact = contact(message.getFrom());
        contact.heardTick = replicas.ticks();
        Backing backing = contact.peer.backing(message.getEpoch());
        if (backing != null) {
            contact.backing = backing;
            contact.mark = message.getMark();
        }
    }

    /** Within a term the indexes only grow, so their sum changes whenever one of them does. */
    private long mark(Contact follower) {
        long epoch = follower.pledge == null ? 0 : follower.pledge.epoch;
        return epoch + raft.lastIndex() + raft.commit() + raft.baseIndex() + replica.complete();
    }

    private Contact contact(long member) {
        Contact contact = find(member);
        if (contact == null) {
            contact = new Contact(member, replicas.peers.get(Ids.nodeOf(member)));
            contacts.add(contact);
        }
        return contact;
    }

    private @Nullable Contact find(long member) {
        for (Contact contact : contacts) {
            if (contact.replica == member) {
                return contact;
            }
        }
        return null;
    }

    private long now() {
        return replicas.services.loop().nanos();
    }
}

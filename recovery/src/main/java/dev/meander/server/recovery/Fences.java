package dev.meander.server.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toCollection;

import com.google.common.collect.Iterables;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.server.base.TickIntervals;
import dev.meander.server.config.Setting;
import dev.meander.server.lease.MembershipLease;
import dev.meander.server.range.lifecycle.ReplicaAdmin;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.RecoveryReply;
import dev.meander.wire.RecoveryRequest;
import dev.meander.wire.Server;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Keeps the servers that a recovery has given up from doing any more. Two of them may be a majority of a range that has
 * been replaced, so they must learn of it before they act together.
 *
 * <ul>
 *   <li>A server takes no batch or step from one that has been given up, and answers with that one's record.
 *   <li>A server that has stood still for as long as a recovery takes asks others for its own record. Until it has an
 *       answer, and its {@link MembershipLease} again, it is <em>waking</em>. It then takes no batch, so it renews no lease
 *       and commits nothing. Nor does it tick: it would give up all its leads for a silence that was its own.
 *   <li>A server that hears from too few others asks for its record too, to renew its {@link MembershipLease}.
 *       In a large cluster each keeps asking those that it is in touch with, whose answers bring word of the rest.
 * </ul>
 */
final class Fences {
    private static final int MAX_ASKED = 8;
    private static final int GOSSIPS_PER_TERM = 40;
    private static final long RETRY_NANOS = 50_000_000;

    private final Services services;
    private final MembershipLease membership;
    private final long stallNanos;
    /** The nodes that have yet to answer since the last stall. */
    private final Set<Long> awaited = new HashSet<>();

    private long awakeNanos;
    private long awakeMicros;
    private long deadlineNanos;
    private boolean waking;
    private boolean gossiping;

    Fences(Services services, ReplicaAdmin replicas) {
        this.membership = replicas.membership();
        this.services = services;
        this.stallNanos = TickIntervals.patienceMs(services.settings()) * 1_000_000;
        this.awakeNanos = services.loop().nanos();
        this.awakeMicros = services.loop().wallMicros();
        services.loop().schedule(stallNanos / 4, this::watch);
    }

    private void watch() {
        noteAwake();
        renewMembership();
        if (!gossiping) {
            gossip();
        }
        services.loop().schedule(stallNanos / 4, this::watch);
    }

    private void gossip() {
        gossiping = membership.needsGossip();
        if (!gossiping) {
            return;
        }
        List<Long> contacts = membership.contacts(services.loop().nanos());
        Server other = contacts.isEmpty()
                ? null
                : services.map().server(contacts.get(services.loop().random().nextInt(contacts.size())));
        if (other != null) {
            askForRecord(other, stallNanos, _ -> {});
        }
        services.loop().schedule(stallNanos / GOSSIPS_PER_TERM, this::gossip);
    }

    /** Asks those who have answered lately, and as many others. */
    private void renewMembership() {
        long now = services.loop().nanos();
        if (!membership.needsRenewal(now)) {
            return;
        }
        List<Server> others = othersShuffled();
        others.removeIf(other -> other.getState() == Server.State.REPLACED);
        List<Long> contacts = membership.contacts(now);
        Set<Server> chosen = others.stream()
                .filter(other -> contacts.contains(other.getId()))
                .limit(MembershipLease.IN_TOUCH)
                .collect(toCollection(LinkedHashSet::new));
        chosen.addAll(others);
        for (Server other : Iterables.limit(chosen, 2 * MembershipLease.IN_TOUCH)) {
            askForRecord(other, stallNanos, _ -> {});
        }
    }

    /** The wall clock shows a pause that stopped the other one. If it has merely jumped, that costs a round trip. */
    private void noteAwake() {
        long now = services.loop().nanos();
        long micros = services.loop().wallMicros();
        boolean stalled = Math.max(now - awakeNanos, (micros - awakeMicros) * 1000) > stallNanos;
        awakeNanos = now;
        awakeMicros = micros;
        if (stalled) {
            askAround(now);
        } else if (now > deadlineNanos) {
            awaited.clear();
        }
        waking = (waking || stalled) && now <= deadlineNanos && !(awaited.isEmpty() && membership.holds(now));
    }

    boolean isWaking() {
        // After a stall, input may come before any timer.
        noteAwake();
        return waking;
    }

    /** Whether the message must be dropped. Whoever waits for a reply to it has then had one. */
    boolean turnsAway(Message message, Consumer<Message.Builder> reply) {
        if (message.hasPeer()) {
            return tellIfGivenUp(message.getPeer().getFrom()) || isWaking() || isGivenUp(services.node());
        }
        boolean refused = (message.hasStep() && Wire.anySender(message.getStep(), this::tellIfGivenUp))
                || (message.hasDropStep() && tellIfGivenUp(message.getDropStep().getSender()));
        if (refused) {
            reply.accept(Wire.failed(Failure.Code.UNAVAILABLE, "the cluster has given up the sender's disk"));
        }
        return refused;
    }

    RecoveryReply.Builder recordOf(long node) {
        RecoveryReply.Builder reply = RecoveryReply.newBuilder().setStalled(!awaited.isEmpty());
        if (membership.needsGossip()) {
            reply.setPresence(membership.presence(services.loop().nanos()));
        }
        Server record = services.map().server(node);
        return record == null ? reply : reply.setRecord(record);
    }

    private boolean isGivenUp(long node) {
        Server record = services.map().server(node);
        return record != null && record.getState() == Server.State.GONE;
    }

    private boolean tellIfGivenUp(long node) {
        if (!isGivenUp(node)) {
            return false;
        }
        Server record = requireNonNull(services.map().server(node));
        RecoveryRequest.Builder notice = RecoveryRequest.newBuilder().setGivenUp(record);
        services.calls().send(record.getAddress(), Message.newBuilder().setRecovery(notice));
        return true;
    }

    private List<Server> othersShuffled() {
        List<Server> others = services.map().servers().stream()
                .filter(server -> server.getId() != services.node() && server.getState() != Server.State.GONE)
                .collect(toCollection(ArrayList::new));
        Collections.shuffle(others, services.loop().random());
        return others;
    }

    /** Every server that took part in a recovery knows whom it gave up, so any will do. */
    private void askAround(long nowNanos) {
        deadlineNanos = nowNanos + services.settings().nanos(Setting.CONFIRM_MS);
        awaited.clear();
        for (Server other : Iterables.limit(othersShuffled(), MAX_ASKED)) {
            awaited.add(other.getId());
            ask(other, deadlineNanos);
        }
    }

    private void ask(Server other, long round) {
        if (round != deadlineNanos || !awaited.contains(other.getId())) {
            return;
        }
        askForRecord(other, round - services.loop().nanos(), reply -> {
            if (!reply.hasRecord()) {
                // The other end may have closed the link during the stall.
                services.loop().schedule(RETRY_NANOS, () -> ask(other, round));
            } else if (round == deadlineNanos) {
                // One that has stood still too may know no more than this server.
                awaited.removeIf(node -> node == other.getId() || !reply.getStalled());
            }
        });
    }

    private void askForRecord(Server other, long timeoutNanos, Consumer<RecoveryReply> then) {
        long sentNanos = services.loop().nanos();
        Message.Builder request =
                Message.newBuilder().setRecovery(RecoveryRequest.newBuilder().setRecordOf(services.node()));
        services.calls().call(other.getAddress(), request, timeoutNanos, message -> {
            RecoveryReply reply = message.getRecoveryReply();
            if (reply.hasRecord()) {
                services.map().learn(reply.getRecord());
                if (!isGivenUp(services.node())) {
                    membership.heardBy(other.getId(), sentNanos);
                    membership.heard(reply.getPresence(), sentNanos);
                }
            }
            then.accept(reply);
        });
    }
}

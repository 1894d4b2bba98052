package dev.meander.server.recovery.coordinator;

import static java.util.Objects.requireNonNull;

import dev.meander.protocol.Clocks;
import dev.meander.server.lease.MembershipLease;
import dev.meander.wire.RecoveryReply.Survey;
import dev.meander.wire.Server;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The disks that recoveries have given up, and the wait for those that may only be cut off. Their servers stop when
 * their {@link MembershipLease} runs out, and no range is founded before that.
 *
 * <p>A disk's record tells how far that has got, by its revision. So a run waits for the disks of an interrupted one,
 * and not for those of one that has waited.
 */
final class GivenUpDisks {
    /** Above any revision that the roster gives out, so that no later record takes its place. */
    private static final long FENCED = 1L << 62;

    /** Its lease has run out. */
    private static final long STOPPED = FENCED + (1L << 61);

    private final Session session;

    /** The servers that this run has told of every disk that is given up. */
    private final Set<Long> told = new HashSet<>();

    /** Since then none of those has renewed such a disk's lease. */
    private long toldNanos;

    GivenUpDisks(Session session) {
        this.session = session;
    }

    /** In this run's map, which its next fence takes to the servers. */
    void giveUp(long node) {
        told.clear();
        session.map.learn(requireNonNull(session.map.server(node)).toBuilder()
                .setState(Server.State.GONE)
                .setRevision(FENCED)
                .build());
    }

    /** Call when the servers of this census have taken a fence. */
    void fenced(Census census) {
        if (told.addAll(census.answers().keySet())) {
            toldNanos = session.loop.nanos();
        }
    }

    /** How much longer they may serve. The census must be of some lost keys, since only that lists the set-aside folders. */
    long remainingNanos(Census census) {
        long running = notStopped().stream()
                .filter(disk -> !isAccountedFor(disk, census))
                .count();
        // Of the disks that have had one name, a server counts only one.
        long names =
                session.map.servers().stream().map(Server::getName).distinct().count();
        if (running < 2 || names <= MembershipLease.SMALL_CLUSTER) {
            return 0;
        }
        int terms = running < MembershipLease.WHOLE_RANGE ? 1 : MembershipLease.WHOLE_LEAD_TERMS;
        long leaseNanos = (long) (census.most(Survey::getPatienceMs) * 1e6 * terms * Clocks.DRIFT);
        return Math.max(0, toldNanos + leaseNanos - session.loop.nanos());
    }

    /** Call once no time remains. The servers learn of it when the lost ranges have been founded. */
    void markStopped() {
        notStopped()
                .forEach(disk ->
                        session.map.learn(disk.toBuilder().setRevision(STOPPED).build()));
    }

    private List<Server> notStopped() {
        return session.map.servers().stream()
                .filter(server -> server.getRevision() >= FENCED && server.getRevision() < STOPPED)
                .toList();
    }

    /** Whether its own server answers: still on that disk, or with that disk's folder set aside. */
    private static boolean isAccountedFor(Server disk, Census census) {
        return census.everyone().values().stream()
                .filter(survey -> survey.getSelf().getName().equals(disk.getName()))
                .anyMatch(survey -> survey.getSelf().getId() == disk.getId()
                        || survey.getSetAsideList().contains(disk.getId()));
    }
}

package dev.meander.server.cluster;

import dev.meander.placement.ClusterState.ServerState;
import dev.meander.wire.Command;
import dev.meander.wire.Report;
import dev.meander.wire.Server;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The replicated list of servers as the control range's leader sees it: with who is alive, and what is proposed. */
final class Roster {
    /** Leaves room below for the revisions that a server gives itself when it moves. */
    private static final long REVISION_STEP = 1 << 16;

    private record Proposal(Server server, long nanos) {}

    private static final class Member {
        Server server;
        long heardNanos;
        boolean heard;
        boolean full;
        boolean unconfirmed;
        double work;
        List<Long> detoured = List.of();
        List<Long> relayedTo = List.of();

        Member(Server server, long nanos) {
            this.server = server;
            heardNanos = nanos;
        }
    }

    private final Host host;
    private final Map<Long, Member> members = new HashMap<>();
    private final List<Member> inOrder = new ArrayList<>();
    private final Map<String, Server> byName = new HashMap<>();
    private final Map<Long, Proposal> proposals = new HashMap<>();
    private final Map<String, Proposal> claims = new HashMap<>();
    private long changedNanos;
    private int up;
    private double work;

    Roster(Host host) {
        this.host = host;
        refresh();
    }

    static boolean hasMoved(Server listed, Server actual) {
        return !listed.getAddress().equals(actual.getAddress())
                || !listed.getZone().equals(actual.getZone());
    }

    static Server.Builder moved(Server listed, Server actual) {
        return listed.toBuilder().setAddress(actual.getAddress()).setZone(actual.getZone());
    }

    /** Takes in what has been committed. */
    void refresh() {
        long now = host.loop().nanos();
        up = 0;
        work = 0;
        for (Server server : host.roster()) {
            Member member = members.get(server.getId());
            if (member == null || member.server.getRevision() != server.getRevision()) {
                if (member == null) {
                    member = new Member(server, now);
                    members.put(server.getId(), member);
                    inOrder.add(member);
                }
                member.server = server;
                changedNanos = now;
                host.map().learn(server);
                if (server.getState() != Server.State.GONE) {
                    byName.put(server.getName(), server);
                } else {
                    byName.computeIfPresent(
                            server.getName(), (name, holder) -> holder.getId() == server.getId() ? null : holder);
                }
            }
            if (isUp(member, now)) {
                up++;
                work += member.work;
            }
        }
        claims.values().removeIf(claim -> now - claim.nanos > 10 * Timing.SILENCE);
    }

    int up() {
        return up;
    }

    /** As {@link Reporter#work} counts it. */
    double meanWork() {
        return work / Math.max(1, up);
    }

    long changedNanos() {
        return changedNanos;
    }

    @Nullable
    Server get(long id) {
        Member member = members.get(id);
        return member == null ? null : member.server;
    }

    @Nullable
    Server named(String name) {
        return byName.get(name);
    }

    /** Chosen at random; may repeat. */
    List<Server> some(int count) {
        return host.loop()
                .random()
                .ints(Math.min(count, inOrder.size()), 0, inOrder.size())
                .mapToObj(index -> inOrder.get(index).server)
                .toList();
    }

    /** Leaves out those that are only proposed as draining or gone too. */
    long activeBesides(Server server) {
        return inOrder.stream()
                .map(member -> member.server)
                .filter(other -> other.getId() != server.getId() && other.getState() == Server.State.ACTIVE)
                .map(other -> proposals.get(other.getId()))
                .filter(proposal -> proposal == null || proposal.server.getState() == Server.State.ACTIVE)
                .count();
    }

    /** A new leader gives every server time to report, which says nothing of whether it runs. */
    boolean hasHeardFrom(String name) {
        Server holder = named(name);
        Member member = holder == null ? null : members.get(holder.getId());
        return member != null && member.heard;
    }

    /** Every server that was ever listed, also those that are gone. */
    List<ServerState> states() {
        long now = host.loop().nanos();
        return inOrder.stream()
                .map(member -> new ServerState(
                        member.server, isUp(member, now), !member.full, (now - member.heardNanos) / Timing.MILLI))
                .toList();
    }

    /** Those whose ends are both up, for people to read. */
    List<String> brokenLinks() {
        long now = host.loop().nanos();
        Set<String> links = new LinkedHashSet<>();
        BiConsumer<String, Long> add = (from, node) -> {
            Member to = members.get(node);
            if (to != null && isUp(to, now)) {
                links.add(from + " to " + to.server.getName());
            }
        };
        for (Member member : inOrder) {
            if (isUp(member, now)) {
                member.detoured.forEach(node -> add.accept(member.server.getName(), node));
                member.relayedTo.forEach(node -> add.accept("some clients", node));
            }
        }
        return List.copyOf(links);
    }

    private boolean isUp(Member member, long now) {
        return member.heard
                && !member.unconfirmed
                && member.server.getState() != Server.State.GONE
                && now - member.heardNanos < Timing.silence(host.map());
    }

    void heard(Report report) {
        Member member = members.get(report.getServer().getId());
        if (member == null || member.server.getState() == Server.State.GONE) {
            return;
        }
        member.heard = true;
        member.heardNanos = host.loop().nanos();
        member.work = Reporter.work(report);
        member.detoured = report.getDetouredList();
        member.relayedTo = report.getRelayedToList();
        member.full = report.getFull();
        member.unconfirmed = report.getUnconfirmed();
        if (hasMoved(member.server, report.getServer())) {
            propose(moved(member.server, report.getServer()));
        }
    }

    /**
     * Lists a new disk, in place of the one that had its name. False if that one may still be running: evicting it
     * would make it rebuild and evict the newcomer in turn.
     */
    boolean admit(Server server) {
        long now = host.loop().nanos();
        Proposal claim = claims.get(server.getName());
        if (claim != null && claim.server.getId() != server.getId() && !members.containsKey(claim.server.getId())) {
            return false;
        }
        Server holder = named(server.getName());
        if (holder != null) {
            Member old = members.get(holder.getId());
            // Two servers cannot both be reached at one address, so there a few missed reports are proof enough.
            long patience = holder.getAddress().equals(server.getAddress())
                    ? 3 * Timing.report(host.map())
                    : Timing.silence(host.map());
            if (old != null && now - old.heardNanos < patience) {
                return false;
            }
            propose(holder.toBuilder().setState(Server.State.GONE));
        }
        claims.put(server.getName(), new Proposal(server, now));
        propose(server.toBuilder().setState(Server.State.ACTIVE).setRevision(0));
        return true;
    }

    /** May be lost, so callers repeat it. A server that is proposed as gone is never proposed as anything else. */
    void propose(Server.Builder server) {
        long now = host.loop().nanos();
        Proposal last = proposals.get(server.getId());
        long revision = server.getRevision();
        if (last != null) {
            if (last.server.getRevision() > revision && now - last.nanos < Timing.SECOND) {
                return;
            }
            if (last.server.getState() == Server.State.GONE) {
                server.setState(Server.State.GONE);
            }
            revision = Math.max(revision, last.server.getRevision());
        }
        Server next = server.setRevision((revision / REVISION_STEP + 1) * REVISION_STEP)
                .build();
        proposals.put(next.getId(), new Proposal(next, now));
        host.propose(Command.newBuilder().setEnroll(next), applied -> {});
    }
}

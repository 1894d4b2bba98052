package dev.meander.server.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.meander.placement.ClusterState.Room;
import dev.meander.placement.ClusterState.ServerState;
import dev.meander.placement.Machines;
import dev.meander.server.config.Setting;
import dev.meander.wire.Command;
import dev.meander.wire.DiskState;
import dev.meander.wire.Hardware;
import dev.meander.wire.Report;
import dev.meander.wire.Server;
import dev.meander.wire.Setup;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replicated list of servers as the control range's leader sees it: with who is alive, and what is proposed. */
final class Roster {
    /** Leaves room below for the revisions that a server gives itself when it moves. */
    private static final long REVISION_STEP = 1 << 16;

    private record Proposal(Server server, long nanos) {}

    /** A server's last report to this leader. Before the first, the setup is empty. */
    record Heard(Server server, Setup setup, boolean catchingUp, boolean copying, boolean tight, long nanos) {
        boolean hasReported() {
            return setup.getNewest() != 0;
        }
    }

    private static final class Member {
        Server server;
        long heardNanos;
        boolean heard;
        boolean tight;
        boolean full;
        /** Of the first of the reports in a row that said so. */
        long fullNanos;

        boolean catchingUp;
        /** Of its last report from a confirmed disk. One that waits for long is replaced like one that is down. */
        long servedNanos;
        /** Of the last change to its record or to the verdict on its disk, or of its return. */
        long steadyNanos;

        DiskState disk = DiskState.getDefaultInstance();
        Hardware hardware = Hardware.getDefaultInstance();
        Setup setup = Setup.getDefaultInstance();
        double work;
        double busy;
        double stalled;
        List<Long> detoured = List.of();
        List<Long> relayedTo = List.of();
        List<Long> historySources = List.of();
        boolean hasHistory;
        /** While it is draining: when it was first seen without a replica. */
        long emptiedNanos = Long.MAX_VALUE;

        long relay;

        Member(Server server, long nanos) {
            this.server = server;
            heardNanos = nanos;
            servedNanos = nanos;
        }

        Detours.End asEnd() {
            return new Detours.End(server.getName(), stalled);
        }
    }

    private final Host host;
    private final Map<Long, Member> members = new HashMap<>();
    private final List<Member> inOrder = new ArrayList<>();
    private final Map<String, Server> byName = new HashMap<>();
    private final Map<Long, Proposal> proposals = new HashMap<>();
    private final Map<String, Proposal> claims = new HashMap<>();
    /** By node: who waits for its last proposal, until that is applied or lost. */
    private final Map<Long, List<Consumer<Boolean>>> logging = new HashMap<>();

    private long changedNanos;
    private int up;
    private double work;
    private Machines machines = new Machines(List.of());

    Roster(Host host) {
        this.host = host;
        refresh();
    }

    /** Each name has at most one such server. */
    static boolean holdsItsName(Server server) {
        return server.getState() == Server.State.ACTIVE || server.getState() == Server.State.DRAINING;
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
                member.steadyNanos = now;
                // It has been silent, if not yet for long enough to count as down.
                member.heard &= holdsItsName(server);
                changedNanos = now;
                host.map().learn(server);
                if (holdsItsName(server)) {
                    byName.put(server.getName(), server);
                } else {
                    byName.computeIfPresent(
                            server.getName(), (name, holder) -> holder.getId() == server.getId() ? null : holder);
                }
            }
            boolean emptied = server.getState() == Server.State.DRAINING && !hasReplicas(member);
            member.emptiedNanos = emptied ? Math.min(now, member.emptiedNanos) : Long.MAX_VALUE;
            if (isUp(member, now)) {
                up++;
                work += member.work;
            }
        }
        machines = new Machines(states());
        claims.values().removeIf(claim -> now - claim.nanos > 10 * Timing.SILENCE);
    }

    int up() {
        return up;
    }

    /** As {@link Reporter#work} counts it. */
    double meanWork() {
        return work / Math.max(1, up);
    }

    /** As {@link Machines#cores} counts them. */
    double cores(Hardware hardware) {
        return machines.cores(hardware);
    }

    long changedNanos() {
        return changedNanos;
    }

    @Nullable
    Server get(long id) {
        Member member = members.get(id);
        return member == null ? null : member.server;
    }

    /** The server that passed on this one's last report, or null if that came directly. */
    @Nullable
    Server relayTo(long id) {
        Member member = members.get(id);
        return member == null ? null : get(member.relay);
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

    /** Whether it has not reported for a whole silence, of this leader's time. */
    boolean isSilent(Server server) {
        Member member = members.get(server.getId());
        return member != null && host.loop().nanos() - member.heardNanos >= Timing.silence(host.map());
    }

    /** Every server that was ever listed, also those that are gone. */
    List<ServerState> states() {
        long now = host.loop().nanos();
        return inOrder.stream()
                .map(member -> new ServerState(
                        member.server,
                        isUp(member, now),
                        room(member, now),
                        (now - member.servedNanos) / Timing.MILLI,
                        member.hardware,
                        member.busy))
                .toList();
    }

    private Room room(Member member, long now) {
        if (!member.full) {
            return member.tight ? Room.TIGHT : Room.SPARE;
        }
        long waitMillis = host.config().settings().get(Setting.REPAIR_MS);
        return now - member.fullNanos > waitMillis * Timing.MILLI ? Room.LONG_FULL : Room.FULL;
    }

    /**
     * Whether a server with replicas may have yet to copy history from this one, which is draining. Only a report from after the
     * last move says that it has not. One that copies from another draining server may be sent on to this one.
     */
    boolean isHistorySource(Server server) {
        Member source = requireNonNull(members.get(server.getId()));
        boolean offers = source.hasHistory && isUp(source, host.loop().nanos());
        return inOrder.stream()
                .filter(member -> member.historySources.contains(server.getId())
                        || (offers
                                && runningSources(member)
                                        .anyMatch(other -> other.server.getState() == Server.State.DRAINING))
                        || ((source.hasHistory || !source.heard)
                                && !(member.heard && member.servedNanos > source.emptiedNanos)))
                .anyMatch(member -> holdsItsName(member.server) && hasReplicas(member));
    }

    /** It may be a volume that was not mounted, with the only copy of some changes. Nobody needs those past their retention. */
    private boolean isAwaitedForHistory(Member replaced, long now) {
        long retentionMillis = host.config().settings().get(Setting.HISTORY_RETENTION_MS);
        return (now - replaced.steadyNanos) / Timing.MILLI < retentionMillis
                && inOrder.stream()
                        .anyMatch(
                                member -> isUp(member, now) && member.historySources.contains(replaced.server.getId()));
    }

    private Stream<Member> runningSources(Member member) {
        return member.historySources.stream()
                .map(members::get)
                .filter(source -> source != null && isUp(source, host.loop().nanos()));
    }

    private boolean hasReplicas(Member member) {
        return host.map().replicaCounts().on(member.server.getId()) > 0;
    }

    /** Of every server that holds a name, running or not. */
    List<Heard> lastHeard() {
        return inOrder.stream()
                .filter(member -> holdsItsName(member.server))
                .map(member -> new Heard(
                        member.server,
                        member.setup,
                        member.catchingUp && isUp(member, host.loop().nanos()),
                        hasReplicas(member)
                                && runningSources(member).findAny().isPresent()
                                && isUp(member, host.loop().nanos()),
                        member.tight && !member.full,
                        member.heard ? member.heardNanos : 0))
                .toList();
    }

    /** A range's id, once for each server that is up and lists it so. */
    Multiset<Long> rangesIn(Function<DiskState, List<Long>> list) {
        long now = host.loop().nanos();
        Multiset<Long> ranges = HashMultiset.create();
        inOrder.stream().filter(member -> isUp(member, now)).forEach(member -> ranges.addAll(list.apply(member.disk)));
        return ranges;
    }

    /** By node id: the servers that run, and may not use their disks. */
    Map<Long, DiskState> unconfirmed() {
        long now = host.loop().nanos();
        Map<Long, DiskState> disks = new LinkedHashMap<>();
        inOrder.stream()
                .filter(member -> isRunning(member, now) && !isConfirmed(member))
                .forEach(member -> disks.put(member.server.getId(), member.disk));
        return disks;
    }

    /**
     * Proposes as gone a disk that is replaced, outdated, or drained and switched off, if the ranges can do without it.
     * It must have been so for a whole silence, so that the view rests on reports from since then.
     */
    void writeOffOne(WriteOffs ranges, long drainedNanos) {
        long now = host.loop().nanos();
        for (Member member : inOrder) {
            Server.State state = member.server.getState();
            long id = member.server.getId();
            boolean left = (state == Server.State.REPLACED
                            && !mayGetItsNameBack(member, now)
                            && !isAwaitedForHistory(member, now))
                    || (state == Server.State.DRAINING
                            && now - member.heardNanos > drainedNanos
                            && !isHistorySource(member.server));
            boolean outdated = isRunning(member, now) && member.disk.getVerdict() == DiskState.Verdict.OUTDATED;
            if (now - member.steadyNanos > Timing.silence(host.map())
                    && (outdated ? ranges.isDispensable(id) : left && ranges.isUnused(id))) {
                propose(member.server.toBuilder().setState(Server.State.GONE));
                return;
            }
        }
    }

    private boolean mayGetItsNameBack(Member replaced, long now) {
        Server holder = named(replaced.server.getName());
        Member successor = holder == null ? null : members.get(holder.getId());
        return isRunning(replaced, now) && (successor == null || successor.heardNanos <= replaced.steadyNanos);
    }

    /** The links that calls go around, though both ends are up. */
    Detours detours() {
        long now = host.loop().nanos();
        Detours links = new Detours();
        BiConsumer<Detours.End, Long> add = (from, node) -> {
            Member to = members.get(node);
            if (to != null && isUp(to, now)) {
                links.add(from, to.asEnd());
            }
        };
        for (Member member : inOrder) {
            if (isUp(member, now)) {
                member.detoured.forEach(node -> add.accept(member.asEnd(), node));
                member.relayedTo.forEach(node -> add.accept(Detours.CLIENTS, node));
            }
        }
        return links;
    }

    private boolean isUp(Member member, long now) {
        return isRunning(member, now) && isConfirmed(member);
    }

    private static boolean isConfirmed(Member member) {
        return member.disk.getVerdict() == DiskState.Verdict.CONFIRMED;
    }

    private boolean isRunning(Member member, long now) {
        return member.heard
                && member.server.getState() != Server.State.GONE
                && now - member.heardNanos < Timing.silence(host.map());
    }

    /** Whether the server is up at another address, and no greeting has announced this one. */
    boolean isUpElsewhere(Server reporter) {
        Member member = members.get(reporter.getId());
        Server announced = host.map().server(reporter.getId());
        return member != null
                && announced != null
                && !member.server.getAddress().equals(reporter.getAddress())
                && !announced.getAddress().equals(reporter.getAddress())
                && isUp(member, host.loop().nanos());
    }

    void heard(Report report) {
        Member member = members.get(report.getServer().getId());
        if (member == null || member.server.getState() == Server.State.GONE) {
            return;
        }
        long now = host.loop().nanos();
        if (!isRunning(member, now)
                || member.disk.getVerdict() != report.getDisk().getVerdict()) {
            member.steadyNanos = now;
        }
        member.heard = true;
        member.heardNanos = now;
        member.work = Reporter.work(report);
        member.stalled = report.getStalled();
        member.detoured = report.getDetouredList();
        member.relayedTo = report.getRelayedToList();
        member.relay = report.getRelay();
        member.hardware = report.getHardware();
        member.busy = report.getBusy();
        member.setup = report.getSetup();
        member.historySources = report.getHistorySourcesList();
        member.hasHistory = report.getHasHistory();
        member.catchingUp = report.getCatchingUp();
        member.tight = report.getTight();
        member.fullNanos = member.full ? member.fullNanos : now;
        member.full = report.getFull();
        member.disk = report.getDisk();
        if (isConfirmed(member)) {
            member.servedNanos = now;
        }
        if (hasMoved(member.server, report.getServer())) {
            propose(moved(member.server, report.getServer()));
        } else if (member.server.getState() == Server.State.REPLACED && isConfirmed(member)) {
            var _ = admit(member.server);
        }
    }

    /**
     * Takes a step towards giving a name to a new disk, or back to a replaced one; callers repeat it. The holder is
     * replaced first. It stays a member of its ranges, since it may be a sound volume that was not mounted. False if
     * the holder may still be running, or another disk is being given the name.
     */
    boolean admit(Server asking) {
        Server server = asking.toBuilder().setName(nameFor(asking)).build();
        long now = host.loop().nanos();
        Proposal claim = claims.get(server.getName());
        if (claim != null && claim.server.getId() != server.getId() && isPending(claim)) {
            return false;
        }
        Server holder = named(server.getName());
        if (holder == null) {
            claims.put(server.getName(), new Proposal(server, now));
            propose(server.toBuilder()
                    .setState(wasDraining(server.getName()) ? Server.State.DRAINING : Server.State.ACTIVE));
            return true;
        }
        Member old = members.get(holder.getId());
        // Two servers cannot both be reached at one address, so there a few missed reports are proof enough.
        long patience = holder.getAddress().equals(server.getAddress())
                ? 3 * Timing.report(host.map())
                : Timing.silence(host.map());
        if (old != null && now - old.heardNanos < patience) {
            return false;
        }
        propose(holder.toBuilder().setState(Server.State.REPLACED));
        return true;
    }

    /**
     * A server that is given no name asks for its address, which may be the name of one that has moved away. It is then
     * the successor of whoever was last at that address, or of nobody.
     */
    private String nameFor(Server server) {
        String address = server.getAddress();
        Server namesake = named(server.getName());
        if (!server.getName().equals(address)
                || members.containsKey(server.getId())
                || namesake == null
                || namesake.getAddress().equals(address)) {
            return server.getName();
        }
        return inOrder.reversed().stream()
                .map(member -> member.server)
                .filter(old ->
                        old.getState() != Server.State.GONE && old.getAddress().equals(address))
                .map(Server::getName)
                .findFirst()
                .orElse(address + "-" + Long.toHexString(server.getId()));
    }

    /** Whoever drained the name may be about to switch the machine off, whichever disk it has now. */
    private boolean wasDraining(String name) {
        return inOrder.stream()
                .map(member -> member.server)
                .anyMatch(old -> old.getState() == Server.State.REPLACED
                        && old.getDrained()
                        && old.getName().equals(name));
    }

    private boolean isPending(Proposal claim) {
        Server listed = get(claim.server.getId());
        return listed == null || listed.getRevision() == claim.server.getRevision();
    }

    /** May be lost, so callers repeat it. A server that is proposed as gone is never proposed as anything else. */
    @SuppressWarnings("ReferenceEquality") // the very same list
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
        Server listed = get(server.getId());
        server.setDrained(!holdsItsName(server.build())
                && listed != null
                && (listed.getState() == Server.State.DRAINING || listed.getDrained()));
        Server next = server.setRevision((revision / REVISION_STEP + 1) * REVISION_STEP)
                .build();
        proposals.put(next.getId(), new Proposal(next, now));
        List<Consumer<Boolean>> waiters = new ArrayList<>();
        logging.put(next.getId(), waiters);
        host.propose(Command.newBuilder().setEnroll(next), applied -> {
            logging.computeIfPresent(next.getId(), (_, latest) -> latest == waiters ? null : latest);
            waiters.forEach(waiter -> host.loop().execute(() -> waiter.accept(applied)));
        });
    }

    /** False if no change of the server is on its way into the log. Otherwise {@code then} is told whether it got there. */
    boolean awaitChange(Server server, Consumer<Boolean> then) {
        List<Consumer<Boolean>> waiters = logging.get(server.getId());
        return waiters != null && waiters.add(then);
    }
}

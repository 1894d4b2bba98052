package dev.meander.server.cluster;

import static java.util.Objects.requireNonNull;

import dev.meander.wire.ControlRequest;
import dev.meander.wire.DiskState;
import dev.meander.wire.JoinReply;
import dev.meander.wire.JoinRequest;
import dev.meander.wire.Message;
import dev.meander.wire.Server;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This server's own place in the cluster: checking that its folder belongs, and saying where it is. */
final class Membership {
    private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
    private static final int MAX_GREETED = 8;
    private static final int GREETINGS_PER_ROUND = 400;
    private static final int GREETERS_PER_SEED = 8;
    /** A cluster that turns up at a join address later than this is the newcomer, and we are not. */
    private static final long SUSPICION_NANOS = 30 * Timing.SECOND;

    /** Longer than a cluster takes to have a control range again after a restart. */
    private static final long STRANDED_NANOS = 2 * Timing.SILENCE;

    private final Host host;
    private final IntSupplier serversUp;
    private final BooleanSupplier hasGossip;
    private final List<String> seeds;
    /** The addresses that the seeds were last known to stand for. */
    private final Map<String, List<String>> resolved = new HashMap<>();

    private final Bootstrap bootstrap;
    private final Relocation relocation;
    /** The nodes that have greeted from another address than is listed, and are about to be looked for. */
    private final Set<Long> following = new HashSet<>();

    private final long startNanos;
    private int nextSeed;
    private int waiting;
    private long dueNanos;
    private long hailNanos;
    private boolean greeted;
    private boolean belongs;
    private boolean stopped;
    /** It has moved, and no seed has heard of that yet. */
    private boolean unannounced;

    Membership(Host host, IntSupplier serversUp, BooleanSupplier hasGossip) {
        this.hasGossip = hasGossip;
        this.host = host;
        this.serversUp = serversUp;
        seeds = new ArrayList<>(host.config().join());
        seeds.removeAll(List.of(host.config().advertise(), host.config().listen()));
        Collections.shuffle(seeds, host.loop().random());
        startNanos = host.loop().nanos();
        bootstrap = new Bootstrap(host, seeds, this::joined);
        relocation = new Relocation(host, this::refuse);
    }

    Bootstrap bootstrap() {
        return bootstrap;
    }

    /** Whether this server may act as a member of its cluster. */
    boolean tick() {
        if (host.cluster() == 0) {
            bootstrap.tick();
            return false;
        }
        relocation.tick();
        if (relocation.isInDoubt()) {
            return false;
        }
        Server listed = host.map().server(host.self().getId());
        unannounced |= listed != null && Roster.hasMoved(listed, host.self());
        boolean due = !stopped && waiting == 0 && host.loop().nanos() >= dueNanos;
        belongs |= host.loop().nanos() - startNanos > SUSPICION_NANOS;
        if (due && (!belongs || serversUp.getAsInt() == 0)) {
            dueNanos = host.loop().nanos() + 2 * Timing.report(host.map());
            if (!mayLeaveGreetingToOthers()) {
                greet();
            }
        }
        if (greeted && !stopped) {
            checkOwnRecord();
        }
        if (belongs && !stopped && host.leadsControl() && host.loop().nanos() >= hailNanos) {
            hail();
        }
        return greeted && !stopped;
    }

    /** A server with gossip greets only for the seeds' sake, and one of those may be a leader that is behind already. */
    private boolean mayLeaveGreetingToOthers() {
        int enough = GREETERS_PER_SEED * Math.max(1, seeds.size());
        int servers = host.map().serverCount();
        return belongs
                && !unannounced
                && hasGossip.getAsBoolean()
                && servers > enough
                && host.loop().random().nextInt(servers) >= enough;
    }

    /** Answers another server's greeting. */
    JoinReply.Builder greeted(JoinRequest greeting) {
        JoinReply.Builder reply =
                JoinReply.newBuilder().setCluster(host.cluster()).setServersUp(serversUp.getAsInt());
        if (greeting.getCluster() == host.cluster()) {
            reply.setMap(ControlRoute.directions(host.map()).addServers(ownRecord()));
            Server listed = host.map().server(greeting.getServer().getId());
            if (listed != null) {
                host.map().learn(greeting.getServer());
                followIfStranded(greeting.getServer());
                // A disk that has been written off hears of it from nobody else.
                reply.getMapBuilder().addServers(listed);
            }
        }
        return reply;
    }

    /**
     * A server that has missed another's move hears of it by gossip, unless all whom it knows are down. The two may then
     * be a majority. So it goes to the address that a greeting came from, if both stay without a control range and the
     * listed address is vacant. A second cluster on copies has a control range of its own, but for moments.
     */
    private void followIfStranded(Server greeter) {
        if (serversUp.getAsInt() > 0 || !isListedElsewhere(greeter) || !following.add(greeter.getId())) {
            return;
        }
        Consumer<JoinReply> follow = reply -> {
            if (reply.getCluster() == host.cluster() && reply.getServersUp() == 0 && serversUp.getAsInt() == 0) {
                host.map().learn(reply.getMap());
            }
        };
        host.loop()
                .schedule(
                        STRANDED_NANOS,
                        () -> relocation.whoIsAt(requireNonNull(host.map().server(greeter.getId())), there -> {
                            following.remove(greeter.getId());
                            if (!stopped
                                    && isListedElsewhere(greeter)
                                    && there.getSelf().getId() != greeter.getId()) {
                                call(greeter.getAddress(), false, follow);
                            }
                        }));
    }

    private boolean isListedElsewhere(Server server) {
        Server listed = host.map().server(server.getId());
        return listed != null && !listed.getAddress().equals(server.getAddress());
    }

    private void joined() {
        greeted = true;
        belongs = true;
        // Its first report has yet to be answered, which is no reason to greet the seeds.
        dueNanos = host.loop().nanos() + Timing.SILENCE;
    }

    /**
     * Seeds that come back empty must hear of this cluster, or they would found another. Without a control range all
     * servers greet them. With one its leader does, and wants no answer.
     */
    private void hail() {
        hailNanos = host.loop().nanos() + Timing.SECOND;
        for (String address : nextSeeds(MAX_GREETED)) {
            unnamed(() -> host.calls().send(address, greeting(true)));
        }
    }

    /** One address of each, chosen anew, since a link to a name would stay with one server: perhaps this one. */
    private List<String> nextSeeds(int most) {
        List<String> addresses = new ArrayList<>();
        for (int i = 0; i < Math.min(most, seeds.size()); i++) {
            String seed = seeds.get(nextSeed++ % seeds.size());
            host.calls().resolve(seed, found -> resolved.put(seed, found));
            addresses.add(resolved.getOrDefault(seed, List.of(seed)).getFirst());
        }
        return addresses;
    }

    /** Greetings carry addresses both ways, so servers that have all moved find each other through the seeds. */
    private void greet() {
        List<String> addresses = nextSeeds(toGreet());
        int seedsAsked = addresses.size();
        List<Server> known = host.map().servers();
        if (greeted && !known.isEmpty()) {
            addresses.add(known.get(host.loop().random().nextInt(known.size())).getAddress());
        }
        greeted |= addresses.isEmpty();
        belongs |= seeds.isEmpty();
        List<JoinReply> fromSeeds = new ArrayList<>();
        for (int i = 0; i < addresses.size(); i++) {
            boolean seed = i < seedsAsked;
            boolean announces = seed && unannounced;
            ask(addresses.get(i), seed || unannounced, reply -> {
                unannounced &= !announces || reply.getCluster() != host.cluster();
                host.map().learn(reply.getMap());
                greeted |= reply.getCluster() == host.cluster();
                if (seed && reply.getCluster() != 0) {
                    fromSeeds.add(reply);
                }
                if (waiting == 0) {
                    judge(fromSeeds);
                }
            });
        }
    }

    /** All servers lose touch with the control range together, and its own are likely to be among the seeds. */
    private int toGreet() {
        return belongs
                ? Math.clamp(GREETINGS_PER_ROUND / Math.max(1, host.map().serverCount()), 1, MAX_GREETED)
                : MAX_GREETED;
    }

    /**
     * A stray server has no working control range behind it, so it cannot turn healthy servers away. A cluster of one
     * counts only against another of one.
     */
    private void judge(List<JoinReply> replies) {
        long ours = replies.stream()
                .filter(reply -> reply.getCluster() == host.cluster())
                .count();
        int enough = Math.min(2, host.map().servers().size());
        List<JoinReply> foreign = replies.stream()
                .filter(reply -> reply.getCluster() != host.cluster() && reply.getServersUp() >= Math.max(1, enough))
                .toList();
        if (!belongs && foreign.size() > ours) {
            lookForOwn(foreign.getFirst().getCluster());
        } else {
            greeted = true;
            belongs |= ours > 0;
        }
    }

    /**
     * A folder that has not moved is the right one while its cluster runs, whoever has the seeds' addresses now. One
     * that has moved may be another machine's, and must not tell its cluster that it is here.
     */
    private void lookForOwn(long other) {
        Server self = host.self();
        Server listed = host.map().server(self.getId());
        List<Server> peers = new ArrayList<>(host.map().servers());
        peers.removeIf(peer -> !Roster.holdsItsName(peer) || peer.getAddress().equals(self.getAddress()));
        if (listed == null || Roster.hasMoved(listed, self) || peers.isEmpty()) {
            refuseAsForeign(other);
            return;
        }
        Collections.shuffle(peers, host.loop().random());
        for (Server peer : peers.subList(0, Math.min(2 * MAX_GREETED, peers.size()))) {
            ask(peer.getAddress(), false, reply -> {
                if (!belongs && reply.getCluster() == host.cluster()) {
                    LOG.warn(
                            "The servers in --join are of another cluster ({}) than this one", Long.toHexString(other));
                    greeted = true;
                    belongs = true;
                } else if (!belongs && waiting == 0) {
                    refuseAsForeign(other);
                }
            });
        }
    }

    private void refuseAsForeign(long other) {
        refuse(("this data folder belongs to another cluster (%x) than the servers that it is told to join (%x)."
                        + " Check --dir and --join. Keep the folder: if those servers lost their disks and founded"
                        + " anew, it may hold the last copy of the data, and it is they that must be stopped")
                .formatted(host.cluster(), other));
    }

    private void checkOwnRecord() {
        Server listed = host.map().server(host.self().getId());
        if (listed == null) {
            return;
        }
        if (listed.getState() == Server.State.GONE && listed.getDrained()) {
            refuse(Refusals.DRAINED + ", and takes no data again. To add it anew, start it with a new folder");
        } else if (listed.getState() == Server.State.GONE) {
            stopped = true;
            host.rebuild(
                    host.diskState().getVerdict() == DiskState.Verdict.OUTDATED
                            ? "this disk is an old copy, and the cluster has written it off"
                            : "the cluster has written this disk off");
        } else if (!listed.getName().equals(host.self().getName())) {
            refuse("this data folder belongs to server " + listed.getName() + ", not to "
                    + host.self().getName() + ". Give the folder's own name with --name, or check --dir");
        } else {
            host.map().learn(ownRecord());
        }
    }

    private Server ownRecord() {
        Server self = host.self();
        Server listed = host.map().server(self.getId());
        if (listed == null) {
            return self;
        }
        if (!Roster.hasMoved(listed, self) || !listed.getName().equals(self.getName()) || relocation.isInDoubt()) {
            return listed;
        }
        return Roster.moved(listed, self).setRevision(listed.getRevision() + 1).build();
    }

    private void refuse(String reason) {
        if (!stopped) {
            stopped = true;
            host.refuse(reason);
        }
    }

    /**
     * Only the seeds are told where this server is, unless it has moved and none of them answers. To any other it may be a
     * copy that runs in a second cluster.
     */
    private Message.Builder greeting(boolean withAddress) {
        Server record = withAddress
                ? ownRecord()
                : ownRecord().toBuilder().clearRevision().build();
        return Message.newBuilder()
                .setControl(ControlRequest.newBuilder()
                        .setJoin(JoinRequest.newBuilder()
                                .setCluster(host.cluster())
                                .setServer(record)));
    }

    /** As part of a round, which ends when none is awaited. */
    private void ask(String address, boolean withAddress, Consumer<JoinReply> onReply) {
        waiting++;
        call(address, withAddress, reply -> {
            waiting--;
            onReply.accept(reply);
        });
    }

    private void call(String address, boolean withAddress, Consumer<JoinReply> onReply) {
        unnamed(() -> host.calls()
                .call(
                        address,
                        greeting(withAddress),
                        2 * Timing.report(host.map()),
                        reply -> onReply.accept(reply.getControlReply().getJoin())));
    }

    /** A server refuses unread what names another cluster, and then we would not learn whether that one works. */
    private void unnamed(Runnable sending) {
        host.calls().setCluster(0);
        sending.run();
        host.calls().setCluster(host.cluster());
    }
}

package dev.meander.server;

import dev.meander.geo.Span;
import dev.meander.protocol.Calls;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Link;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Network;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.StageTimes;
import dev.meander.server.barrier.BarrierService;
import dev.meander.server.base.CallMonitor;
import dev.meander.server.base.Caller;
import dev.meander.server.base.ClusterVersion;
import dev.meander.server.base.Counters;
import dev.meander.server.base.HistoryUse;
import dev.meander.server.base.MemoryUse;
import dev.meander.server.base.ServerStage;
import dev.meander.server.base.Services;
import dev.meander.server.base.Ticket;
import dev.meander.server.base.VersionClock;
import dev.meander.server.cluster.ClusterService;
import dev.meander.server.cluster.Host;
import dev.meander.server.cluster.MapService;
import dev.meander.server.config.NodeConfig;
import dev.meander.server.config.Setting;
import dev.meander.server.config.Settings;
import dev.meander.server.control.ControlState;
import dev.meander.server.drop.DropService;
import dev.meander.server.feed.HistoryService;
import dev.meander.server.gate.Entrance;
import dev.meander.server.gate.Gate;
import dev.meander.server.ground.Departures;
import dev.meander.server.ground.GroundState;
import dev.meander.server.ground.StepService;
import dev.meander.server.home.state.HomeReads;
import dev.meander.server.home.state.HomeState;
import dev.meander.server.home.write.InsertService;
import dev.meander.server.home.write.LocateService;
import dev.meander.server.home.write.WriteService;
import dev.meander.server.query.Queries;
import dev.meander.server.query.QueryService;
import dev.meander.server.query.ScanService;
import dev.meander.server.range.Replicas;
import dev.meander.server.range.core.Replica;
import dev.meander.server.range.history.HistoryLog;
import dev.meander.server.range.state.RangeState;
import dev.meander.server.range.store.SavedState;
import dev.meander.server.recovery.RecoveryService;
import dev.meander.server.recovery.SetAside;
import dev.meander.server.restore.RestoreService;
import dev.meander.storage.Disk;
import dev.meander.wire.Footprint;
import dev.meander.wire.Message;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.Report;
import dev.meander.wire.Warmth;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** One server: its parts, their tick, and which part takes which message. Made and used on its loop, but for searches, which may have threads of their own. */
public final class Node {
    /** Whoever runs the node. After either call the node does nothing more, and its loop should be stopped. */
    public interface Owner {
        /** This disk must not be used again: start anew with an empty one. */
        void rebuild(String reason);

        void refuse(String reason);

        /** What earlier calls of {@link #rebuild} have left. */
        default SetAside setAside() {
            return SetAside.NONE;
        }

        /** Is given each query thread as it starts. */
        default void prepareQueryThread(Loop thread) {}

        default CallMonitor callMonitor() {
            return CallMonitor.NONE;
        }

        /** What only the system knows: the size of the process, that of the folder, and the free room. It must not block. */
        default Optional<Footprint> footprint() {
            return Optional.empty();
        }

        default StageTimes<ServerStage> stageTimes() {
            return new StageTimes<>(ServerStage.class);
        }
    }

    private final NodeConfig config;
    private final Loop loop;
    private final Network network;
    private final Owner owner;
    private final Services services;
    private final Replicas replicas;
    private final NodeHost host;
    private final ClusterService cluster;
    private final MapService maps;
    private final CallMonitor callMonitor;
    private final RequestChecks requestChecks;
    private final Queries queries;

    /** The loop's. Each query thread has another. */
    private final Gate gate;

    /** Serves the reads that come to the loop itself. */
    private final QueryService reads;

    private final ScanService scans;
    private final HistoryService feeds;
    private final StepService steps;
    private final WriteService writes;
    private final InsertService inserts;
    private final LocateService locator;
    private final DropService drops;
    private final Relay relay;
    private final RecoveryService recovery;
    private final BarrierService barriers;
    private final WarmUp warmUp;
    private boolean founder;
    private boolean handingOver;

    public Node(NodeConfig config, Loop loop, Network network, Disk disk, Owner owner) {
        this.config = config;
        this.loop = loop;
        this.network = network;
        this.owner = owner;
        Disk.Recovered recovered = disk.recover();
        SavedState saved = SavedState.read(recovered, loop.random());
        ClusterMap map = new ClusterMap(loop.random().nextLong());
        map.learn(saved.servers());
        map.setElectionMs((int)
                (config.settings().get(Setting.TICK_MS) * config.settings().get(Setting.ELECTION_TICKS)));
        Services shared = new Services(
                saved.node().getNode(),
                loop,
                new Calls(loop, network),
                map,
                config.settings(),
                new VersionClock(loop),
                new Counters(owner.stageTimes()),
                new ClusterVersion(
                        config.versions(),
                        saved.node().getCluster() != 0,
                        saved.node().getVersion()));
        shared.calls().setCluster(saved.node().getCluster());
        this.callMonitor = owner.callMonitor();
        this.requestChecks = new RequestChecks(shared, callMonitor);
        Owner stopping = stopFirst(owner);
        this.services = shared;
        Departures departures = new Departures(config.settings().memoryBytes());
        HistoryLog history = new HistoryLog(shared, disk, saved.feedHistory());
        this.replicas = new Replicas(
                shared,
                disk,
                saved,
                history,
                (span, meta) -> newState(shared, departures, history, span, meta),
                stopping::refuse);
        this.queries = new Queries(shared, replicas);
        this.gate = newGate(loop);
        this.reads = queries.serviceOn(loop, gate, replicas.loadEstimator::busy);
        this.scans = new ScanService(shared, replicas);
        this.steps = new StepService(shared, replicas);
        HomeReads homeReads = new HomeReads(replicas, shared.counters());
        this.writes = new WriteService(shared, replicas, steps, homeReads);
        this.inserts = new InsertService(shared, replicas, writes);
        this.locator = new LocateService(replicas, reads.queue(), homeReads, writes, shared.clusterTime());
        this.drops = new DropService(shared, replicas, writes::logDone, writes::hasOvertakenChange, writes::advance);
        this.barriers = new BarrierService(shared, replicas, writes::logDone);
        this.relay = new Relay(shared, network, () -> gate.isShedding(loop.nanos()));
        Consumer<Report.Builder> footprint = new FootprintMeter(shared, replicas, disk, owner::footprint)::addIfDue;
        this.host = new NodeHost(
                config,
                shared,
                replicas,
                writes,
                relay,
                stopping,
                footprint.andThen(callMonitor::addTally),
                recovered.lostWrites());
        shared.calls().setVersion(shared.version()::current, host::takeUp);
        this.cluster = new ClusterService(host, network.grants(), this::describeHistory);
        this.feeds = new HistoryService(shared, replicas, cluster::call);
        this.maps = new MapService(host);
        this.recovery = new RecoveryService(shared, host, replicas.admin(), owner.setAside());
        this.warmUp = new WarmUp(saved.node().getCluster() != 0, host::hasCaughtUp, loop.nanos());
    }

    public void start() {
        network.listen(
                config.listen(),
                entrance(
                        loop,
                        gate,
                        reads,
                        this::receive,
                        requests -> services.calls().serve(config.advertise(), requests, maps::closed)),
                config.settings().queryThreads(),
                this::serveReadsOn);
        if (host.cluster() == 0 && config.found()) {
            found();
        }
        if (host.cluster() == 0 || config.found()) {
            // Nobody may hear of a new id before it is on the disk.
            replicas.persistence().checkpointSoon(this::tick);
        } else {
            tick();
        }
    }

    /** After {@link #start}: an empty disk founds a cluster if it finds none to join. */
    public void foundIfAlone() {
        cluster.foundIfAlone(this::found);
    }

    /** 0 until its cluster is on the disk. */
    public long savedCluster() {
        return host.savedCluster();
    }

    /** Hands over leadership and lets read leases run out, so that stopping this server stalls nothing. */
    public void handOver(Runnable done) {
        handingOver = true;
        replicas.beginStopping();
        awaitHandOver(loop.nanos() + services.map().failover().callNanos(), done);
    }

    public Host host() {
        return host;
    }

    /** Whether it is still loading the ranges that it started with. Searches of those wait meanwhile. */
    public boolean isLoading() {
        return replicas.loadEstimator.isStarting();
    }

    /** For any thread. */
    public Map<String, Long> counters() {
        return services.counters().snapshot();
    }

    /** For any thread. */
    public MemoryUse memoryUse() {
        return services.counters().memory;
    }

    /** For any thread. */
    public HistoryUse historyUse() {
        return services.counters().history;
    }

    /** By range id. */
    public Map<Long, Long> appliedIndexes() {
        Map<Long, Long> applied = new TreeMap<>();
        replicas.all().forEach(replica -> applied.put(replica.id(), replica.applied()));
        return applied;
    }

    /** For a check from outside. */
    public Collection<Replica> groundReplicas() {
        return replicas.overlapping(Span.GROUND);
    }

    private void describeHistory(Report.Builder report) {
        feeds.describe(report);
    }

    private void found() {
        founder = true;
        var _ = host.takeUp(config.versions().newest());
        host.joined(loop.random().nextLong(1, Long.MAX_VALUE));
        replicas.found(Span.GROUND, RangeMeta.getDefaultInstance());
        replicas.found(Span.HOMES, RangeMeta.getDefaultInstance());
        replicas.found(
                Span.CONTROL,
                RangeMeta.newBuilder()
                        .addRoster(host.self().toBuilder().setRevision(1))
                        .build());
    }

    /** Nobody may hear of a new cluster before it is on the disk, since a crash until then undoes it. */
    private long shownCluster() {
        return founder ? host.savedCluster() : host.cluster();
    }

    private void awaitHandOver(long deadlineNanos, Runnable done) {
        if (loop.nanos() > deadlineNanos || !replicas.isNeeded()) {
            replicas.leave();
            // Its last batches must get out.
            loop.schedule(config.settings().nanos(Setting.TICK_MS), done);
        } else {
            loop.schedule(config.settings().nanos(Setting.TICK_MS), () -> awaitHandOver(deadlineNanos, done));
        }
    }

    private void tick() {
        if (requestChecks.isClosed()) {
            return;
        }
        loop.schedule(config.settings().nanos(Setting.TICK_MS), this::tick);
        requestChecks.tick(loop.nanos() + config.settings().nanos(Setting.TICK_MS));
        if (shownCluster() != host.cluster() || recovery.isWaking()) {
            return;
        }
        queries.tick();
        replicas.tick();
        steps.tick(loop.nanos());
        writes.tick(loop.nanos());
        drops.tick(loop.nanos());
        barriers.tick();
        feeds.tick(loop.nanos());
        relay.tick(loop.nanos());
        cluster.tick();
        maps.tick();
        requestChecks.setCluster(shownCluster());
        requestChecks.setWarmth(handingOver ? Warmth.COLD : warmUp.tick(isLoading(), loop.nanos()));
        requestChecks.setWhyNoReads(replicas.rollback.isStuck() ? replicas.whyStuck() : null);
    }

    /** The handler runs on that thread. */
    private Link.Handler serveReadsOn(Loop thread) {
        owner.prepareQueryThread(thread);
        Gate own = newGate(thread);
        QueryService service = queries.serviceOn(thread, own, () -> 0);
        Entrance.Service reader = (link, message, ticket) -> {
            Caller reply = requestChecks.admit(link, message, ticket);
            if (reply != null && message.hasScan()) {
                loop.execute(() -> scans.handle(
                        message.getScan(), reply.arrivedNanos(), page -> thread.execute(() -> reply.accept(page))));
            } else if (reply != null) {
                service.handle(message, reply);
            }
        };
        return entrance(thread, own, service, reader, UnaryOperator.identity());
    }

    private Entrance entrance(
            Loop thread,
            Gate own,
            QueryService service,
            Entrance.Service messages,
            UnaryOperator<Link.Handler> around) {
        FlatRequests flat = new FlatRequests(services, requestChecks, own, service, callMonitor, messages);
        return new Entrance(thread, own, network.grants(), around, flat, requestChecks::refuse);
    }

    private Gate newGate(Loop thread) {
        Settings settings = config.settings();
        return new Gate(thread, services.counters(), settings.heap().queuedRequests() / (1 + settings.queryThreads()));
    }

    private void receive(Link link, Message sent, Ticket ticket) {
        Message message = Authorization.narrowed(link.principal(), sent);
        requestChecks.setCluster(shownCluster());
        if (shownCluster() == 0 && cluster.hearAsOutsider(link, message)) {
            return;
        }
        Caller reply = requestChecks.admit(link, message, ticket);
        if (reply == null) {
            return;
        }
        if (recovery.turnsAway(message, reply)) {
            services.counters().count(Counters.Event.GIVEN_UP_REFUSED);
        } else if (message.getRelayTo() != 0) {
            relay.pass(message, reply);
        } else {
            dispatch(message, reply);
        }
    }

    private void dispatch(Message message, Caller reply) {
        switch (message.getBodyCase()) {
            case SCAN -> scans.handle(message.getScan(), reply.arrivedNanos(), reply);
            case HISTORY -> feeds.handle(message.getHistory(), reply);
            case LOCATE -> locator.handle(message.getLocate(), reply);
            case WRITE -> writes.handle(message.getWrite(), message.getProgressTag(), reply);
            case INSERT -> inserts.handle(message.getInsert(), reply);
            case END_IMPORT -> reply.accept(inserts.endImport());
            case STEP -> writes.ground.receive(message.getStep(), reply);
            case UPTIME ->
                reply.accept(Message.newBuilder()
                        .setUptimeReply(services.clusterTime().read()));
            case DROP, DROP_STEP, POLICY, INDEX -> drops.handle(message, reply);
            case BEGIN_RESTORE -> new RestoreService(services, replicas).handle(message.getBeginRestore(), reply);
            case PEER -> {
                services.clock().observe(message.getClock());
                replicas.receive(message.getPeer());
            }
            case SNAPSHOT -> replicas.receive(message.getSnapshot(), reply);
            case MAP -> maps.handle(message, reply);
            case CONTROL -> cluster.handle(reply.link(), message);
            case RECOVERY -> {
                if (message.getRecovery().hasVouch()) {
                    reply.accept(replicas.vouch(message.getRecovery().getVouch()));
                } else if (message.getRecovery().hasBarrier()) {
                    barriers.handle(message.getRecovery().getBarrier(), reply);
                } else {
                    recovery.handle(message.getRecovery(), reply);
                }
            }
            default -> reads.handle(message, reply);
        }
    }

    private static RangeState newState(
            Services services, Departures departures, HistoryLog history, Span span, RangeMeta meta) {
        return switch (RangeKind.of(span.start())) {
            case GROUND ->
                new GroundState(span, meta, services.counters(), departures, history, services.version()::current);
            case HOME -> new HomeState(span, meta);
            case CONTROL -> new ControlState(meta, services.map());
        };
    }

    private Owner stopFirst(Owner owner) {
        return new Owner() {
            @Override
            public void rebuild(String reason) {
                stop(() -> owner.rebuild(reason));
            }

            @Override
            public void refuse(String reason) {
                stop(() -> owner.refuse(reason));
            }
        };
    }

    private void stop(Runnable tell) {
        if (requestChecks.close()) {
            tell.run();
        }
    }
}

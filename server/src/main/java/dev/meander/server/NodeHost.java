package dev.meander.server;

import dev.meander.geo.Key;
import dev.meander.protocol.Calls;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Protocol;
import dev.meander.raft.Raft;
import dev.meander.server.base.ClusterQuorum;
import dev.meander.server.base.ClusterTime;
import dev.meander.server.base.ClusterVersion;
import dev.meander.server.base.Services;
import dev.meander.server.base.VersionClock;
import dev.meander.server.cluster.Host;
import dev.meander.server.config.NodeConfig;
import dev.meander.server.config.Setting;
import dev.meander.server.control.ControlState;
import dev.meander.server.home.write.WriteService;
import dev.meander.server.range.Replicas;
import dev.meander.server.range.core.Leadership;
import dev.meander.server.range.core.Replica;
import dev.meander.server.transport.Detour;
import dev.meander.wire.AccessTable;
import dev.meander.wire.Command;
import dev.meander.wire.DiskState;
import dev.meander.wire.ExpectedImport;
import dev.meander.wire.Hardware;
import dev.meander.wire.MirrorState;
import dev.meander.wire.NamedReader;
import dev.meander.wire.Order;
import dev.meander.wire.RangeLoad;
import dev.meander.wire.Report;
import dev.meander.wire.Server;
import dev.meander.wire.Setup;
import dev.meander.wire.Timeline;
import dev.meander.wire.WritableGround;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** Gives membership and placement their view of the node. */
final class NodeHost implements Host {
    private final NodeConfig config;
    private final Services services;
    private final Replicas replicas;
    private final WriteService writes;
    private final Relay relay;
    private final Node.Owner owner;
    private final CatchUp catchUp;
    private final Consumer<Report.Builder> figures;
    private final boolean lostWrites;
    private long savedCluster;

    NodeHost(
            NodeConfig config,
            Services services,
            Replicas replicas,
            WriteService writes,
            Relay relay,
            Node.Owner owner,
            Consumer<Report.Builder> figures,
            boolean lostWrites) {
        this.config = config;
        this.services = services;
        this.replicas = replicas;
        this.writes = writes;
        this.relay = relay;
        this.owner = owner;
        this.figures = figures;
        this.lostWrites = lostWrites;
        this.catchUp = new CatchUp(services, replicas);
        this.savedCluster = replicas.persistence().cluster();
    }

    /** 0 until its cluster is on the disk. */
    long savedCluster() {
        return savedCluster;
    }

    @Override
    public Loop loop() {
        return services.loop();
    }

    @Override
    public ClusterTime clusterTime() {
        return services.clusterTime();
    }

    @Override
    public Calls calls() {
        return services.calls();
    }

    @Override
    public Detour wayTo(long node, Detour.Traveller traveller) {
        return new Detour(services, node, traveller);
    }

    @Override
    public ClusterMap map() {
        return services.map();
    }

    @Override
    public NodeConfig config() {
        return config;
    }

    @Override
    public Server self() {
        return Server.newBuilder()
                .setId(services.node())
                .setName(config.name().isEmpty() ? defaultName() : config.name())
                .setZone(config.zone())
                .setAddress(config.advertise())
                .build();
    }

    private String defaultName() {
        Server listed = services.map().server(services.node());
        return listed == null ? config.advertise() : listed.getName();
    }

    @Override
    public long cluster() {
        return replicas.persistence().cluster();
    }

    @Override
    public long savedGrantsRevision() {
        return replicas.persistence().grantsRevision();
    }

    @Override
    public void saveGrantsRevision(long revision) {
        replicas.persistence().saveGrantsRevision(revision);
    }

    @Override
    public void joined(long cluster) {
        replicas.persistence().setCluster(cluster);
        services.calls().setCluster(cluster);
        // Until that is saved, a restart would give this server a new id.
        replicas.persistence().checkpointSoon(() -> savedCluster = cluster);
    }

    @Override
    public ClusterVersion version() {
        return services.version();
    }

    @Override
    public boolean takeUp(int version) {
        String unfit = services.version().learn(version);
        if (unfit != null) {
            refuse(unfit);
        }
        return unfit == null;
    }

    @Override
    public Setup setup() {
        long nowMicros = Math.min(services.loop().wallMicros(), services.clock().now());
        return Setup.newBuilder()
                .setBootedUs(nowMicros - 1000 * services.clusterTime().machine.millis())
                .setRelease(Protocol.RELEASE)
                .setOldest(config.versions().oldest())
                .setNewest(config.versions().newest())
                .setSaved(services.version().saved())
                .putAllSettings(config.settings().shared())
                .build();
    }

    @Override
    public void refuse(String reason) {
        owner.refuse(reason);
    }

    @Override
    public void rebuild(String reason) {
        owner.rebuild(reason);
    }

    @Override
    public DiskState diskState() {
        DiskState.Builder state = replicas.rollback.state().toBuilder();
        state.setLostWrites(lostWrites || state.getLostWrites());
        replicas.all().stream().filter(Replica::isQuarantined).forEach(replica -> state.addQuarantined(replica.id()));
        replicas.all().stream().filter(replicas.admin()::isSealed).forEach(replica -> state.addSealed(replica.id()));
        return state.build();
    }

    @Override
    public boolean hasCaughtUp() {
        return catchUp.isDone();
    }

    @Override
    public boolean diskHangs() {
        return replicas.diskHangs();
    }

    @Override
    public boolean hasRoom() {
        return replicas.persistence().hasRoom();
    }

    @Override
    public boolean hasRoomToSpare() {
        return replicas.hasRoomToSpare();
    }

    @Override
    public double busy() {
        return replicas.loadEstimator.lastingBusy();
    }

    @Override
    public Hardware hardware() {
        long threads = config().settings().get(Setting.THREADS);
        int processors = loop().processors();
        return Hardware.newBuilder()
                .setMachine(loop().machine())
                .setMachineCores(loop().machineCores())
                .setCores(threads > 0 ? (int) Math.min(threads, processors) : processors)
                .build();
    }

    @Override
    public void setCores(double cores) {
        replicas.loadEstimator.setCores(cores);
        replicas.parallelApply.setCores(cores);
    }

    @Override
    public void addBrokenLinks(Report.Builder report) {
        report.addAllDetoured(writes.ground.detoured()).addAllRelayedTo(relay.servedForClients());
    }

    @Override
    public void addFigures(Report.Builder report) {
        figures.accept(report);
    }

    @Override
    public long writableNanos() {
        return writes.ground.writableHereNanos();
    }

    @Override
    public void learn(WritableGround writable) {
        writes.ground.learn(writable);
    }

    @Override
    public List<LocalRange> ranges() {
        return replicas.all().stream()
                .map(replica -> new LocalRange(
                        replica.hint(),
                        replica.leadership().isPresent(),
                        replica.answersAsCaretaker(),
                        replica.lacksMajority(),
                        loadOf(replica)))
                .toList();
    }

    private RangeLoad loadOf(Replica replica) {
        Raft raft = replica.raft();
        if (!raft.isLeader()) {
            return replica.load();
        }
        LongPredicate unknown = voter -> voter != replica.self() && raft.received(voter) == 0;
        LongPredicate needsCopy = voter -> voter != replica.self()
                && (raft.needsSnapshot(voter) || (!unknown.test(voter) && raft.received(voter) < raft.baseIndex()));
        return replica.load().toBuilder()
                .setVoterLags(raft.findVoter(needsCopy) != 0
                        || !replicas.rollback.partedIn(raft.members()).isEmpty())
                .setVoterUnknown(raft.findVoter(unknown) != 0)
                .build();
    }

    @Override
    public void execute(Order order) {
        Optional.ofNullable(replicas.get(order.getRange()))
                .flatMap(Replica::leadership)
                .ifPresent(leader -> leader.execute(order));
    }

    @Override
    public void setImporting(boolean importing) {
        replicas.setImporting(importing);
    }

    @Override
    public ClusterQuorum holders() {
        return replicas.holders();
    }

    @Override
    public boolean leadsControl() {
        return controlLeader().isPresent();
    }

    @Override
    public Collection<Server> roster() {
        return controlState().map(ControlState::roster).orElse(List.of());
    }

    @Override
    public ExpectedImport expectedImport() {
        return controlState().map(ControlState::expected).orElse(ExpectedImport.getDefaultInstance());
    }

    @Override
    public MirrorState mirror() {
        return controlState().map(ControlState::mirror).orElse(MirrorState.getDefaultInstance());
    }

    @Override
    public VersionClock versionClock() {
        return services.clock();
    }

    @Override
    public Collection<NamedReader> readers() {
        return controlState().map(ControlState::readers).orElse(List.of());
    }

    @Override
    public void holdHistory(List<Long> readerTimes) {
        replicas.history.holdFor(readerTimes, replicas.persistence().changes());
    }

    @Override
    public List<Timeline> timelines() {
        return controlState().map(state -> state.lineage().timelines()).orElse(List.of());
    }

    @Override
    public void propose(Command.Builder command, Consumer<Boolean> applied) {
        Runnable lost = () -> applied.accept(false);
        if (!controlLeader()
                .map(leader -> leader.propose(command.build(), result -> applied.accept(true), lost))
                .orElse(false)) {
            lost.run();
        }
    }

    @Override
    public AccessTable accessTable() {
        return controlState().map(ControlState::access).orElse(AccessTable.getDefaultInstance());
    }

    @Override
    public void confirmLead(Consumer<Boolean> leading) {
        Runnable lost = () -> leading.accept(false);
        controlLeader().ifPresentOrElse(leader -> leader.confirm(() -> leading.accept(true), lost), lost);
    }

    private Optional<ControlState> controlState() {
        return Optional.ofNullable(replicas.owning(Key.CONTROL)).map(control -> (ControlState) control.state());
    }

    private Optional<Leadership> controlLeader() {
        return Optional.ofNullable(replicas.owning(Key.CONTROL)).flatMap(Replica::leadership);
    }
}

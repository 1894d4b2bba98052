package dev.meander.server.cluster;

import dev.meander.protocol.Calls;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Loop;
import dev.meander.server.base.ClusterQuorum;
import dev.meander.server.base.ClusterTime;
import dev.meander.server.base.ClusterVersion;
import dev.meander.server.base.VersionClock;
import dev.meander.server.config.NodeConfig;
import dev.meander.server.transport.Detour;
import dev.meander.wire.AccessTable;
import dev.meander.wire.Command;
import dev.meander.wire.DiskState;
import dev.meander.wire.ExpectedImport;
import dev.meander.wire.Hardware;
import dev.meander.wire.MirrorState;
import dev.meander.wire.NamedReader;
import dev.meander.wire.Order;
import dev.meander.wire.RangeHint;
import dev.meander.wire.RangeLoad;
import dev.meander.wire.Report;
import dev.meander.wire.Server;
import dev.meander.wire.Setup;
import dev.meander.wire.Timeline;
import dev.meander.wire.WritableGround;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;

/** The node, as membership and placement see it. */
public interface Host {
    /** One replica on this node. The load's traffic is whole only on the leader. */
    record LocalRange(RangeHint hint, boolean leading, boolean caretaking, boolean lacksMajority, RangeLoad load) {}

    Loop loop();

    Calls calls();

    /** A new way to that node, which begins as the direct one. */
    Detour wayTo(long node, Detour.Traveller traveller);

    ClusterTime clusterTime();

    /** The node keeps its own replicas' descriptors in it, serves it to others, and saves its servers. */
    ClusterMap map();

    NodeConfig config();

    /** This disk's id with the configured name, zone and address. */
    Server self();

    /** 0 until the node has founded or joined a cluster. */
    long cluster();

    void joined(long cluster);

    ClusterVersion version();

    /** Raises its cluster version to this. False if its build lacks that, in which case the node has stopped for good. */
    boolean takeUp(int version);

    Setup setup();

    /** Stops the node for good, with a message for the operator. */
    void refuse(String reason);

    /** Gives up this disk and its id; the node comes back empty. */
    void rebuild(String reason);

    /** False until peers have confirmed that this disk has not gone back in time. */
    default boolean confirmed() {
        return diskState().getVerdict() == DiskState.Verdict.CONFIRMED;
    }

    DiskState diskState();

    /** False until its replicas have made up what they missed before its start. */
    boolean hasCaughtUp();

    boolean hasRoom();

    /** Whether its disk can take more replicas. */
    boolean hasRoomToSpare();

    /** Whether its disk has long stopped working, so that no range can count on it. */
    boolean diskHangs();

    Hardware hardware();

    /** Its part of its machine, which only the control range can know. */
    void setCores(double cores);

    /** How near it has been to saturation for the last few seconds, from 0 to 1. */
    double busy();

    /** Notes the broken links that this node knows of. */
    void addBrokenLinks(Report.Builder report);

    /** Adds what only operators read. */
    void addFigures(Report.Builder report);

    /** See {@code Report.writable_nanos}. */
    long writableNanos();

    void learn(WritableGround writable);

    List<LocalRange> ranges();

    /** Does nothing unless this node leads the range. */
    void execute(Order order);

    /** While a bulk import runs, its writes are no reason for a range to split. */
    void setImporting(boolean importing);

    /** The servers that hold replicas. */
    ClusterQuorum holders();

    boolean leadsControl();

    /** The replicated list of servers; current only while this node leads the control range. */
    Collection<Server> roster();

    /** Replicated like the roster. It has no cells while none is expected. */
    ExpectedImport expectedImport();

    /** Replicated like the roster. */
    List<Timeline> timelines();

    /** Replicated like the roster. */
    Collection<NamedReader> readers();

    /** Replicated like the roster. */
    MirrorState mirror();

    VersionClock versionClock();

    /** Has this server keep its history after these times. */
    void holdHistory(List<Long> readerTimes);

    /** Logs a command in the control range. {@code applied} is told false when this node will never know. */
    void propose(Command.Builder command, Consumer<Boolean> applied);

    /** Replicated like the roster. */
    AccessTable accessTable();

    /** Of this server's copy of the grants, which is itself not saved. */
    long savedGrantsRevision();

    void saveGrantsRevision(long revision);

    /** Says whether this node has led the control range since the call, so that what that replicates is current. */
    void confirmLead(Consumer<Boolean> leading);
}

package dev.meander.server.control;

import dev.meander.geo.Key;
import dev.meander.protocol.ClusterMap;
import dev.meander.server.range.history.Lineage;
import dev.meander.server.range.state.RangeState;
import dev.meander.storage.Changes;
import dev.meander.wire.AccessTable;
import dev.meander.wire.ClockLead;
import dev.meander.wire.Command;
import dev.meander.wire.ExpectedImport;
import dev.meander.wire.MirrorState;
import dev.meander.wire.NamedReader;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.Server;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The roster of servers, the bulk import that is expected, the timelines, the grants, the named readers and the wall clocks' lead: all that the
 * control range replicates. It has no rows, and never splits.
 */
public final class ControlState implements RangeState {
    private final ClusterMap map;
    private final Map<Long, Server> roster = new LinkedHashMap<>();
    private ExpectedImport expected;
    private ClockLead clockLead;
    private Lineage lineage;
    private AccessTable access;
    private MirrorState mirror;
    private final Map<String, NamedReader> readers = new TreeMap<>();

    public ControlState(RangeMeta meta, ClusterMap map) {
        this.map = map;
        expected = meta.getExpected();
        clockLead = meta.getClockLead();
        access = meta.getAccess();
        mirror = meta.getMirror();
        lineage = new Lineage(meta.getTimelinesList());
        meta.getReadersList().forEach(reader -> readers.put(reader.getName(), reader));
        meta.getRosterList().forEach(this::put);
    }

    public Collection<Server> roster() {
        return roster.values();
    }

    public ExpectedImport expected() {
        return expected;
    }

    public ClockLead clockLead() {
        return clockLead;
    }

    public AccessTable access() {
        return access;
    }

    public Collection<NamedReader> readers() {
        return readers.values();
    }

    public MirrorState mirror() {
        return mirror;
    }

    public Lineage lineage() {
        return lineage;
    }

    @Override
    public @Nullable Object apply(Command command, Changes changes) {
        if (command.hasClockLead()) {
            clockLead = command.getClockLead();
        } else if (command.hasAccess()) {
            AccessTable next = command.getAccess();
            boolean late = next.getMirror() != 0 && (next.getMirror() != mirror.getNumber() || mirror.getPromoted());
            access = next.getReplaces() == access.getId() && !late
                    ? next.toBuilder().clearMirror().build()
                    : access;
        } else if (command.hasReader()) {
            NamedReader reader = command.getReader();
            readers.compute(reader.getName(), (_, _) -> reader.getRemove() ? null : reader);
        } else if (command.hasMirror()) {
            mirror = MirrorSteps.after(mirror, command.getMirror());
        } else if (command.hasTimeline()) {
            lineage = lineage.reaching(command.getTimeline());
        } else if (!command.hasExpect()) {
            enroll(command.getEnroll());
        } else if (command.getExpect().getCellsCount() > 0) {
            expected = command.getExpect();
        } else if (command.getExpect().getId() == expected.getId()) {
            expected = ExpectedImport.getDefaultInstance();
        }
        return null;
    }

    private void enroll(Server server) {
        Server old = roster.getOrDefault(server.getId(), Server.getDefaultInstance());
        if (old.getState() != Server.State.GONE) {
            put(server.toBuilder()
                    .setRevision(Math.max(old.getRevision() + 1, server.getRevision()))
                    .build());
        }
    }

    private void put(Server server) {
        roster.put(server.getId(), server);
        map.learn(server);
    }

    @Override
    public RangeMeta meta() {
        RangeMeta.Builder meta = RangeMeta.newBuilder()
                .addAllRoster(roster.values())
                .setExpected(expected)
                .addAllReaders(readers.values())
                .addAllTimelines(lineage.timelines());
        if (!mirror.equals(MirrorState.getDefaultInstance())) {
            meta.setMirror(mirror);
        }
        if (access.getId() != 0) {
            meta.setAccess(access);
        }
        return (clockLead.getTimeMs() == 0 ? meta : meta.setClockLead(clockLead)).build();
    }

    @Override
    public long items() {
        return 0;
    }

    @Override
    public long bytes() {
        return 0;
    }

    @Override
    public boolean resident() {
        return true;
    }

    @Override
    public Loader loader() {
        throw new IllegalStateException("the roster is always resident");
    }

    @Override
    public void evict() {}

    @Override
    public long memoryBytes() {
        return 0;
    }

    @Override
    public RangeState splitOff(Key from, Changes changes) {
        throw new IllegalStateException("the control range never splits");
    }

    @Override
    public List<Key> quantiles(int parts) {
        return List.of();
    }

    @Override
    public long unforgottenMark() {
        return 0;
    }
}

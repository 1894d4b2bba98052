package dev.meander.server.range.lifecycle;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.server.range.core.Replica;
import dev.meander.server.range.core.ReplicaTable;
import dev.meander.server.range.state.Erasures;
import dev.meander.server.range.state.RangeState;
import dev.meander.server.range.store.Persistence;
import dev.meander.wire.Command;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RangeMeta;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a split or a merge does to the replicas on one server. No row moves: rows are stored by key, not by range. */
public final class SplitMergeApplier {
    private static final Logger LOG = LoggerFactory.getLogger(SplitMergeApplier.class);

    private final Services services;
    private final ReplicaTable table;
    private final Lifecycle lifecycle;
    private final Persistence persistence;
    private final RangeState.Factory states;

    public SplitMergeApplier(
            Services services,
            ReplicaTable table,
            Lifecycle lifecycle,
            Persistence persistence,
            RangeState.Factory states) {
        this.services = services;
        this.table = table;
        this.lifecycle = lifecycle;
        this.persistence = persistence;
        this.states = states;
    }

    public void apply(Replica replica, Command command) {
        services.layout().write(() -> {
            if (command.hasSplit()) {
                split(replica, command.getSplit().getPartsList());
            } else {
                merge(replica, command.getMerge());
            }
        });
    }

    private void split(Replica parent, List<RangeDescriptor> parts) {

        boolean leading = parent.raft().isLeader();
        if (leading) {
            LOG.info(
                    "range {} splits {} ways at {} items",
                    parent.id(),
                    parts.size(),
                    parent.state().items());
        }
        parent.describe(parts.getFirst());
        parent.lease.readMicros.restart(services.loop().nanos());
        // A crowd's writes cost their leader most, so its pieces start out led by all who are known to be alive.
        List<Long> leaders = parent.state().items() > 0 ? parent.descriptor().getReadersList() : List.of();
        parent.state()
                .beginSplit(
                        parts.stream()
                                .skip(1)
                                .map(part -> Wire.span(part).start())
                                .toList(),
                        persistence.changes());
        for (int i = parts.size() - 1; i > 0; i--) {
            RangeDescriptor part = parts.get(i);
            boolean campaign = leaders.size() > 1 ? leaders.get(i % leaders.size()) == parent.self() : leading;
            RangeState state = parent.state().splitOff(Wire.span(part).start(), persistence.changes());
            if (table.wasRemoved(part.getId(), parent.self())) {
                persistence.changes().deleteRows(Wire.span(part));
                lifecycle.endTenure(part, state);
                continue;
            }
            Replica child = lifecycle.create(Lifecycle.newborn(part, parent.self()), state, campaign);
            child.lease.inherit(parent.lease);
            child.usedNanos = parent.usedNanos;
        }
    }

    private void merge(Replica left, RangeDescriptor merged) {

        Replica right = requireNonNull(table.get(left.descriptor().getMerge().getRight()), "the frozen range is gone");
        checkState(right.descriptor().getFrozenInto() == left.id(), "range %s is not frozen", right.id());
        RangeMeta meta =
                Erasures.merged(left.state().meta(), left.span(), right.state().meta(), right.span());

        left.state().save(persistence.changes());
        right.state().save(persistence.changes());
        if (left.raft().isLeader()) {
            LOG.info("range {} absorbs range {}", left.id(), right.id());
        }
        lifecycle.absorb(right);
        left.describe(merged);
        RangeState state = states.create(left.span(), meta);
        if (left.state().resident() && right.state().resident()) {
            state.takeOver(left.state(), right.state());
        }
        left.replaceState(state);
    }
}

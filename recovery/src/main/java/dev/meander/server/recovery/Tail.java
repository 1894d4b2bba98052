package dev.meander.server.recovery;

import com.google.protobuf.ByteString;
import dev.meander.protocol.ChangeRecords;
import dev.meander.protocol.IndexEntries;
import dev.meander.protocol.PackedItems;
import dev.meander.protocol.WriteRecords;
import dev.meander.server.range.state.Commands;
import dev.meander.wire.Change;
import dev.meander.wire.Command;
import dev.meander.wire.Cut;
import dev.meander.wire.LogEntry;
import dev.meander.wire.Place;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.ReplicaRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The entries that a copy has logged and not applied. Any of them may have been acknowledged, and nobody is left to say
 * which, so a recovery applies them all. But a leader that the copy has not heard of may have replaced them. That does no
 * harm on the ground, whose steps carry out what a home has committed. For a home, see {@link #keepCommitted}.
 */
final class Tail {
    private final List<Command> commands = new ArrayList<>();
    private final List<ReplicaRecord> absorbed = new ArrayList<>();
    private final List<RangeDescriptor> splitOff = new ArrayList<>();
    private int committed;
    private RangeDescriptor range;

    Tail(ReplicaRecord record, LongFunction<@Nullable ReplicaRecord> neighbours) {
        this(record, neighbours, 0);
    }

    /** {@code neighbours} finds the other copies on the same disk by range id, for a merge. */
    Tail(ReplicaRecord record, LongFunction<@Nullable ReplicaRecord> neighbours, long committedIndex) {
        range = record.getRange();
        long index = record.getRaft().getBaseIndex();
        for (LogEntry entry : record.getRaft().getEntriesList()) {
            Command command = Commands.of(entry.getCommand());
            if (entry.hasMembers()) {
                range = range.toBuilder()
                        .setMembers(entry.getMembers())
                        .setGeneration(range.getGeneration() + 1)
                        .build();
            } else if (command.hasRedescribe()) {
                range = command.getRedescribe();
            } else if (command.hasSplit()) {
                List<RangeDescriptor> parts = command.getSplit().getPartsList();
                range = parts.getFirst();
                splitOff.addAll(parts.subList(1, parts.size()));
                commands.add(command);
            } else if (command.hasMerge()) {
                ReplicaRecord right = neighbours.apply(range.getMerge().getRight());
                if (right == null || right.getRange().getFrozenInto() != range.getId()) {
                    // The later entries would be applied to rows that this disk does not have.
                    return;
                }
                range = command.getMerge();
                absorbed.add(right);
                commands.add(command);
            } else if (command.hasSteps()) {
                // A recovery has all pieces of shapes and all indexes made anew. Their steps must not pass for items.
                List<Change> steps = PackedItems.unpack(ChangeRecords.toWire(command.getSteps())).stream()
                        .filter(step -> !step.hasShapeStep() && !IndexEntries.isEntry(step.getName()))
                        .toList();
                commands.add(command.toBuilder()
                        .setSteps(command.getSteps().toBuilder()
                                .clearRecords()
                                .clearSteps()
                                .addAllSteps(steps))
                        .build());
            } else if (command.getActionCase() != Command.ActionCase.ACTION_NOT_SET) {
                commands.add(command);
            }
            if (++index <= committedIndex) {
                committed = commands.size();
            }
        }
    }

    /** Those that change rows or spans, in order. */
    List<Command> commands() {
        return commands;
    }

    /** How many of the commands, from the first on, other copies prove to be committed. */
    int committed() {
        return committed;
    }

    /**
     * Takes back from a home's state, after these entries, what they may never have committed. Its mark falls to the highest
     * version that is known to be committed, so the pending changes above that are the ones in doubt. A drop loses a cut
     * that this home has chosen above the mark, which any range that has been told of it still knows.
     *
     * @param committedMark its mark after the {@link #committed} commands
     */
    void keepCommitted(RangeMeta.Builder home, long committedMark) {
        // A leader forgets, and logs as done, only what it has applied.
        long mark = Math.max(committedMark, home.getForgotten());
        Set<Long> ownRuns = new HashSet<>();
        for (Command command : commands) {
            for (Place done : command.getHome().getDoneList()) {
                mark = Math.max(mark, done.getVersion());
            }
            for (long done : command.getHome().getDoneVersionsList()) {
                mark = Math.max(mark, done);
            }
            for (Change done : command.getHome().getDonePackedList()) {
                mark = Math.max(mark, done.getVersion() + done.getItemCount() - 1);
            }
            if (command.getDrop().hasOwnHome() && command.getDrop().getRun() != 0) {
                ownRuns.add(command.getDrop().getRun());
            }
        }
        home.setMark(Math.min(home.getMark(), mark));
        for (Cut.Builder cut : home.getCutsBuilderList()) {
            if (ownRuns.contains(cut.getRun()) && cut.getCleared() == 0 && cut.getVersion() > mark) {
                cut.clearVersion();
            }
        }
    }

    /** The versions of the patches among the commands' steps. */
    List<Long> patches() {
        return commands.stream()
                .flatMap(command -> command.getSteps().getStepsList().stream())
                .filter(Change::hasPatch)
                .map(Change::getVersion)
                .toList();
    }

    /** A new set of the items that the commands name. */
    Set<ByteString> names() {
        Set<ByteString> names = new HashSet<>();
        for (Command command : commands) {
            command.getSteps().getStepsList().forEach(step -> names.add(step.getName()));
            WriteRecords.of(command.getHome())
                    .forEach(write -> names.add(write.name().toWire()));
            PackedItems.names(command.getHome().getInsert().getItems()).forEach(name -> names.add(name.toWire()));
            command.getHome().getMend().getRowsList().forEach(row -> names.add(row.getName()));
        }
        return names;
    }

    /** The right range of each merge among the commands. */
    List<ReplicaRecord> absorbed() {
        return absorbed;
    }

    /** The ranges that are left at the end. */
    List<RangeDescriptor> parts() {
        return Stream.concat(Stream.of(range), splitOff.stream()).toList();
    }
}

package dev.meander.server.recovery;

import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.ItemName;
import dev.meander.server.ground.GroundState;
import dev.meander.server.ground.StepService;
import dev.meander.server.range.state.RangeState;
import dev.meander.storage.Changes;
import dev.meander.wire.Change;
import dev.meander.wire.Command;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Applies the steps of a copy's log to ground where a bad block may show an older row. A patch of such a row would give
 * a state that the item never had, so it is left out. One that names no base may well be right, and is applied. Either
 * way the item gets a note of a later version, by which the comparison with the homes lists it as set back.
 */
final class StepReplay {
    /** Where an item is that may lack a write, and a version above its own. */
    private record Doubt(long cell, long version) {}

    private final SpanSet badBlocks = new SpanSet();

    /** The versions of the steps that have been applied. */
    private final Set<Long> replayed = new HashSet<>();

    private final Map<ItemName, Doubt> doubts = new LinkedHashMap<>();

    private final LentRows lent;

    StepReplay(LentRows lent) {
        this.lent = lent;
    }

    void addBadBlock(Span keys) {
        badBlocks.add(keys);
    }

    void apply(GroundState ground, Command command, Changes changes) {
        List<Change> steps = new ArrayList<>();
        for (Change step : command.getSteps().getStepsList()) {
            if (step.hasPatch()) {
                addPatch(ground, step, steps);
            } else if (!step.hasCheck() && !sendsOffSpare(step)) {
                addWhole(step, steps);
            }
        }
        Command.Builder taken = command.toBuilder();
        taken.getStepsBuilder().clearSteps().addAllSteps(steps);
        ground.apply(taken.build(), changes);
        steps.forEach(step -> replayed.add(step.getVersion()));
    }

    /** After the last command. */
    void noteDoubts(RangeState state) {
        if (state instanceof GroundState ground) {
            doubts.forEach((name, doubt) -> ground.noteLostWrite(doubt.cell, name, doubt.version));
        }
    }

    /** The row that it would leave to another range is lost there. */
    private boolean sendsOffSpare(Change step) {
        return !step.getArrive() && !step.getDeleted() && lent.isSpare(step.getName());
    }

    private void addPatch(GroundState ground, Change patch, List<Change> steps) {
        ItemName name = ItemName.of(patch.getName());
        long from = StepService.cellOf(patch);
        long found = ground.index().version(from, name);
        Doubt earlier = doubts.get(name);
        if (found < patch.getBase()) {
            if (earlier != null) {
                doubts.put(name, new Doubt(earlier.cell, Math.max(patch.getVersion(), earlier.version)));
            } else if (found > 0) {
                doubts.put(name, new Doubt(from, patch.getVersion()));
            }
            return;
        }
        steps.add(patch);
        boolean suspect = earlier != null || (badBlocks.contains(name.groundKey(from)) && !replayed.contains(found));
        if (patch.getBase() == 0 && found > 0 && found < patch.getVersion() && suspect) {
            doubts.put(name, new Doubt(patch.getCell(), patch.getVersion() + 1));
        }
    }

    /** It starts from where the patches would have taken the item, which may have stayed behind. */
    private void addWhole(Change step, List<Change> steps) {
        // The row that its guard would be tested against may be an older one.
        steps.add(step.toBuilder().clearGuard().build());
        ItemName name = ItemName.of(step.getName());
        Doubt doubt = doubts.get(name);
        if (doubt != null && step.getVersion() >= doubt.version) {
            doubts.remove(name);
            steps.add(StepService.departureOf(step).toBuilder()
                    .setOrigin(doubt.cell)
                    .build());
        }
    }
}

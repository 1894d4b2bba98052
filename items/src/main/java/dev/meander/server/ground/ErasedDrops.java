package dev.meander.server.ground;

import static dev.meander.server.range.state.Erasures.reaches;

import dev.meander.wire.Cut;
import dev.meander.wire.Drop;
import dev.meander.wire.DropStep;
import dev.meander.wire.RangeMeta;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The latest layers that a ground range has erased, each with a version up to which it is deleted, for a recovery: see {@code RangeMeta.erased}. */
final class ErasedDrops {
    private static final int MAX_LAYERS = 64;

    private final List<Cut> latest = new ArrayList<>(0);

    private long others;
    private final long othersWhenLost;

    ErasedDrops(RangeMeta meta) {
        others = meta.getErasedDrop();
        othersWhenLost = meta.getErasedDropWhenLost();
        meta.getErasedList().forEach(this::add);
    }

    /** Each cut of a drop of version 2 is above its stamp. */
    void add(DropStep step) {
        if (step.getRun() != 0) {
            add(Cut.newBuilder()
                    .setDrop(Drop.newBuilder()
                            .setLayer(step.getDrop().getLayer())
                            .setStamp(step.getVersion()))
                    .build());
        } else if (step.getTracked()) {
            add(Cut.newBuilder()
                    .setDrop(step.getDrop())
                    .setFirst(step.getFirst())
                    .build());
        }
    }

    /** False only if this drop is new here. */
    boolean mayHave(DropStep step) {
        Drop cut = step.getDrop().toBuilder().setStamp(step.getVersion()).build();
        return step.getVersion() <= others || latest.stream().anyMatch(each -> reaches(each.getDrop(), cut));
    }

    RangeMeta.Builder describe(RangeMeta.Builder meta) {
        return meta.addAllErased(latest).setErasedDrop(others).setErasedDropWhenLost(othersWhenLost);
    }

    private void add(Cut erased) {
        latest.removeIf(each -> each.getUnerasedCount() > 0 && each.getDrop().equals(erased.getDrop()));
        if (latest.stream().anyMatch(each -> reaches(each.getDrop(), erased.getDrop()))) {
            return;
        }
        latest.removeIf(each -> reaches(erased.getDrop(), each.getDrop()));
        latest.add(erased);
        latest.sort(Comparator.comparingLong(each -> each.getDrop().getStamp()));
        if (latest.size() > MAX_LAYERS) {
            others = Math.max(others, latest.removeFirst().getDrop().getStamp());
        }
    }
}

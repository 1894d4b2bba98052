package dev.meander.transfer.mirror;

import com.google.common.base.Strings;
import dev.meander.client.AsyncClient;
import dev.meander.client.Feed;
import dev.meander.protocol.HistoryRecord;
import dev.meander.protocol.KeptVersions;
import dev.meander.transfer.stream.Batch;
import dev.meander.transfer.stream.PatientCalls;
import dev.meander.transfer.stream.StreamReader;
import dev.meander.wire.MirrorProgress;
import dev.meander.wire.MirrorState;
import dev.meander.wire.MirrorStep.Kind;
import java.time.Duration;

/** Applies the source's stream to the standby and saves how far it has come, under one number. For one loop. */
final class Copier implements StreamReader.Sink {
    private static final Duration PERIOD = Duration.ofMillis(100);

    private final PatientCalls calls;
    private final AsyncClient source;
    private final Standby standby;
    private final PageApplier applier;
    private final DefinitionCopier definitions;
    private final Runnable again;

    /** As last saved. */
    private MirrorState state;

    private long staleBelow;
    private long time;

    /** @param again ends the calls, and begins anew from what the standby has saved */
    Copier(PatientCalls calls, AsyncClient source, Standby standby, MirrorState state, Runnable again) {
        this.calls = calls;
        this.source = source;
        this.standby = standby;
        this.state = state;
        this.again = again;
        this.applier = new PageApplier(calls, standby.client(), state.getNumber());
        this.definitions = new DefinitionCopier(calls, source, standby, state.getNumber());
    }

    void start(String reader, boolean hasItems) {
        String cursor = state.getProgress().getCursor();
        staleBelow = !cursor.isEmpty() ? state.getProgress().getStaleBelow() : hasItems ? state.getNumber() : 0;
        if (cursor.isEmpty()) {
            calls.note(hasItems ? "Copying all items again." : "Making the first copy.");
        }
        definitions.start(
                () -> new StreamReader(calls, source, reader, Feed.ofAllLayers().beforeSnapshot(), PERIOD, this)
                        .read(Strings.emptyToNull(cursor)));
    }

    @Override
    public void take(Batch batch, Runnable saved) {
        long clock = Math.max(
                definitions.sourceClock(),
                batch.page().records().stream()
                        .mapToLong(HistoryRecord::version)
                        .max()
                        .orElse(0));
        Runnable apply = () -> applier.apply(batch, () -> applied(batch, clock, saved));
        if (clock > state.getProgress().getSourceClock() + KeptVersions.LEAD_MICROS / 2) {
            // The source's clock has leapt, and a promotion must not come between these items and the word of that.
            save(progress().setSourceClock(clock), apply);
        } else {
            apply.run();
        }
    }

    private void applied(Batch batch, long clock, Runnable saved) {
        MirrorProgress.Builder next = progress().setCursor(batch.page().cursor());
        next.setSourceClock(Math.max(clock, next.getSourceClock()));
        Runnable goOn = () -> {
            time = batch.page().time();
            saved.run();
        };
        if (batch.completeUntilMillis() == 0) {
            save(next, goOn);
        } else if (!next.getReadable()) {
            // Only another number opens the standby to reads.
            save(next.setReadable(true), again);
        } else {
            // Not before now: a snapshot leaves out the items that change while it is read.
            applier.deleteBelow(staleBelow, () -> {
                boolean copied = staleBelow != 0 || next.getCompleteUntilMs() == 0;
                staleBelow = 0;
                next.clearStaleBelow().setCompleteUntilMs(batch.completeUntilMillis());
                save(next, () -> {
                    if (copied) {
                        calls.note("The copy is whole.");
                    }
                    goOn.run();
                });
            });
        }
    }

    @Override
    public void gap(String cause) {
        calls.note("There is a gap: " + cause + ".");
        save(progress().clearCursor(), again);
    }

    @Override
    public long needsAfter() {
        return time;
    }

    @Override
    public long completeUntilMillis() {
        return state.getProgress().getCompleteUntilMs();
    }

    private MirrorProgress.Builder progress() {
        return state.getProgress().toBuilder().setStaleBelow(staleBelow).setDefinitionsMs(definitions.asOfMillis());
    }

    private void save(MirrorProgress.Builder progress, Runnable then) {
        MirrorState next = state.toBuilder()
                .setSaves(state.getSaves() + 1)
                .setProgress(progress)
                .build();
        calls.call(() -> standby.take(Kind.SAVE, next), found -> {
            Standby.requireNoLater(found, state.getNumber());
            if (found.equals(next)) {
                state = next;
                then.run();
            } else {
                calls.note("The standby has been recovered, or has gone back.");
                again.run();
            }
        });
    }
}

package dev.meander.transfer.mirror;

import com.google.common.base.Strings;
import dev.meander.client.Feed;
import dev.meander.client.MeanderException;
import dev.meander.protocol.HistoryRecord;
import dev.meander.protocol.KeptVersions;
import dev.meander.protocol.Protocol;
import dev.meander.transfer.stream.Batch;
import dev.meander.transfer.stream.PatientCalls;
import dev.meander.transfer.stream.StreamReader;
import dev.meander.wire.MirrorProgress;
import dev.meander.wire.MirrorState;
import dev.meander.wire.MirrorStep;
import dev.meander.wire.MirrorStep.Kind;
import java.time.Duration;
import java.util.function.LongSupplier;

/** Applies the source's stream to the standby and saves how far it has come, under one number. For one loop. */
final class Copier implements StreamReader.Sink {
    private static final Duration PERIOD = Duration.ofMillis(100);

    /** By so much the definitions may be older than {@code complete_until}. That stands still with them, so that the lag shows it. */
    private static final long DEFINITIONS_SLACK_MILLIS = 3000;

    private final PatientCalls calls;
    private final MirrorSource source;
    private final Standby standby;
    private final PageApplier applier;
    private final DefinitionCopier definitions;
    private final Runnable again;

    /** As last saved. */
    private MirrorState state;

    private long staleBelow;
    private long time;

    /** Whether the standby has cluster version 6, as of the last batch. */
    private boolean upgraded;

    /** @param again ends the calls, and begins anew from what the standby has saved */
    Copier(PatientCalls calls, MirrorSource source, Standby standby, MirrorState state, Runnable again) {
        this.calls = calls;
        this.source = source;
        this.standby = standby;
        this.state = state;
        this.again = again;
        this.applier = new PageApplier(calls, standby.client(), state.getNumber(), again);
        this.definitions =
                new DefinitionCopier(calls, source, standby, state.getNumber(), () -> this.state.getProgress(), again);
    }

    void start(String reader, boolean hasItems) {
        String cursor = state.getProgress().getCursor();
        staleBelow = !cursor.isEmpty() ? state.getProgress().getStaleBelow() : hasItems ? state.getNumber() : 0;
        if (cursor.isEmpty()) {
            calls.note(hasItems ? "Copying all items again." : "Making the first copy.");
        }
        definitions.start(() -> new StreamReader(
                        calls, source.client(), reader, Feed.ofAllLayers().beforeSnapshot(), PERIOD, this)
                .read(Strings.emptyToNull(cursor)));
    }

    @Override
    public void take(Batch batch, Runnable saved) {
        source.requireNotRecovered(batch.page().epoch());
        calls.call(standby.client()::clusterVersion, version -> {
            upgraded = version >= Protocol.SINCE_0_8;
            apply(batch, saved);
        });
    }

    private void apply(Batch batch, Runnable saved) {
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
        } else if (!next.getReadable() && !upgraded) {
            // It lets nobody read its rows until it is open.
            open(next);
        } else {
            // Not before now: a snapshot leaves out the items that change while it is read.
            applier.deleteBelow(staleBelow, () -> {
                boolean copied = staleBelow != 0 || next.getCompleteUntilMs() == 0;
                staleBelow = 0;
                next.clearStaleBelow();
                if (!next.getReadable()) {
                    open(next);
                    return;
                }
                next.setCompleteUntilMs(
                        Math.min(batch.completeUntilMillis(), next.getDefinitionsMs() + DEFINITIONS_SLACK_MILLIS));
                save(next, () -> {
                    if (copied) {
                        calls.note("The copy is whole.");
                    }
                    goOn.run();
                });
            });
        }
    }

    /** Only another number opens the standby to reads. */
    private void open(MirrorProgress.Builder progress) {
        save(progress.setReadable(true), again);
    }

    /** The next chain is another copier's, whose number is above all rows of this one. */
    @Override
    public void gap(MeanderException expired, Runnable saved) {
        source.requireOnlyGap(calls, state.getProgress(), expired, () -> {
            calls.note("There is a gap: " + StreamReader.causeOf(expired) + ".");
            save(progress().clearCursor(), again);
        });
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
                .setProgress(upgraded ? progress.setSourceEpoch(source.epoch()) : progress)
                .build();
        MirrorStep.Builder step = MirrorStep.newBuilder().setKind(Kind.SAVE).setState(next);
        LongSupplier lag = () -> upgraded ? calls.loop.wallMicros() / 1000 - progress.getCompleteUntilMs() : 0;
        calls.call(() -> standby.take(step.setLagMs(lag.getAsLong())), found -> {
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

package dev.meander.transfer.mirror;

import static com.google.common.base.Preconditions.checkArgument;

import dev.meander.client.AsyncClient;
import dev.meander.client.ErrorCode;
import dev.meander.client.HomeSurvey;
import dev.meander.client.MeanderException;
import dev.meander.protocol.LayerNames;
import dev.meander.transfer.Definitions;
import dev.meander.transfer.stream.PatientCalls;
import dev.meander.wire.ClusterStatus;
import dev.meander.wire.MirrorProgress;
import dev.meander.wire.MirrorState;
import dev.meander.wire.MirrorStep.Kind;
import java.util.function.Consumer;

/** One process of a mirror. It takes the standby over from any other, and leaves the copying to a {@link Copier}. For one loop. */
public final class Mirror {
    private static final long SETTLE_NANOS = 50_000_000;
    private static final long LOOK_NANOS = 1_000_000_000;

    private final PatientCalls calls;
    private final AsyncClient source;
    private final Standby standby;
    private final long acceptedRecovery;
    private long sourceId;

    /** Below 0 until the first take-over. A standby of cluster version 5 does not keep it. */
    private long sourceEpoch = -1;

    private String reader = "";

    /** The last that it has taken. Until its first, it takes over from any other. */
    private long number = Long.MAX_VALUE;

    /** @param acceptedRecovery the number of a loss of the source that the standby is to share, or 0 */
    public Mirror(PatientCalls calls, AsyncClient source, AsyncClient standby, long acceptedRecovery) {
        this.acceptedRecovery = acceptedRecovery;
        this.calls = calls;
        this.source = source;
        this.standby = new Standby(standby);
    }

    /** From any thread. It runs until its calls have {@linkplain PatientCalls#ended ended}. */
    public void start() {
        calls.begin(() -> {
            awaitPromotion();
            calls.call(source::status, from -> calls.call(standby.client()::status, to -> begin(from, to)));
        });
    }

    /** A mirror whose source is lost has nothing to save, and so would not learn of it otherwise. */
    private void awaitPromotion() {
        calls.call(standby::read, state -> {
            Standby.requireNoLater(state, Long.MAX_VALUE);
            calls.after(LOOK_NANOS, this::awaitPromotion);
        });
    }

    private void begin(ClusterStatus from, ClusterStatus to) {
        checkArgument(from.getCluster() != to.getCluster(), "a cluster cannot be its own standby");

        sourceId = from.getCluster();
        reader = "mirror-" + Long.toHexString(to.getCluster());
        calls.note("Mirroring, as the reader " + reader + ".");
        // Credentials that will not do must not end a mirror that works.
        calls.call(() -> Definitions.readGrants(source), _ -> takeOver());
    }

    /** The first claim stops all earlier writes. The second has a number above every row that they have left. */
    private void takeOver() {
        calls.call(standby::read, found -> {
            Standby.requireNoLater(found, number);
            calls.call(source::lastRecovery, epoch -> {
                MirrorSource from = sourceFor(found, epoch);
                calls.call(source::survey, homes -> {
                    from.requireSound(homes);
                    takeOver(found, from, homes.clock());
                });
            });
        });
    }

    private MirrorSource sourceFor(MirrorState found, long epoch) {
        MirrorProgress copy = found.getProgress();
        if (found.getSource() == sourceId && (copy.hasSourceEpoch() || copy.getReadable())) {
            sourceEpoch = Math.max(sourceEpoch, MirrorSource.epochOf(copy));
        }
        if (sourceEpoch < 0 || epoch == acceptedRecovery) {
            sourceEpoch = Math.max(sourceEpoch, epoch);
        }
        MirrorSource from = new MirrorSource(source, sourceEpoch, acceptedRecovery);
        from.requireNotRecovered(epoch);
        return from;
    }

    private void takeOver(MirrorState found, MirrorSource from, long sourceClock) {
        calls.call(standby.client()::survey, before -> {
            if (before.items() > 0 && !before.whollyStandby()) {
                throw notEmpty(before.items());
            }
            claim(
                    found,
                    0,
                    sourceClock,
                    first -> awaitSettled(closed -> {
                        if (closed.items() > 0 && !before.whollyStandby()) {
                            withdraw(first, closed.items());
                        } else {
                            claim(
                                    first,
                                    closed.highestVersion(),
                                    sourceClock,
                                    second -> follow(from, second, closed.items() > 0));
                        }
                    }));
        });
    }

    /** It is taken only directly after the state that has been seen, so a late copy of it ends no mirror. */
    private void claim(MirrorState seen, long above, long sourceClock, Consumer<MirrorState> then) {
        MirrorState claim = MirrorState.newBuilder()
                .setSource(sourceId)
                .setClaim(calls.loop.random().nextLong() | 1)
                .setNumber(above)
                .setProgress(MirrorProgress.newBuilder().setSourceClock(sourceClock))
                .build();
        calls.call(() -> standby.claim(seen, claim), state -> {
            if (!state.getPromoted() && state.getSource() != 0 && state.getSource() != sourceId) {
                throw new MeanderException(ErrorCode.CONFLICT, "the cluster is the standby of another");
            }
            if (state.getPromoted() || state.getClaim() != claim.getClaim()) {
                takeOver();
                return;
            }
            number = state.getNumber();
            calls.call(
                    () -> standby.client().beginRestore(state.getNumber(), LayerNames.MIRROR), _ -> then.accept(state));
        });
    }

    private void awaitSettled(Consumer<HomeSurvey> then) {
        calls.call(standby.client()::survey, homes -> {
            if (homes.settled()) {
                then.accept(homes);
            } else {
                calls.after(SETTLE_NANOS, () -> awaitSettled(then));
            }
        });
    }

    /** Somebody has written to the cluster just before it was closed. */
    private void withdraw(MirrorState state, long items) {
        calls.call(
                () -> standby.client().endMirror(state.getNumber()),
                _ -> calls.call(() -> standby.take(Kind.WITHDRAW, state), _ -> {
                    throw notEmpty(items);
                }));
    }

    private void follow(MirrorSource from, MirrorState state, boolean hasItems) {
        PatientCalls own = calls.part();
        Runnable again = () -> {
            own.ended().complete(null);
            takeOver();
        };
        new Copier(own, from, standby, state, again).start(reader, hasItems);
    }

    private static MeanderException notEmpty(long items) {
        return new MeanderException(
                ErrorCode.CONFLICT,
                "a standby must be empty at first, and this cluster has " + items + (items == 1 ? " item" : " items"));
    }
}

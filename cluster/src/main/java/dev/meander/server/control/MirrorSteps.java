package dev.meander.server.control;

import dev.meander.wire.MirrorProgress;
import dev.meander.wire.MirrorState;
import dev.meander.wire.MirrorStep;

/** How a standby's control range applies the steps of its mirror. Each may come late or twice. */
final class MirrorSteps {
    private MirrorSteps() {}

    static MirrorState after(MirrorState before, MirrorStep step) {
        if (before.getPromoted()) {
            return before;
        }
        MirrorState asked = step.getState();
        MirrorState state = asked.getEpoch() > before.getEpoch() ? recovered(before, asked.getEpoch()) : before;
        boolean current = state.getNumber() != 0 && state.getNumber() == asked.getNumber();
        return switch (step.getKind()) {
            case CLAIM -> step.hasFollows() && step.getFollows() != state.getNumber() ? state : claimed(state, asked);
            case SAVE ->
                current && asked.getSaves() == state.getSaves() + 1
                        ? state.toBuilder()
                                .setSaves(asked.getSaves())
                                .setProgress(asked.getProgress())
                                .setCompleteUntilClusterMs(asked.getCompleteUntilClusterMs())
                                .build()
                        : state;
            case WITHDRAW ->
                current && state.getProgress().getCursor().isEmpty() ? MirrorState.getDefaultInstance() : state;
            case PROMOTE ->
                state.toBuilder()
                        .setPromoted(true)
                        .setNumber(
                                step.getRenumbers()
                                        ? nextEven(state, asked)
                                        : Math.max(state.getNumber(), asked.getNumber()))
                        .build();
            case READ, UNRECOGNIZED -> state;
        };
    }

    /** A recovery may have lost what the cursor has passed. The count skips the save that may be on its way. */
    private static MirrorState recovered(MirrorState state, long epoch) {
        MirrorProgress.Builder progress =
                state.getProgress().toBuilder().clearCursor().clearCompleteUntilMs();
        return state.toBuilder()
                .setEpoch(epoch)
                .setSaves(state.getSaves() + 2)
                .setProgress(progress)
                .build();
    }

    private static long nextEven(MirrorState state, MirrorState asked) {
        return (Math.max(state.getNumber(), asked.getNumber()) + 2) & ~1L;
    }

    private static MirrorState claimed(MirrorState state, MirrorState asked) {
        if ((state.getSource() != 0 && state.getSource() != asked.getSource())
                || state.getClaim() == asked.getClaim()) {
            return state;
        }
        long even = nextEven(state, asked);
        return state.toBuilder()
                .setSource(asked.getSource())
                .setClaim(asked.getClaim())
                .setNumber(state.getProgress().getReadable() ? even : even + 1)
                .build();
    }
}

package dev.meander.server.reconfig;

import dev.meander.wire.Command;
import dev.meander.wire.Members;
import dev.meander.wire.MergeSignal;
import dev.meander.wire.RangeDescriptor;

/** What a range's leader is to do next. */
public sealed interface Action {
    Action WAIT = new Wait();

    /** Nothing, until the descriptor or the facts change. */
    record Wait() implements Action {}

    /** Log this command, which changes the descriptor. */
    record Propose(Command command) implements Action {}

    record ChangeMembers(Members members) implements Action {}

    /** Let another voter lead. */
    record HandOver() implements Action {}

    /** Tell every server of the range. */
    record Signal(MergeSignal signal) implements Action {}

    /** Logs the descriptor as the generation after the one that it still names. */
    static Action redescribe(RangeDescriptor.Builder next) {
        return new Propose(Command.newBuilder()
                .setRedescribe(next.setGeneration(next.getGeneration() + 1))
                .build());
    }
}

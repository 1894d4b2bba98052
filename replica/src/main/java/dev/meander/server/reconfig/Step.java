package dev.meander.server.reconfig;

import dev.meander.wire.Command;
import dev.meander.wire.Members;
import dev.meander.wire.MergeSignal;
import dev.meander.wire.RangeDescriptor;

/** What a range's leader is to do next. */
public sealed interface Step {
    Step WAIT = new Wait();

    /** Nothing, until the descriptor or the facts change. */
    record Wait() implements Step {}

    /** Log this command, which changes the descriptor. */
    record Propose(Command command) implements Step {}

    record ChangeMembers(Members members) implements Step {}

    /** Let another voter lead. */
    record HandOver() implements Step {}

    /** Tell every server of the range. */
    record Signal(MergeSignal signal) implements Step {}

    /** Logs the descriptor as the generation after the one that it still names. */
    static Step redescribe(RangeDescriptor.Builder next) {
        return new Propose(Command.newBuilder()
                .setRedescribe(next.setGeneration(next.getGeneration() + 1))
                .build());
    }
}

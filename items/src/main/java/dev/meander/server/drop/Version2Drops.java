package dev.meander.server.drop;

import dev.meander.wire.Drop;
import dev.meander.wire.Message;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Finishes the drops that a folder of 0.4.0 may have under way, which were named at cluster version 2. No such drop begins
 * any more.
 *
 * <p>Such a drop closes nothing. Each home logs a cut of its own, the ground is told all of them, and the homes clear.
 * The layer's own home cuts and clears <em>first</em>, and a home whose cut stays uncleared asks it for a new run.
 *
 * <ul>
 *   <li>A drop is reported as done only when the own home has cleared every drop that was named before its cut there. One
 *       that has no cut there by then never gets one: its caller is given a new name.
 *   <li>While the own home has not cleared, no home has forgotten its cut. So a home that finds the drop too old is asked
 *       again <em>since</em> its highest version, or takes it if it is above every drop that it has forgotten.
 *   <li>A revived own home vouches for nothing. A home that cannot tell whether it has had its cut then makes a
 *       <em>backdated</em> one, which is no higher than any earlier cut can have been.
 * </ul>
 */
final class Version2Drops {
    private final OwnerCalls calls;
    private final Reservations reservations;
    private final Map<Drop, Version2Run> runs = new LinkedHashMap<>();

    Version2Drops(OwnerCalls calls) {
        this.calls = calls;
        this.reservations = new Reservations(calls.services.loop());
    }

    void join(Drop drop, LayerHome home, Consumer<Message.Builder> reply) {
        forgetEnded();
        if (!runs.containsKey(drop) && runs.size() >= DropService.MAX_RUNS) {
            reply.accept(Message.newBuilder().setFailure(DropService.TOO_MANY));
        } else {
            runs.computeIfAbsent(drop, _ -> new Version2Run(calls, drop, home, reservations))
                    .watch(reply);
        }
    }

    void forgetEnded() {
        runs.values().removeIf(Version2Run::hasEnded);
    }
}

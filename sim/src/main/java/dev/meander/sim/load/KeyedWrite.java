package dev.meander.sim.load;

import static dev.meander.sim.world.World.MILLIS;

import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.Write;
import dev.meander.sim.world.Violation;
import dev.meander.sim.world.World;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One write with a request key, which is sent several times through any clients: at once, after a failure, and long after its outcome.
 * The history has it as one write, so its checks see any second effect. This checks that all repeats are told the same.
 */
final class KeyedWrite {
    private static final int MAX_TRIES = 6;

    private final World world;
    private final List<SimClient> clients;
    private final Write write;
    private final BooleanSupplier stopped;
    private final BiConsumer<SimClient, Outcome> ended;

    private @Nullable Outcome first;
    private @Nullable Outcome unknown;
    private boolean applied;
    private int running;
    private int tries;

    /** {@code ended} is given the first outcome that is known, or else the last failure. */
    KeyedWrite(
            World world,
            List<SimClient> clients,
            Write write,
            BooleanSupplier stopped,
            BiConsumer<SimClient, Outcome> ended) {
        this.world = world;
        this.clients = clients;
        this.write = write;
        this.stopped = stopped;
        this.ended = ended;
    }

    void start() {
        send();
        if (world.chance(0.3)) {
            send();
        }
    }

    private void send() {
        SimClient client = world.pick(clients);
        running++;
        tries++;
        client.send(write, outcome -> {
            running--;
            MeanderException error = outcome.error();
            if (error == null || error.code() == ErrorCode.CONFLICT || error.code() == ErrorCode.NOT_FOUND) {
                told(client, outcome);
            } else {
                failed(client, outcome, error);
            }
        });
    }

    private void told(SimClient client, Outcome outcome) {
        world.count("write.replayed", outcome.replayed() ? 1 : 0);
        if ((applied && !outcome.replayed()) || (first != null && !gist(first).equals(gist(outcome)))) {
            throw new Violation("a keyed write counts once", write + " was told " + first + " and " + outcome);
        }
        applied |= !outcome.replayed();
        if (first == null) {
            first = outcome;
            ended.accept(client, outcome);
        }
        if (tries < MAX_TRIES && world.chance(0.5)) {
            world.after(world.between(MILLIS, 15_000 * MILLIS), () -> {
                if (!stopped.getAsBoolean()) {
                    send();
                }
            });
        }
    }

    private void failed(SimClient client, Outcome outcome, MeanderException error) {
        if (error.code() == ErrorCode.INVALID) {
            throw new Violation("wrong error", write + " is called another request: " + error.getMessage());
        }
        // The fence refuses without any fault, and asks for a repeat. That must succeed once the other writers have
        // stopped.
        boolean overtaken = String.valueOf(error.getMessage()).contains("waited in the gateway");
        world.count("write.overtaken", overtaken ? 1 : 0);
        unknown = error.code() == ErrorCode.OUTCOME_UNKNOWN ? outcome : unknown;
        if (first == null && (overtaken || (tries < MAX_TRIES && !stopped.getAsBoolean()))) {
            send();
        } else if (first == null && running == 0) {
            ended.accept(client, unknown == null ? outcome : unknown);
        }
    }

    private static List<Object> gist(Outcome outcome) {
        MeanderException error = outcome.error();
        return error == null ? List.of(outcome.version(), outcome.existed()) : List.of(error.code());
    }
}

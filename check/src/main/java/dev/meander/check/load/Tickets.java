package dev.meander.check.load;

import dev.meander.check.history.Change;
import dev.meander.check.history.Change.Extras;
import dev.meander.check.history.Event.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;

/** One item whose puts have request keys. Each is sent until it is saved, and again after later ones, which that must not undo. */
final class Tickets {
    private static final int TRIES = 4;

    /** Half of the time for which a key is remembered. */
    private static final Duration LATEST_REPEAT = Duration.ofMinutes(5);

    private final Clients clients;
    private final String item;
    private final List<Write> saved = new ArrayList<>();

    Tickets(Clients clients, String item) {
        this.clients = clients;
        this.item = item;
    }

    void step(RandomGenerator random) {
        Change put = clients.change(item, World.inAnyTown(random))
                .with(Extras.NONE.keyed(UUID.randomUUID().toString()));
        Write write = clients.writeUntilSaved(put, TRIES, random);
        if (write != null && write.call().ok()) {
            saved.add(write);
        }
        saved.removeIf(old -> clients.now() - old.call().start() > LATEST_REPEAT.toNanos());
        if (!saved.isEmpty()) {
            clients.repeat(saved.get(random.nextInt(saved.size())), random);
        }
    }
}

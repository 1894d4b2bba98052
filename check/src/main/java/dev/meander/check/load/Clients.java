package dev.meander.check.load;

import dev.meander.check.history.Change;
import dev.meander.check.history.Change.Condition;
import dev.meander.check.history.Event;
import dev.meander.check.history.Event.Call;
import dev.meander.check.history.Event.Read;
import dev.meander.check.history.Event.Role;
import dev.meander.check.history.Event.Write;
import dev.meander.check.history.Place;
import dev.meander.check.history.Query;
import dev.meander.check.history.Query.Kind;
import dev.meander.check.history.Recorder;
import dev.meander.check.load.Door.Row;
import dev.meander.check.load.Door.Rows;
import dev.meander.check.load.Door.Saved;
import dev.meander.client.ClientOptions;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Several clients, so that no one of them knows all writes. Every call through them is recorded. */
public final class Clients implements AutoCloseable {
    /** Short, so that load goes on through faults and some writes end in doubt. */
    private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(3);

    /** Small, so that modest answers take many pages. */
    private static final int PAGE_BYTES = 4096;

    private static final double HTTP_SHARE = 0.15;

    /** A read, with what it showed. */
    record Seen(Read read, List<Row> rows) {}

    private final Recorder recorder;
    private final List<Door> hasty = new ArrayList<>();
    private final Door patient;
    private final @Nullable Door http;
    private final AtomicLong values = new AtomicLong();

    public Clients(
            Recorder recorder,
            ClientOptions options,
            Function<ClientOptions, MeanderClient> connect,
            @Nullable URI gateway) {
        this.recorder = recorder;
        hasty.add(new JavaDoor(connect.apply(options.withTimeout(LOAD_TIMEOUT))));
        hasty.add(new JavaDoor(connect.apply(options.withTimeout(LOAD_TIMEOUT).withPageBytes(PAGE_BYTES))));
        patient = new JavaDoor(connect.apply(options));
        http = gateway == null ? null : new HttpDoor(gateway);
    }

    /** A put with a value that no other has, or without a place a delete. */
    Change change(String item, @Nullable Place place) {
        return new Change(item, place, "w" + values.incrementAndGet(), Condition.NONE, 0);
    }

    Write write(Change change, RandomGenerator random) {
        return write(change, Role.LOAD, anyDoor(random));
    }

    Write write(Change change, Role role) {
        return write(change, role, patient);
    }

    Seen read(Query query, RandomGenerator random) {
        return read(query, Role.LOAD, query.kind() == Kind.EXPORT ? hasty.getLast() : anyDoor(random));
    }

    Seen read(Query query, Role role) {
        return read(query, role, patient);
    }

    private Door anyDoor(RandomGenerator random) {
        return http != null && random.nextDouble() < HTTP_SHARE ? http : hasty.get(random.nextInt(hasty.size()));
    }

    private Write write(Change change, Role role, Door door) {
        long start = recorder.now();
        Write write;
        try {
            Saved saved = door.write(change);
            write = new Write(change, ended(role, door, start, null), saved.version(), saved.existed());
        } catch (MeanderException e) {
            write = new Write(change, ended(role, door, start, e), 0, null);
        }
        recorder.add(write);
        return write;
    }

    private Seen read(Query query, Role role, Door door) {
        long start = recorder.now();
        Rows answer = new Rows(List.of(), 0, null);
        Call call;
        try {
            answer = door.read(query);
            call = ended(role, door, start, null);
        } catch (MeanderException e) {
            call = ended(role, door, start, e);
        }
        int[] copies = answer.rows().stream()
                .mapToInt(row -> recorder.number(row.item(), row.place(), row.value(), row.version()))
                .toArray();
        double distanceError = answer.rows().stream()
                .filter(_ -> query.searches())
                .mapToDouble(row -> Math.abs(row.distance() - query.centre().metersTo(row.place())))
                .max()
                .orElse(0);
        Read read = new Read(query, call, copies, answer.pages(), distanceError, answer.route());
        recorder.add(read);
        return new Seen(read, answer.rows());
    }

    private Call ended(Role role, Door door, long start, @Nullable MeanderException failure) {
        return new Call(
                role,
                door instanceof HttpDoor,
                start,
                recorder.now(),
                failure == null ? Event.OK : failure.code().label(),
                failure == null ? "" : String.valueOf(failure.getMessage()));
    }

    @Override
    public void close() {
        hasty.forEach(Door::close);
        patient.close();
        if (http != null) {
            http.close();
        }
    }
}

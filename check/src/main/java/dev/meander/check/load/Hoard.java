package dev.meander.check.load;

import com.google.common.collect.Lists;
import dev.meander.check.history.Change;
import dev.meander.check.history.Event.Role;
import dev.meander.check.history.Place;
import dev.meander.check.history.Query;
import dev.meander.check.history.Query.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Large values in a layer of their own. A call that fails is made again, and each step says whether all succeeded. */
public final class Hoard {
    private static final Place CENTRE = new Place(49, 3);
    private static final double METERS = 1_500_000;
    private static final int LARGEST = 1 << 20;
    private static final int AT_ONCE = 8;

    private record Piece(String item, Place place, int bytes) {}

    private final Clients clients;
    private final String layer;
    private final RandomGenerator random;
    private final List<Piece> pieces = new ArrayList<>();

    Hoard(Clients clients, String layer, RandomGenerator random) {
        this.clients = clients;
        this.layer = layer;
        this.random = random;
    }

    public boolean fill(long megabytes) {
        for (long left = megabytes << 20; left > 0; left -= pieces.getLast().bytes) {
            int bytes = pieces.size() % 40 == 0 ? LARGEST : random.nextInt(1000, 100_000);
            pieces.add(new Piece(layer + "/piece" + pieces.size(), CENTRE.scatter(METERS, random), bytes));
        }
        return forAll(pieces, piece -> {
            Change put = clients.change(piece.item, piece.place).padded(piece.bytes);
            return clients.write(put, Role.LOAD).call().ok();
        });
    }

    public String pathOfLargest() {
        return HttpDoor.path(pieces.getFirst().item);
    }

    /** The search of an empty layer finds nothing, and so has to look through all the rest. */
    public boolean search() {
        List<Query> queries = new ArrayList<>(List.of(
                Query.nearest(CENTRE, 2 * METERS, 1, List.of(layer + "-empty")),
                Query.everything(Kind.STREAM, List.of(layer)).withoutValues()));
        random.ints(100, 0, pieces.size())
                .mapToObj(pieces::get)
                .forEach(piece -> queries.addAll(List.of(
                        Query.get(piece.item), Query.search(Kind.CIRCLE, piece.place, METERS / 30, List.of(layer)))));
        return forAll(queries, query -> clients.read(query, Role.LOAD).ok());
    }

    public boolean clear() {
        return Tasks.eventually(() -> clients.drop(layer, random))
                && Tasks.eventually(() -> clients.read(Query.everything(Kind.STREAM, List.of(layer)), Role.LOAD)
                        .ok());
    }

    private static <T> boolean forAll(List<T> inputs, Predicate<T> call) {
        AtomicBoolean failed = new AtomicBoolean();
        Tasks.atOnce(Lists.partition(inputs, inputs.size() / AT_ONCE + 1), some -> {
            if (!some.stream().allMatch(input -> Tasks.eventually(() -> call.test(input)))) {
                failed.set(true);
            }
        });
        return !failed.get();
    }
}

package dev.meander.check.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import dev.meander.check.history.Event.Role;
import dev.meander.check.history.Place;
import dev.meander.check.history.Query;
import dev.meander.check.history.Query.Kind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Items whose ids were chosen to collide: more than a range should hold, on one point, filling many pages. */
final class Twins {
    /** The hash covers the layer, so it is the same in every run. */
    static final String LAYER = "a";

    private static final Place PILE = new Place(48.85, 2.35);
    private static final int VALUE_BYTES = 500;

    /** The words of one are those of the other negated, which a hash that multiplies cannot tell apart. */
    private static final List<String> OPPOSITES = List.of("0A0A0A0A0A0A0A0A", "ξϾϾϾξϾϾϾ");

    private final Clients clients;
    private final List<String> items = Stream.concat(OPPOSITES.stream(), sharingTheStoredHash().stream())
            .map(id -> LAYER + "/" + id)
            .toList();

    Twins(Clients clients) {
        this.clients = clients;
    }

    static List<String> sharingTheStoredHash() {
        try {
            return Resources.readLines(Resources.getResource(Twins.class, "twins.hex"), UTF_8).stream()
                    .map(line -> new String(HexFormat.of().parseHex(line), UTF_8))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void start(Crew crew, double rate) {
        Tasks.atOnce(items, item -> clients.write(clients.change(item, PILE).padded(VALUE_BYTES), Role.LOAD));
        crew.repeat(0.6 * rate, this::stir);
        crew.repeat(0.4 * rate, random -> clients.read(anyRead(random), random));
    }

    /** The first third stay. The others step off the point and back, or go. */
    private void stir(RandomGenerator random) {
        String item = items.get(random.nextInt(items.size() / 3, items.size()));
        Place place = random.nextInt(3) == 0 ? PILE.scatter(5, random) : PILE;
        clients.write(
                clients.change(item, random.nextInt(10) == 0 ? null : place).padded(VALUE_BYTES), random);
    }

    private Query anyRead(RandomGenerator random) {
        return switch (random.nextInt(6)) {
            case 0 -> Query.get(items.get(random.nextInt(items.size())));
            case 1 -> Query.nearest(PILE, 10, random.nextInt(1, items.size()), List.of(LAYER));
            case 2 -> Query.search(Kind.CIRCLE, PILE, 10, List.of(LAYER)).inPagesOf(random.nextInt(20, 60));
            default -> Query.search(random.nextBoolean() ? Kind.STREAM : Kind.CIRCLE, PILE, 10, List.of(LAYER));
        };
    }
}

package dev.meander.sim;

import static java.lang.Long.rotateRight;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.meander.client.Hit;
import dev.meander.geo.Key;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Change;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Kind;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.world.World;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Ids that were chosen to share a hash. */
class ChosenIdsScenarioTest {
    private static final Point PLACE = new Point(48.85, 2.35);
    private static final Area.Circle NEAR = new Area.Circle(PLACE, 10);

    private final Stage stage = new Stage(1, 3, Map.of());

    /** The words of the second are those of the first negated, but for one bit: a signed product is the same. */
    @Test
    void idsThatAMultiplyingHashConfusesAreBothInEveryAnswer() {
        List<Name> names = new ArrayList<>(List.of(new Name("a", "0A0A0A0A0A0A0A0A"), new Name("a", "ξϾϾϾξϾϾϾ")));
        for (int i = 0; i < 20; i++) {
            names.add(new Name("a", "other" + i));
        }
        put(names, 500);

        for (int round = 0; round < 300; round++) {
            assertThat(found(stage.client, Question.search(NEAR))).hasSameSizeAs(names);
        }
    }

    @Test
    void aPileOnOneKeyThatNoFrameCanHoldIsReadInPages() {
        List<Name> names = sharingTheStoredHash(200);
        put(names, 120_000);
        SimClient client = stage.cluster.addClient(UnaryOperator.identity());

        for (Kind kind : List.of(Kind.SEARCH, Kind.STREAM, Kind.EXPORT)) {
            assertThat(found(client, Question.search(NEAR).as(kind))).containsExactlyInAnyOrderElementsOf(names);
        }
        assertThat(found(client, nearest(150))).hasSize(150);
    }

    @Test
    void aListingsPagesMayEndAmongThem() {
        List<Name> names = sharingTheStoredHash(50);
        put(names, 0);
        List<Name> listed = new ArrayList<>();
        String after = null;
        do {
            var page = stage.client.client.list("a", 7, after);
            stage.cluster.await("a page", 11, page::isDone);
            page.join().items().forEach(item -> listed.add(Name.of(item)));
            after = page.join().next().orElse(null);
        } while (after != null && listed.size() <= names.size());
        assertThat(listed)
                .containsExactlyInAnyOrderElementsOf(
                        names.stream().filter(name -> name.layer().equals("a")).toList());
    }

    @Test
    void anItemThatMovesIntoThePartOfAKeyThatHasBeenReadIsFound() {
        List<Name> names = sharingTheStoredHash(120);
        Name first = Collections.min(names, Comparator.comparing(Name::stored));
        Point later = Stream.of(2e-7, -2e-7, 4e-7, -4e-7)
                .map(north -> new Point(PLACE.lat() + north, PLACE.lon()))
                .filter(point -> point.cell() > PLACE.cell())
                .min(Comparator.comparingLong(Point::cell))
                .orElseThrow();
        put(names, 1000);
        stage.put(first, later);
        // The note of this move would lead to the item too.
        stage.world.runFor(5 * World.SECONDS);
        List<SimClient.Result> results = new ArrayList<>();

        stage.client.read(
                Question.search(NEAR).as(Kind.STREAM), new SimClient.Pace(50 * World.MILLIS, 0), results::add);
        stage.world.runFor(500 * World.MILLIS);
        stage.put(first, PLACE);
        assertThat(results).isEmpty();
        stage.cluster.await("the stream", 20, () -> !results.isEmpty());

        assertThat(results.getFirst().hits()).hasSameSizeAs(names);
    }

    @Test
    void aLimitCutsThroughOneKeyByName() {
        List<Name> names = sharingTheStoredHash(300);
        put(names, 0);

        List<Name> sorted = names.stream()
                .sorted((a, b) -> (a.layer() + a.id()).compareTo(b.layer() + b.id()))
                .toList();
        for (int limit : new int[] {1, 70, 200}) {
            assertThat(found(stage.client, nearest(limit))).isEqualTo(sorted.subList(0, limit));
        }
    }

    @Test
    void aHomeListsOneKeyInPages() {
        List<Name> names = sharingTheStoredHash(5000);
        put(names, 0);
        AtomicInteger longest = new AtomicInteger();
        stage.cluster.network.tap((from, to, message) -> longest.accumulateAndGet(
                message.getLocateReply().getPlacesCount()
                        + message.getLocateReply().getArrivingCount(),
                Math::max));

        assertThat(found(stage.client, Question.export(List.of())))
                .hasSameSizeAs(names)
                .doesNotHaveDuplicates();
        assertThat(longest.get()).isLessThan(names.size());
    }

    private static Question nearest(int limit) {
        return new Question(Kind.SEARCH, NEAR, List.of(), null, limit, true, true);
    }

    private static List<Name> found(SimClient client, Question question) {
        SimClient.Result result = client.readNow(question);
        assertThat(result.error()).isNull();
        return result.hits().stream().map(Hit::item).map(Name::of).toList();
    }

    private void put(List<Name> names, int valueBytes) {
        for (List<Name> some : Lists.partition(names, 20)) {
            List<Boolean> saved = new ArrayList<>();
            stage.client.write(
                    Lists.transform(some, name -> new Edit(name, PLACE, valueBytes, Change.Condition.NONE)),
                    outcomes -> outcomes.forEach(outcome -> saved.add(outcome.saved())));
            stage.cluster.await("the writes", 30, () -> !saved.isEmpty());
            assertThat(saved).containsOnly(true);
        }
    }

    /**
     * FarmHash reduces a name of 32 bytes to two sums. For any first half, one second half gives the same sums, and one
     * in 65,536 of those is ASCII. The names alternate between two layers.
     */
    private static List<Name> sharingTheStoredHash(int count) {
        long k1 = 0xb492b66fbe98f273L;
        long k2 = 0x9ae16a3b2f90404fL;
        long ascii = 0x7F7F7F7F7F7F7F7FL;
        long overMultiplier = inverse(k2 + 64);
        long overK2 = inverse(k2);
        SplittableRandom random = new SplittableRandom(1);
        List<Name> names = new ArrayList<>();
        while (names.size() < count) {
            char layer = (char) ('a' + names.size() % 2);
            long first = (random.nextLong() & ascii) << 16 | layer << 8 | 1;
            long second = random.nextLong() & ascii;
            long c = -first * k1 - rotateRight(second + k2, 18);
            long third = (-rotateRight(first * k1 + second, 43) - rotateRight(c, 30)) * overK2;
            long fourth = c * overMultiplier;
            if (((third | fourth) & ~ascii) == 0) {
                ByteBuffer bytes = ByteBuffer.allocate(32).order(ByteOrder.LITTLE_ENDIAN);
                bytes.putLong(first).putLong(second).putLong(third).putLong(fourth);
                names.add(new Name(String.valueOf(layer), new String(bytes.array(), 2, 30, US_ASCII)));
            }
        }
        assertThat(names.stream().map(name -> Stage.key(name, PLACE)).distinct().map(Key::hash))
                .hasSize(1);
        return names;
    }

    private static long inverse(long odd) {
        long inverse = odd;
        for (int step = 0; step < 5; step++) {
            inverse *= 2 - odd * inverse;
        }
        return inverse;
    }
}

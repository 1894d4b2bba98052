package dev.meander.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.bench.traffic.Generated;
import dev.meander.bench.traffic.Mix;
import dev.meander.bench.traffic.Operation.Change;
import dev.meander.bench.traffic.Operation.Query;
import dev.meander.bench.traffic.Pace;
import dev.meander.bench.traffic.Stadium;
import dev.meander.bench.traffic.State;
import dev.meander.bench.world.Layers;
import dev.meander.bench.world.Shard;
import dev.meander.bench.world.World;
import dev.meander.client.Item;
import dev.meander.client.Write;
import dev.meander.geo.Position;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Every query here runs from time 100 to 200, and is judged by shard 0 of 2. */
class SightingTest {
    private final World world = new World(1, 20_000);
    private final Generated workload =
            new Generated(world, new Mix(), new Stadium(), Pace.steady(1, 0, 1), new Shard(0, 2), true);
    private final Position centre = world.centres().getFirst();
    private final WriteLog log = new WriteLog();
    private final List<Item> answer = new ArrayList<>(LongStream.range(0, world.items())
            .mapToObj(world::item)
            .filter(item -> item.layer().equals(Layers.BIKES) && meters(item) <= 100)
            .sorted(Comparator.comparingDouble(this::meters))
            .toList());
    private final Item own =
            answer.stream().filter(item -> number(item) >= 0).findFirst().orElseThrow();
    private final int place = answer.indexOf(own);

    @Test
    void theRightAnswerPasses() {
        assertThat(answer).hasSizeGreaterThan(30);
        assertThat(verdict(0, answer)).isEqualTo("right");
        assertThat(verdict(20, answer.subList(0, 20))).isEqualTo("right");
        assertThat(verdict(5000, answer)).isEqualTo("right");
    }

    @Test
    void aMissingItemIsCaught() {
        answer.remove(own);
        assertThat(verdict(0, answer)).contains(own.id() + " is missing");
        assertThat(verdict(20, answer.subList(0, 20))).contains(own.id() + " is missing");
        assertThat(verdict(20, List.of())).contains("is missing");
    }

    @Test
    void anotherShardsBikeMayBeAnywhere() {
        answer.removeIf(item -> number(item) < 0);
        assertThat(verdict(0, answer)).isEqualTo("right");
    }

    @Test
    void theShapeOfAnAnswerIsChecked() {
        assertThat(verdict(0, List.of(own, own))).contains("twice");
        assertThat(verdict(0, List.of(moved(101)))).contains("outside");
        assertThat(verdict(20, answer.subList(0, 21))).contains("past the limit");
        Collections.swap(answer, 3, 4);
        assertThat(verdict(20, answer.subList(0, 20))).contains("out of order");
    }

    @Test
    void anAlteredValueIsCaught() {
        answer.set(place, new Item(own.layer(), own.id(), own.lat(), own.lon(), new byte[60], 0));
        assertThat(verdict(0, answer)).contains("stale or altered");
    }

    @Test
    void aSavedMoveRulesOutTheOldPlace() {
        write(moved(50), 10).saved(20);
        assertThat(verdict(0, answer)).contains("stale");
        answer.set(place, moved(50));
        assertThat(verdict(0, answer)).isEqualTo("right");
    }

    @Test
    void anOverlappingMoveWithinTheCircleAllowsEitherPlaceButNotNeither() {
        write(moved(50), 90).saved(110);
        assertThat(verdict(0, answer)).isEqualTo("right");
        answer.set(place, moved(50));
        assertThat(verdict(0, answer)).isEqualTo("right");
        answer.remove(place);
        assertThat(verdict(0, answer)).contains("is missing");
    }

    @Test
    void aWriteInDoubtMayHappenAtAnyLaterTime() {
        write(moved(500), 10);
        write(own, 20).saved(30);
        assertThat(verdict(0, answer)).isEqualTo("right");
        answer.remove(place);
        assertThat(verdict(0, answer)).isEqualTo("right");
    }

    @Test
    void aRefusedOrLaterWriteMustNotShow() {
        write(moved(50), 10).refused();
        write(moved(50), 201).saved(210);
        answer.set(place, moved(50));
        assertThat(verdict(0, answer)).contains("stale");
    }

    @Test
    void aSavedInsertMustShowAndASavedDeleteMustNot() {
        long inserted = world.items() + world.layers().itemOfBike(0);
        Item item = new Item(own.layer(), workload.id(inserted), centre.lat(), centre.lon(), own.value(), 0);
        write(item, 10).saved(20);
        assertThat(verdict(0, answer)).contains(item.id() + " is missing");
        answer.add(item);
        log.add(new Change(0, inserted, Write.delete(item.layer(), item.id()), null), 30)
                .saved(40);
        assertThat(verdict(0, answer)).contains(item.id() + " came stale");
    }

    private String verdict(int limit, List<Item> items) {
        return new Sighting(workload, new Query(0, centre, 100, Layers.BIKES, limit, false), 100, 200, items)
                .judge(workload, new History(workload, List.of(log)))
                .orElse("right");
    }

    private WriteLog.Pending write(Item item, long sent) {
        Write write = Write.put(item.layer(), item.id(), item.lat(), item.lon(), item.value());
        return log.add(new Change(0, number(item), write, state(item)), sent);
    }

    private Item moved(double north) {
        Position to = World.offset(centre, north, 0);
        return new Item(own.layer(), own.id(), to.lat(), to.lon(), own.value(), 0);
    }

    private long number(Item item) {
        return workload.number(item.layer(), item.id());
    }

    private double meters(Item item) {
        return state(item).metersFrom(centre);
    }

    private static State state(Item item) {
        return State.of(new Position(item.lat(), item.lon()), item.value());
    }
}

package dev.meander.placement;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Circle;
import dev.meander.geo.Geo;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.placement.ClusterState.RangeState;
import dev.meander.placement.ClusterState.Room;
import dev.meander.placement.ClusterState.ServerState;
import dev.meander.placement.ModelCluster.Range;
import dev.meander.protocol.Wire;
import dev.meander.testkit.KnownIssue;
import dev.meander.wire.Order;
import dev.meander.wire.RangeLoad;
import dev.meander.wire.Server;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlannerTest {
    private static final Policy POLICY = policy(3);
    private static final long ITEMS = 12_000_000;
    private static final int ROUNDS = 300;
    private static final double[][] CITIES = {{48.86, 2.35}, {40.76, -73.99}, {0, 45}, {35.69, 139.69}};
    private static final long[] CELLS = cells();

    private static Policy policy(int minReplicas) {
        return new Policy(100_000, 64 << 20, 4000, 300_000, minReplicas, 50_000, 30_000, 1_800_000, 20_000);
    }

    /** The third city lies on the edge between two cube faces. */
    private static long[] cells() {
        SplittableRandom random = new SplittableRandom(1);
        return LongStream.range(0, 60_000)
                .map(i -> {
                    double[] city = CITIES[(int) (i % CITIES.length)];
                    return Geo.cell(city[0] + random.nextGaussian() * 0.04, city[1] + random.nextGaussian() * 0.04);
                })
                .sorted()
                .toArray();
    }

    /** One letter a server, naming its zone; a dash for none. */
    private static ModelCluster started(Policy policy, String zones) {
        List<String> names = zones.chars()
                .mapToObj(zone -> zone == '-' ? "" : Character.toString(zone))
                .toList();
        ModelCluster cluster = new ModelCluster(policy, CELLS, names.getFirst());
        names.stream().skip(1).forEach(cluster::addServer);
        cluster.settle(ROUNDS);
        return cluster;
    }

    private static ModelCluster grown(String zones) {
        ModelCluster cluster = started(POLICY, zones);
        for (long items = ITEMS / 16; items <= ITEMS; items *= 2) {
            cluster.setItems(items);
            cluster.settle(ROUNDS);
        }
        rest(cluster);
        return cluster;
    }

    private static void rest(ModelCluster cluster) {
        for (int second = 0; second < 25; second++) {
            cluster.round();
        }
        cluster.settle(ROUNDS);
    }

    private static double peakWork(ModelCluster cluster, int servers) {
        return peak(
                sums(
                        cluster,
                        Span.GROUND,
                        range -> Traffic.of(cluster.load(range)).replicaWork()),
                servers);
    }

    private static Map<Long, Double> sums(ModelCluster cluster, Span span, ToDoubleFunction<Range> measure) {
        Map<Long, Double> sums = new HashMap<>();
        cluster.ranges(span)
                .forEach(range ->
                        range.nodes().forEach(node -> sums.merge(node, measure.applyAsDouble(range), Double::sum)));
        return sums;
    }

    private static Map<Long, Double> items(ModelCluster cluster) {
        return sums(cluster, Span.GROUND, range -> (double) cluster.load(range).getItems());
    }

    private static double peak(Map<Long, Double> sums, int servers) {
        return Collections.max(sums.values())
                * servers
                / sums.values().stream().mapToDouble(sum -> sum).sum();
    }

    private static Set<Long> holders(ModelCluster cluster) {
        return sums(cluster, Span.ALL, range -> 1).keySet();
    }

    private static long zonesOf(String zones, Range range) {
        return range.nodes().stream()
                .map(node -> zones.charAt(node.intValue() - 1))
                .distinct()
                .count();
    }

    private static void silence(ModelCluster cluster, long millis, long... nodes) {
        for (long node : nodes) {
            cluster.changeServer(node, state -> new ServerState(state.server(), millis == 0, millis));
        }
    }

    private static void list(ModelCluster cluster, long node, Server.State listed) {
        cluster.changeServer(
                node,
                state -> new ServerState(
                        state.server().toBuilder().setState(listed).build(), listed != Server.State.GONE, 0));
    }

    @ParameterizedTest
    @ValueSource(strings = {"abc", "aaabbbccc", "abcabcabcabc", "aaaaabbc", "abcd", "abcdabcd", "aabb", "aaaaab"})
    void everyRangeGetsThreeServersInAsManyZonesAsThereAre(String zones) {
        ModelCluster cluster = grown(zones);
        long wanted = Math.min(3, zones.chars().distinct().count());
        assertThat(cluster.ranges(Span.ALL)).allSatisfy(range -> {
            assertThat(range.nodes()).hasSize(3).doesNotHaveDuplicates();
            assertThat(zonesOf(zones, range)).isEqualTo(wanted);
        });
        assertThat(items(cluster)).hasSize(zones.length());
    }

    @ParameterizedTest
    @ValueSource(strings = {"abcabcabcabc", "-------", "aaaaaa", "abcdabcd", "aaabbb"})
    void itemsAndHomeLeadersAreSpreadEvenly(String zones) {
        ModelCluster cluster = grown(zones);
        assertThat(peak(items(cluster), zones.length())).isLessThan(1.2);
        Map<Long, Double> led = new HashMap<>();
        cluster.ranges(Span.HOMES).forEach(home -> led.merge(home.leader(), Splits.width(home.span()), Double::sum));
        assertThat(peak(led, zones.length())).isLessThan(1.4);
    }

    @ParameterizedTest
    @ValueSource(strings = {"-", "--", "ab"})
    void oneOrTwoServersHoldEverything(String zones) {
        ModelCluster cluster = started(policy(1), zones);
        cluster.setItems(ITEMS);
        cluster.settle(ROUNDS);
        assertThat(cluster.ranges(Span.ALL)).allMatch(range -> range.nodes().size() == zones.length());
    }

    @Test
    void aSearchOfAKilometreNearlyAlwaysFindsOneServerWithAllOfIt() {
        ModelCluster cluster = grown("abc".repeat(10));
        SplittableRandom random = new SplittableRandom(2);
        int alone = 0;
        for (int i = 0; i < 1000; i++) {
            double[] city = CITIES[i % CITIES.length];
            Circle circle =
                    new Circle(city[0] + random.nextGaussian() * 0.04, city[1] + random.nextGaussian() * 0.04, 1000);
            Set<Long> common = new HashSet<>(holders(cluster));
            cluster.ranges(Span.GROUND).stream()
                    .filter(range -> circle.meets(range.span()))
                    .forEach(range -> common.retainAll(range.nodes()));
            alone += common.isEmpty() ? 0 : 1;
        }
        assertThat(alone).isGreaterThan(900);
    }

    @Test
    void aSilentServerIsReplacedOnlyAfterTheWaitAndWithinItsZone() {
        String zones = "abcabcabc";
        ModelCluster cluster = grown(zones);
        long copied = cluster.itemsCopied();
        silence(cluster, 10_000, 1);
        rest(cluster);
        assertThat(cluster.itemsCopied()).isEqualTo(copied);

        silence(cluster, 31_000, 1);
        List<Plan.Addressed> first = cluster.round().orders();
        assertThat(holders(cluster)).as("copying is rationed").contains(1L);
        assertThat(first).anyMatch(order -> order.order().getMove().getRemove() == 1);
        cluster.settle(ROUNDS);
        assertThat(holders(cluster)).doesNotContain(1L);
        assertThat(cluster.ranges(Span.ALL)).allMatch(range -> zonesOf(zones, range) == 3);
    }

    @Test
    void aZoneThatIsOutIsWaitedForAndGetsItsCopyBack() {
        String zones = "abcabcabc";
        ModelCluster cluster = grown(zones);
        long copied = cluster.itemsCopied();
        silence(cluster, 600_000, 1, 4, 7);
        rest(cluster);
        assertThat(cluster.itemsCopied()).isEqualTo(copied);

        silence(cluster, 2_000_000, 1, 4, 7);
        cluster.settle(ROUNDS);
        assertThat(holders(cluster)).doesNotContain(1L, 4L, 7L);

        silence(cluster, 0, 1, 4, 7);
        cluster.settle(ROUNDS);
        assertThat(cluster.ranges(Span.ALL)).allMatch(range -> zonesOf(zones, range) == 3);
    }

    @Test
    void aZoneThatReturnsOneServerAtATimeIsNotRebuiltOnTheFirst() {
        ModelCluster cluster = grown("abcabcabcabc");
        long copied = cluster.itemsCopied();
        int ranges = cluster.ranges(Span.ALL).size();
        List<Long> absent = new ArrayList<>(List.of(1L, 4L, 7L, 10L));
        for (long millis = 600_000; !absent.isEmpty(); millis += 25_000) {
            for (long node : absent) {
                silence(cluster, millis, node);
            }
            rest(cluster);
            silence(cluster, 0, absent.removeFirst());
        }
        rest(cluster);
        assertThat(cluster.itemsCopied()).isEqualTo(copied);
        assertThat(cluster.ranges(Span.ALL)).hasSize(ranges);
    }

    @Test
    void aServerThatDoesNotReturnWithItsZoneIsReplacedAfterTheUsualWait() {
        ModelCluster cluster = grown("abcabcabc");
        long copied = cluster.itemsCopied();
        silence(cluster, 600_000, 1, 4, 7);
        rest(cluster);
        silence(cluster, 0, 1, 4);
        rest(cluster);
        silence(cluster, 629_000, 7);
        rest(cluster);
        assertThat(cluster.itemsCopied()).isEqualTo(copied);

        silence(cluster, 631_000, 7);
        cluster.settle(ROUNDS);
        assertThat(holders(cluster)).doesNotContain(7L);
    }

    @Test
    void aDiskThatIsGoneIsReplacedAtOnceByItsSuccessor() {
        ModelCluster cluster = grown("abc");
        list(cluster, 2, Server.State.GONE);
        cluster.addServer("b");
        cluster.settle(ROUNDS);
        assertThat(cluster.ranges(Span.ALL))
                .allSatisfy(range -> assertThat(range.nodes()).containsExactlyInAnyOrder(1L, 3L, 4L));
    }

    @Test
    void aDrainEmptiesTheServerAndMovesLittleElse() {
        ModelCluster cluster = grown("abc".repeat(4));
        double held = items(cluster).get(5L);
        long copied = cluster.itemsCopied();
        list(cluster, 5, Server.State.DRAINING);
        cluster.settle(ROUNDS);
        assertThat(holders(cluster)).doesNotContain(5L);
        assertThat((double) (cluster.itemsCopied() - copied)).isLessThan(1.7 * held);
    }

    @ParameterizedTest
    @EnumSource(names = {"TIGHT", "FULL", "LONG_FULL"})
    void aServerWithoutRoomToSpareIsGivenNothing(Room room) {
        ModelCluster cluster = grown("abcabc");
        long added = cluster.addServer("a");
        cluster.changeServer(added, state -> state.with(room));
        cluster.settle(ROUNDS);
        assertThat(holders(cluster)).doesNotContain(added);
    }

    @Test
    void aZoneIsWaitedForThoughOneOfItsServersSurvives() {
        ModelCluster cluster = grown("abc".repeat(4));
        long copied = cluster.itemsCopied();
        silence(cluster, 600_000, 1, 4, 7);
        rest(cluster);
        assertThat(cluster.itemsCopied()).isEqualTo(copied);
    }

    @Test
    void serversThatDiedLongAgoDoNotDelayARepair() {
        ModelCluster cluster = grown("abc".repeat(4));
        silence(cluster, 2_000_000, 1, 4);
        cluster.settle(ROUNDS);
        silence(cluster, 31_000, 7);
        cluster.settle(ROUNDS);
        assertThat(holders(cluster)).doesNotContain(1L, 4L, 7L);
    }

    @Test
    void whatAZonesSurvivorHasNoRoomForGoesToTheOtherZones() {
        ModelCluster cluster = grown("abc".repeat(4));
        double held = items(cluster).get(10L);
        cluster.changeServer(10, state -> state.with(Room.TIGHT));
        silence(cluster, 2_000_000, 1, 4, 7);
        cluster.settle(ROUNDS);
        assertThat(holders(cluster)).doesNotContain(1L, 4L, 7L);
        assertThat(items(cluster).get(10L)).isLessThanOrEqualTo(held);
    }

    @Test
    void aServerThatStaysFullIsEmptiedWithinItsZone() {
        String zones = "abcabcabc";
        ModelCluster cluster = grown(zones);
        long copied = cluster.itemsCopied();
        cluster.changeServer(1, state -> state.with(Room.FULL));
        rest(cluster);
        assertThat(cluster.itemsCopied()).isEqualTo(copied);

        cluster.changeServer(1, state -> state.with(Room.LONG_FULL));
        cluster.settle(ROUNDS);
        assertThat(holders(cluster)).doesNotContain(1L);
        assertThat(cluster.ranges(Span.ALL)).allMatch(range -> zonesOf(zones, range) == 3);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void fullServersKeepTheReplicasThatNoOtherCanTake(int full) {
        ModelCluster cluster = started(policy(1), "abc");
        cluster.setItems(ITEMS);
        cluster.settle(ROUNDS);
        for (long node = 1; node <= full; node++) {
            cluster.changeServer(node, state -> state.with(Room.LONG_FULL));
        }
        rest(cluster);
        assertThat(cluster.ranges(Span.ALL)).allMatch(range -> range.nodes().size() == 3);
    }

    @Test
    void tenPercentMoreServersMoveUnderEighteenPercent() {
        ModelCluster cluster = grown("abc".repeat(10));
        long copied = cluster.itemsCopied();
        List.of("a", "b", "c").forEach(cluster::addServer);
        cluster.settle(ROUNDS);
        assertThat(items(cluster)).hasSize(33);
        assertThat(peak(items(cluster), 33)).isLessThan(1.2);
        assertThat((cluster.itemsCopied() - copied) / (3.0 * ITEMS)).isLessThan(0.18);
    }

    @Test
    void anImportThatWasLaidOutHardlyMoves() {
        ModelCluster cluster = started(POLICY, "abc".repeat(4));
        cluster.setForecast(new Forecast(CELLS, ITEMS, 0, POLICY));
        cluster.settle(ROUNDS);
        int ranges = cluster.ranges(Span.ALL).size();
        rest(cluster);
        cluster.setItems(ITEMS);
        cluster.settle(ROUNDS);
        assertThat(cluster.ranges(Span.ALL)).hasSize(ranges);
        assertThat(peak(items(cluster), 12)).isLessThan(1.2);
        assertThat(cluster.itemsCopied()).isLessThan(ITEMS / 50);
    }

    @Test
    void aLargeLayoutCrowdsNoServerAndDoesNotWaitForASilentOne() {
        ModelCluster cluster = started(POLICY, "abc".repeat(70));
        // A range with a silent voter waits for its repair, so this one is only among those that the layout would use.
        long silent = LongStream.iterate(100, node -> node + 1)
                .filter(node -> cluster.ranges(Span.GROUND).stream()
                        .noneMatch(range -> range.nodes().contains(node)))
                .findFirst()
                .orElseThrow();
        silence(cluster, 5000, silent);
        long items = 10 * ITEMS;
        cluster.setForecast(new Forecast(CELLS, items, 0, POLICY));
        double most = 0;
        for (int round = 0; round < 40; round++) {
            cluster.round();
            most = Math.max(
                    most, Collections.max(sums(cluster, Span.GROUND, range -> 1).values()));
        }
        int ranges = cluster.ranges(Span.GROUND).size();
        assertThat(ranges).isGreaterThan((int) (items / POLICY.maxItems()));
        assertThat(most).isLessThan(2.0 * Policy.COPIES * ranges / 210);

        silence(cluster, 0, silent);
        cluster.settle(ROUNDS);
        cluster.setItems(items);
        assertThat(peak(items(cluster), 210)).isLessThan(1.2);
    }

    @Test
    void aLargeLayoutIsReadyOnceCutAndBalancedThoughAFewRangesHaveNoLeader() {
        ModelCluster cluster = started(POLICY, "abc".repeat(70));
        long items = 10 * ITEMS;
        cluster.setForecast(new Forecast(CELLS, items, 0, POLICY));
        for (int round = 0; !cluster.round().nearlySettled(); round++) {
            assertThat(round).isLessThan(ROUNDS);
        }
        int ranges = cluster.ranges(Span.ALL).size();
        List<Long> holders = cluster.ranges(Span.HOMES).getFirst().nodes();
        silence(cluster, 5000, holders.get(0), holders.get(1));

        Plan plan = cluster.round();
        assertThat(plan.nearlySettled()).isTrue();
        assertThat(plan.settled()).isFalse();

        cluster.setItems(items);
        assertThat(peak(items(cluster), 210)).isLessThan(1.25);
        cluster.round();
        assertThat(cluster.ranges(Span.ALL)).hasSize(ranges);
    }

    @Test
    void theControlRangeOfALargeClusterKeepsFiveServersToItself() {
        ModelCluster cluster = grown("abc".repeat(44));
        Range control = cluster.ranges(Span.CONTROL).getFirst();
        for (int failures = 0; failures < 2; failures++) {
            assertThat(control.nodes())
                    .hasSize(5)
                    .allMatch(node -> sums(cluster, Span.ALL, range -> 1).get(node) == 1);
            assertThat(zonesOf("abc".repeat(44), control)).isEqualTo(3);
            assertThat(control.nodes().stream()
                            .collect(groupingBy(node -> node % 3, counting()))
                            .values())
                    .containsExactlyInAnyOrder(2L, 2L, 1L);
            long dead = control.leader();
            silence(cluster, 31_000, dead);
            cluster.settle(ROUNDS);
            assertThat(holders(cluster)).doesNotContain(dead);
        }
    }

    @Test
    void losingOneServerOfManyDoesNotSplitEveryHome() {
        ModelCluster cluster = started(POLICY, "abc".repeat(20));
        int homes = cluster.ranges(Span.HOMES).size();
        silence(cluster, 31_000, 10);
        cluster.settle(ROUNDS);
        assertThat(cluster.ranges(Span.HOMES)).hasSize(homes);
    }

    @Test
    void aPileInTheSampleGetsARangeThatEndsAfterIt() {
        long[] sample = Arrays.copyOf(CELLS, 2 * CELLS.length);
        Arrays.fill(sample, CELLS.length, sample.length, CELLS[100]);
        long[] cuts = new Forecast(sample, ITEMS, 0, POLICY).cutsInside(Span.GROUND, Integer.MAX_VALUE);
        assertThat(cuts).isSorted().doesNotHaveDuplicates().contains(CELLS[100] + 1);
    }

    @Test
    void aSurgeSpreadsOverAFewServersAndLeavesNoLitter() {
        ModelCluster cluster = grown("abc".repeat(8));
        long[] crowd = Arrays.copyOfRange(CELLS, 7000, 7100);
        cluster.setTraffic(span -> traffic(span, crowd, 0));
        rest(cluster);
        int ranges = cluster.ranges(Span.GROUND).size();
        long copied = cluster.itemsCopied();

        cluster.setTraffic(span -> traffic(span, crowd, 0.3));
        rest(cluster);
        assertThat(peakWork(cluster, 24)).isLessThan(1.8);
        Span stadium = new Span(new Key(crowd[0], 0), new Key(crowd[crowd.length - 1], 0));
        assertThat(sums(cluster, stadium, range -> 1).size()).isBetween(6, 15);
        assertThat(cluster.itemsCopied() - copied).as("cold ground stays").isLessThan(ITEMS / 4);

        cluster.setTraffic(span -> traffic(span, crowd, 0));
        rest(cluster);
        assertThat(cluster.ranges(Span.GROUND).size()).isLessThanOrEqualTo(ranges + 1);
    }

    /** Each stadium has a hundred cells from its index on, and so many writes a second. One server is full with 50,000. */
    private static void fill(ModelCluster cluster, double writes, int... stadiums) {
        long[] seats = Arrays.stream(stadiums)
                .boxed()
                .flatMapToLong(first -> Arrays.stream(CELLS, first, first + 100))
                .toArray();
        cluster.setTraffic(span -> RangeLoad.newBuilder()
                .setWrites((float) (writes * Forecast.count(seats, span) / 100))
                .build());
        rest(cluster);
    }

    private static Set<Long> hosts(ModelCluster cluster) {
        return groups(cluster).stream().flatMap(Set::stream).collect(toSet());
    }

    private static Set<Set<Long>> groups(ModelCluster cluster) {
        return cluster.ranges(Span.GROUND).stream()
                .filter(range -> POLICY.heat(cluster.load(range)) > Policy.WARM)
                .map(range -> Set.copyOf(range.nodes()))
                .collect(toSet());
    }

    private static void measure(ModelCluster cluster, Set<Long> nodes, DoubleSupplier busy) {
        nodes.forEach(node -> cluster.changeServer(
                node,
                state -> new ServerState(state.server(), true, Room.SPARE, 0, state.hardware(), busy.getAsDouble())));
    }

    @ParameterizedTest
    @CsvSource({"8, 30000, 3", "8, 50000, 6", "40, 50000, 6", "8, 100000, 12", "2, 100000, 6"})
    void aCrowdTakesTheFewestServersThatHaveRoomForIt(int perZone, double writes, int servers) {
        ModelCluster cluster = grown("abc".repeat(perZone));
        fill(cluster, writes, 7000);

        assertThat(hosts(cluster)).hasSize(servers);
        assertThat(groups(cluster))
                .as("groups of three, of each of which a search needs one server")
                .hasSize(servers / 3);
    }

    /** For half a minute, all traffic is new. */
    private static void rise(ModelCluster cluster) {
        cluster.setReports(range -> with(range, Traffic.NONE, null));
        IntStream.range(0, 30).forEach(_ -> cluster.round());
        cluster.setReports(range -> range);
        rest(cluster);
    }

    private static RangeState with(RangeState range, Traffic usual, @Nullable Order pending) {
        return new RangeState(
                range.range(),
                range.leader(),
                range.load(),
                range.lasting(),
                usual,
                0,
                pending,
                range.divisible(),
                range.ageMillis(),
                range.coldMillis(),
                range.movedMillis());
    }

    @Test
    void aCrowdIsHalvedThoughOneOfItsPiecesNeverHandsOverItsLead() {
        ModelCluster cluster = grown("abc".repeat(8));
        fill(cluster, 30_000, 7000);
        Key seat = new Key(CELLS[7050], 0);
        cluster.setReports(range -> Wire.span(range.range()).contains(seat)
                ? with(
                        range,
                        range.usual(),
                        Order.newBuilder().setLead(range.leader()).build())
                : range);
        measure(cluster, hosts(cluster), () -> 1);
        IntStream.range(0, Policy.COPIES).forEach(_ -> cluster.round());

        assertThat(hosts(cluster)).hasSize(6);
    }

    @Test
    void aRisingCrowdIsHalvedWhileItsServersHaveNoRoomForItToDouble() {
        ModelCluster cluster = grown("abc".repeat(8));
        fill(cluster, 30_000, 7000);
        rise(cluster);

        assertThat(hosts(cluster)).hasSize(6);
    }

    @ParameterizedTest
    @CsvSource({"2, 0.5, 7500, 6", "4, 0.5, 14000, 3", "4, 0.95, 7500, 3", "4, 1, 7500, 3", "2, 1, 4000, 3"})
    void aCrowdCostsASmallMachineMoreButASmallCrowdFillsNone(int cores, double busy, double writes, int servers) {
        ModelCluster cluster = grown("abc".repeat(8));
        holders(cluster).forEach(node -> cluster.install(node, node.intValue(), cores));
        fill(cluster, writes, 7000);
        measure(cluster, hosts(cluster), () -> busy);
        rise(cluster);

        assertThat(hosts(cluster)).hasSize(servers);
    }

    /** A search asks one server of each group, and a witness. The ground sees 60,000 steps for 32,000 moves in a crowd. */
    @Test
    void aSearchOfAllOfACrowdOnSmallMachinesAsksFewServers() {
        ModelCluster cluster = grown("abc".repeat(8));
        holders(cluster).forEach(node -> cluster.install(node, node.intValue(), 2));
        fill(cluster, 60_000, 7000);
        rise(cluster);
        KnownIssue.shows(
                "servers asked",
                () -> assertThat(2 * groups(cluster).size()).as("servers asked").isLessThanOrEqualTo(4));
    }

    @Test
    void aCrowdThatHasLevelledOffStaysThoughOneOfItsServersIsFullForASecond() {
        ModelCluster cluster = grown("abc".repeat(8));
        fill(cluster, 30_000, 7000);
        long copied = cluster.itemsCopied();
        IntStream.range(0, 20).forEach(_ -> cluster.round());
        assertThat(cluster.itemsCopied()).isEqualTo(copied);

        Set<Long> full = Set.of(Collections.min(hosts(cluster)));
        measure(cluster, full, () -> 1);
        cluster.round();
        measure(cluster, full, () -> 0);
        rest(cluster);
        KnownIssue.shows(
                "items copied",
                () -> assertThat(cluster.itemsCopied() - copied)
                        .as("items copied")
                        .isZero());
    }

    @Test
    void aCrowdGoesToOtherServersOnceThoseThatItWasMeantForAreUnfit() {
        ModelCluster cluster = grown("abc".repeat(8));
        fill(cluster, 30_000, 7000);
        Set<Long> first = hosts(cluster);
        Set<Long> fit = holders(cluster).stream()
                .filter(node -> !first.contains(node))
                .collect(groupingBy(node -> node % 3))
                .values()
                .stream()
                .map(List::getFirst)
                .collect(toSet());
        measure(cluster, fit, () -> 0.3);
        measure(cluster, first, () -> 1);
        cluster.round();
        Set<Long> begun = hosts(cluster);
        assertThat(begun).hasSizeBetween(4, 5).doesNotContainAnyElementsOf(fit);

        Set<Long> unfit = holders(cluster).stream()
                .filter(node -> !begun.contains(node) && !fit.contains(node))
                .collect(toSet());
        measure(cluster, unfit, () -> ServerState.UNFIT);
        IntStream.range(0, 8).forEach(_ -> cluster.round());

        assertThat(hosts(cluster)).doesNotContainAnyElementsOf(unfit).containsAnyElementsOf(fit);
    }

    @Test
    void allThreeReplicasOfAHalfMoveThoughOneZoneIsBusierThanTheCrowdsServers() {
        ModelCluster cluster = grown("abc".repeat(8));
        measure(cluster, holders(cluster).stream().filter(node -> node % 3 == 0).collect(toSet()), () -> 0.7);
        fill(cluster, 30_000, 7000);
        cluster.setReports(range -> with(range, Traffic.NONE, null));
        IntStream.range(0, Policy.COPIES).forEach(_ -> cluster.round());

        assertThat(hosts(cluster)).hasSize(6);
    }

    @Test
    void aCrowdWhoseSearchesNeedAllOfItIsNotSpread() {
        ModelCluster cluster = grown("abc".repeat(8));
        fill(cluster, 10_000, 7000);
        long[] seats = Arrays.copyOfRange(CELLS, 7000, 7100);
        cluster.setTraffic(span -> RangeLoad.newBuilder()
                .setWrites(100f * Forecast.count(seats, span))
                .setReadMicros(10_000f * Forecast.count(seats, span))
                .setRepeatedMicros(9000f * Forecast.count(seats, span))
                .build());
        measure(cluster, hosts(cluster), () -> 1);
        rest(cluster);

        assertThat(hosts(cluster)).hasSize(3);
    }

    @Test
    void threeCrowdsShareNoServer() {
        ModelCluster cluster = grown("abc".repeat(8));
        fill(cluster, 50_000, 7000, 22_000, 52_000);

        assertThat(hosts(cluster)).hasSize(18);
    }

    @Test
    void aSmallCrowdLeavesServersThatItSaturatesUnlessAllAreSaturated() {
        ModelCluster cluster = grown("abc".repeat(8));
        measure(cluster, holders(cluster), () -> 1);
        fill(cluster, 3500, 7000);
        assertThat(hosts(cluster)).hasSize(3);

        measure(cluster, holders(cluster), () -> 0.5);
        measure(cluster, hosts(cluster), () -> 1);
        for (int round = 0; hosts(cluster).size() < 6; round++) {
            assertThat(round).isLessThan(8);
            cluster.round();
        }
        // Their measurements take a moment to show it.
        cluster.round();
        cluster.round();
        measure(cluster, hosts(cluster), () -> 0.8);
        rest(cluster);
        assertThat(hosts(cluster)).hasSize(6);
    }

    @ParameterizedTest
    @ValueSource(strings = {"abcabc", "-----", "abcabcabcabcabcabc"})
    void aSteadyCrowdComesToRestWhateverTheServersMeasure(String zones) {
        ModelCluster cluster = grown(zones);
        fill(cluster, 50_000, 7000);
        SplittableRandom noise = new SplittableRandom(4);
        long copied = 0;
        for (int second = 0; second < 600; second++) {
            copied = second <= 400 ? cluster.itemsCopied() : copied;
            measure(cluster, holders(cluster), () -> noise.nextInt(3) / 2.0);
            cluster.round();
        }

        assertThat(cluster.itemsCopied()).isEqualTo(copied);
    }

    private static RangeLoad traffic(Span span, long[] crowd, double surge) {
        double share = (1 - surge) * Forecast.count(CELLS, span) / CELLS.length
                + surge * Forecast.count(crowd, span) / crowd.length;
        return span.overlaps(Span.GROUND)
                ? RangeLoad.newBuilder()
                        .setWrites((float) (share * 30_000))
                        .setReadMicros((float) (share * 5e6))
                        .build()
                : RangeLoad.getDefaultInstance();
    }

    /** A digit for each server: its machine, and that machine's cores. */
    private static ModelCluster grownOn(String zones, String machines, String cores) {
        ModelCluster cluster = grown(zones);
        install(cluster, machines, cores);
        rest(cluster);
        return cluster;
    }

    private static void install(ModelCluster cluster, String machines, String cores) {
        for (int i = 0; i < machines.length(); i++) {
            cluster.install(i + 1, machines.charAt(i), cores.charAt(i) - '0');
        }
    }

    @ParameterizedTest
    @CsvSource({
        "------, 112233, 3, 3",
        "aaaaaaa, 1111223, 1, 3",
        "aabbcc, 112233, 3, 3",
        "abbc, 1123, 3, 3",
        "aaaaaa, 111222, 1, 2",
        "abcabc, 111111, 3, 1",
        "abccc, 11234, 3, 2"
    })
    void replicasGoToAsManyMachinesAsTheZonesAllow(String zones, String machines, long inZones, long onMachines) {
        ModelCluster cluster = grownOn(zones, machines, "8".repeat(zones.length()));
        assertThat(cluster.ranges(Span.ALL)).allSatisfy(range -> {
            assertThat(range.nodes()).hasSize(3).doesNotHaveDuplicates();
            assertThat(zonesOf(machines, range)).isEqualTo(onMachines);
            assertThat(zonesOf(zones, range)).isEqualTo(zones.startsWith("-") ? 1 : inZones);
        });
        assertThat(cluster.round().orders()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "abcabcabc, 123456789, 222444888, 222444888",
        "---------, 123456789, 222444888, 222444888",
        "abcabcabc, 123123456, 888888888, 444444888",
        "abcabcabc, 111111111, 888888888, 111111111"
    })
    void itemsFollowTheCoresThatEachServerHasOfItsMachine(String zones, String machines, String cores, String parts) {
        Map<Long, Double> items = items(grownOn(zones, machines, cores));
        double allParts = parts.chars().map(part -> part - '0').sum();
        assertThat(items).hasSize(zones.length()).allSatisfy((node, held) -> {
            double fair = 3 * ITEMS * (parts.charAt(node.intValue() - 1) - '0') / allParts;
            assertThat(held / fair).isBetween(0.75, 1.2);
        });
    }

    @Test
    void theLargestOfThreeServersLeadsMost() {
        ModelCluster cluster = grownOn("abc", "123", "228");
        List<Range> ground = cluster.ranges(Span.GROUND);
        double led = ground.stream().filter(range -> range.leader() == 3).count();
        // Its share is two thirds. The others stop handing over at 40% above their sixths.
        assertThat(led / ground.size()).isBetween(0.5, 0.8);
    }

    @Test
    void anImportIsLaidOutByCoresAndOnSeparateMachines() {
        String machines = "1122334567";
        ModelCluster cluster = started(POLICY, "-".repeat(10));
        install(cluster, machines, "4444448888");
        cluster.setForecast(new Forecast(CELLS, ITEMS, 0, POLICY));
        cluster.settle(ROUNDS);
        cluster.setItems(ITEMS);
        assertThat(cluster.ranges(Span.ALL))
                .allSatisfy(range -> assertThat(zonesOf(machines, range)).isEqualTo(3));
        assertThat(items(cluster))
                .hasSize(10)
                .allSatisfy((node, held) -> assertThat(held / (3.0 * ITEMS * (node <= 6 ? 2 : 8) / 44))
                        .isBetween(0.7, 1.2));
    }

    @ParameterizedTest
    @CsvSource({"2, 2e6, false", "8, 2e6, true", "8, 12e6, false"})
    void searchesOfACrowdFitWhereTheyAreUntilItsServersAreShort(String cores, double readMicros, boolean fits) {
        ModelCluster cluster = grownOn("abcabcabc", "123456789", cores.repeat(9));
        int ranges = cluster.ranges(Span.GROUND).size();
        long[] crowd = Arrays.copyOfRange(CELLS, 7000, 7100);
        cluster.setTraffic(span -> RangeLoad.newBuilder()
                .setReadMicros((float) (readMicros * Forecast.count(crowd, span) / crowd.length))
                .build());
        rest(cluster);
        Span stadium = new Span(new Key(crowd[0], 0), new Key(crowd[crowd.length - 1], 0));
        assertThat(cluster.ranges(Span.GROUND).size() == ranges).as("unsplit").isEqualTo(fits);
        assertThat(sums(cluster, stadium, range -> 1).size() == 3)
                .as("on three servers")
                .isEqualTo(fits);
    }

    @Test
    void noisyButSteadyTrafficMovesNothing() {
        ModelCluster cluster = grown("abc".repeat(4));
        SplittableRandom noise = new SplittableRandom(3);
        List<Plan.Addressed> late = new ArrayList<>();
        for (int second = 0; second < 300; second++) {
            cluster.setTraffic(span -> {
                RangeLoad load = traffic(span, CELLS, 0);
                return load.toBuilder()
                        .setReadMicros((float) (load.getReadMicros() * noise.nextDouble(0.7, 1.3)))
                        .setWrites((float) (load.getWrites() * noise.nextDouble(0.7, 1.3)))
                        .build();
            });
            List<Plan.Addressed> orders = cluster.round().orders();
            late.addAll(second < 100 ? List.of() : orders);
        }
        assertThat(late).isEmpty();
    }

    @Test
    void aRoundChangesNoneOfItsInput() {
        ModelCluster cluster = grown("abc".repeat(4));
        cluster.addServer("a");
        Supplier<Plan> round = cluster.nextRound();
        assertThat(round.get().orders()).isNotEmpty().isEqualTo(round.get().orders());
    }

    /** A restart disturbs a server's peers. */
    @Test
    void aServerHasHardlyMorePeersWhereFiveTimesAsManyShareTheCities() {
        double growth = meanPeers(150) / meanPeers(30);
        KnownIssue.shows(
                "growth of peers",
                () -> assertThat(growth).as("growth of peers").isLessThan(1.2));
    }

    /** After a tenth more have been added. */
    private static double meanPeers(int servers) {
        ModelCluster cluster = started(POLICY, "abc".repeat(servers / 3));
        for (int share = 16; share >= 1; share /= 2) {
            cluster.setItems(servers * 1_000_000L / share);
            cluster.settle(ROUNDS);
        }
        for (int i = 0; i < servers / 10; i++) {
            cluster.addServer(Character.toString('a' + i % 3));
        }
        rest(cluster);
        Map<Long, Set<Long>> sharing = new HashMap<>();
        for (Span span : List.of(Span.GROUND, Span.HOMES)) {
            cluster.ranges(span)
                    .forEach(range -> range.nodes()
                            .forEach(node -> sharing.computeIfAbsent(node, _ -> new HashSet<>())
                                    .addAll(range.nodes())));
        }
        return sharing.values().stream()
                .mapToInt(nodes -> nodes.size() - 1)
                .average()
                .orElseThrow();
    }
}

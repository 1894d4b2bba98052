package dev.meander.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.wire.MapReply;
import dev.meander.wire.MapRequest;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RangeHint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterMapTest {
    private static final int KEYS = 40;

    @Test
    void eachKeyKeepsItsNewestDescriptorWhateverTheOrderAndSoDoesAFollower() {
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            List<RangeHint> hints = new ArrayList<>();
            long[] newest = new long[KEYS];
            for (int generation = 1; generation <= 30; generation++) {
                int start = random.nextInt(KEYS);
                int end = start + 1 + random.nextInt(Math.min(12, KEYS - start));
                hints.add(hint(start, end, generation, 0, 0));
                for (int key = start; key < end; key++) {
                    newest[key] = generation;
                }
            }
            hints.addAll(List.copyOf(hints));
            Collections.shuffle(hints, random);
            ClusterMap map = new ClusterMap(1);
            ClusterMap follower = new ClusterMap(2);
            MapRequest next = MapRequest.getDefaultInstance();
            for (RangeHint hint : hints) {
                map.learn(hint);
                next = random.nextInt(10) == 0 ? follow(map, follower, next) : next;
            }
            follow(map, follower, next);

            assertThat(generations(map)).as("seed %d", seed).isEqualTo(newest);
            assertThat(generations(follower)).as("seed %d", seed).isEqualTo(newest);
        }
    }

    @Test
    void theNewestLeaderAndTheNewestDescriptorAreKeptApart() {
        ClusterMap map = new ClusterMap(1);
        map.learn(hint(0, 10, 2, 7, 3));
        map.learn(hint(0, 10, 1, 8, 4));
        map.learn(hint(0, 10, 3, 7, 3));

        assertThat(map.route(new Key(5, 0)).hint()).isEqualTo(hint(0, 10, 3, 8, 4));
    }

    @Test
    void aLargeMapComesInPagesAndAnUnchangedOneCostsNothing() {
        ClusterMap map = new ClusterMap(1);
        for (int i = 0; i < 5000; i++) {
            map.learn(hint(i, i + 1, 1, 1, 1));
        }
        ClusterMap follower = new ClusterMap(2);

        MapRequest next = follow(map, follower, MapRequest.getDefaultInstance());
        map.learn(hint(7, 8, 1, 1, 1));

        assertThat(follower.routes(Span.ALL)).hasSize(5000);
        assertThat(map.changesSince(next).getRangesList()).isEmpty();
    }

    @Test
    void aLargeMapAndItsCountsMatchAPlainArrayThroughSplitsAndMerges() {
        Random random = new Random(1);
        RangeHint[] newest = new RangeHint[20_000];
        ClusterMap map = new ClusterMap(1);
        ReplicaCounts counts = map.replicaCounts();
        assertThat(map.routesOn(3)).isEmpty();
        for (int generation = 1; generation <= 60_000; generation++) {
            int start = random.nextInt(newest.length);
            int end = Math.min(newest.length, start + 1 + random.nextInt(generation % 5000 == 1 ? 3000 : 3));
            RangeHint.Builder hint = hint(start, end, generation, 1, 1).toBuilder();
            hint.getRangeBuilder()
                    .getMembersBuilder()
                    .addVoters(Ids.replica(1 + random.nextInt(9), 1))
                    .addLearners(Ids.replica(10, 1));
            Arrays.fill(newest, start, end, hint.build());
            map.learn(hint.build());
        }
        ClusterMap follower = new ClusterMap(2);
        follow(map, follower, MapRequest.getDefaultInstance());

        for (ClusterMap each : List.of(map, follower)) {
            assertThat(IntStream.range(0, newest.length)
                            .mapToObj(key -> each.route(new Key(key, 0)))
                            .map(route -> route == null ? null : route.hint())
                            .toArray())
                    .isEqualTo(newest);
        }
        List<ClusterMap.Route> all = map.routes(Span.ALL);
        assertThat(all)
                .hasSizeGreaterThan(5000)
                .isSortedAccordingTo(Comparator.comparing(route -> route.span().start()));
        assertThat(all)
                .filteredOn(route -> Wire.replicaOn(route.range(), 3) != 0)
                .hasSize(counts.on(3))
                .containsExactlyInAnyOrderElementsOf(map.routesOn(3));
        assertThat(counts.on(10)).isEqualTo(all.size());
        assertThat(counts.itemVoters()).hasSize(9).doesNotContain(10L);
    }

    @Test
    void anotherThreadNeverFindsAGapWhileRangesChange() {
        ClusterMap map = new ClusterMap(1);
        map.learn(hint(0, KEYS, 1, 0, 0));
        CompletableFuture<Void> changes = CompletableFuture.runAsync(() -> {
            Random random = new Random(1);
            for (int generation = 2; generation < 100_000; generation++) {
                int start = random.nextInt(KEYS);
                map.learn(hint(start, start + 1 + random.nextInt(KEYS - start), generation, 0, 0));
            }
        });
        do {
            assertThat(generations(map)).doesNotContain(0);
        } while (!changes.isDone());
        changes.join();
    }

    private static MapRequest follow(ClusterMap source, ClusterMap follower, MapRequest request) {
        MapReply reply = source.changesSince(request);
        follower.learn(reply);
        MapRequest next = MapRequest.newBuilder()
                .setFeed(reply.getFeed())
                .setPosition(reply.getPosition())
                .build();
        return reply.getMore() ? follow(source, follower, next) : next;
    }

    private static long[] generations(ClusterMap map) {
        long[] generations = new long[KEYS];
        for (int key = 0; key < KEYS; key++) {
            ClusterMap.Route route = map.route(new Key(key, 0));
            generations[key] = route == null ? 0 : route.range().getGeneration();
        }
        return generations;
    }

    private static RangeHint hint(int start, int end, long generation, long leader, long term) {
        Span span = new Span(new Key(start, 0), new Key(end, 0));
        return RangeHint.newBuilder()
                .setRange(RangeDescriptor.newBuilder()
                        .setId(start + 1)
                        .setSpan(Wire.of(span))
                        .setGeneration(generation))
                .setLeader(leader)
                .setTerm(term)
                .build();
    }
}

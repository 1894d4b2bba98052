package dev.meander.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.Write;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class LoaderTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void theLastRowOfAnIdWinsWhateverIsRefused(int senders) {
        Random random = new Random(1);
        Map<String, Write> stored = new ConcurrentHashMap<>();
        Loader.Sender sender = (writes, _) -> {
            if (random.nextInt(10) == 0) {
                return CompletableFuture.failedFuture(new MeanderException(ErrorCode.OVERLOADED, "busy"));
            }
            List<Outcome> outcomes = writes.stream()
                    .map(write -> {
                        int luck = random.nextInt(100);
                        if (luck > 1) {
                            stored.put(write.id(), write);
                        }
                        return luck > 2
                                ? new Outcome(1, false, null)
                                : failure(luck == 0 ? ErrorCode.OVERLOADED : ErrorCode.OUTCOME_UNKNOWN);
                    })
                    .toList();
            return new CompletableFuture<List<Outcome>>().completeOnTimeout(outcomes, 5, TimeUnit.MILLISECONDS);
        };
        Loader loader = new Loader(Collections.nCopies(senders, sender), 3, Duration.ofMinutes(1));
        Map<String, Write> expected = new HashMap<>();
        for (int line = 1; line <= 100_000; line++) {
            Row row = row(line, "id" + (line - line % 10_000 + random.nextInt(6000)), random.nextDouble(90));
            expected.put(row.id(), row.write());
            loader.accept(row);
        }
        loader.finish();
        assertThat(stored).isEqualTo(expected);
        assertThat(loader.saved()).isEqualTo(100_000);
        assertThat(loader.retried()).isPositive();
    }

    @ParameterizedTest
    @EnumSource(names = {"UNAVAILABLE", "UNAUTHORIZED"})
    void givingUpNamesTheFirstRowNotSaved(ErrorCode code) {
        Loader.Sender sender = (writes, _) -> CompletableFuture.completedFuture(writes.stream()
                .map(write -> write.id().equals("a") ? new Outcome(1, false, null) : failure(code))
                .toList());
        Loader loader = new Loader(List.of(sender, sender), 3, Duration.ofMillis(50));
        loader.accept(row(2, "a"));
        loader.accept(row(3, "c"));
        loader.accept(row(4, "b"));
        assertThatThrownBy(loader::finish)
                .hasMessageContaining("line 3")
                .isInstanceOfSatisfying(
                        MeanderException.class, e -> assertThat(e.code()).isEqualTo(code));
        assertThat(loader.saved()).isEqualTo(1);
    }

    @Test
    void aRowThatOnlyAnUnsavedRowReplacesIsNotSaved() {
        Loader.Sender sender = (writes, _) ->
                CompletableFuture.completedFuture(Collections.nCopies(writes.size(), failure(ErrorCode.UNAVAILABLE)));
        Loader loader = new Loader(List.of(sender), 3, Duration.ofMillis(50));
        IntStream.range(2, 10).forEach(line -> loader.accept(row(line, "id" + line % 2)));
        assertThatThrownBy(loader::finish).hasMessageContaining("line 2:");
        assertThat(loader.saved()).isZero();
    }

    @Test
    void rowsOfBatchesThatAreNotFullCountAsNotSaved() {
        Loader.Sender sender = (writes, _) ->
                CompletableFuture.completedFuture(Collections.nCopies(writes.size(), failure(ErrorCode.UNAUTHORIZED)));
        Loader loader = new Loader(List.of(sender), 3);
        loader.accept(row(1, "first"));
        assertThatThrownBy(() -> IntStream.range(2, 200_000).forEach(line -> loader.accept(row(line, "id" + line))))
                .hasMessageContaining("line 1:");
    }

    @Test
    void aRowInDoubtIsSentAgainAsAnOrdinaryWrite() {
        List<Boolean> asNew = new CopyOnWriteArrayList<>();
        Loader.Sender sender = (_, packed) -> {
            asNew.add(packed);
            return CompletableFuture.completedFuture(
                    List.of(asNew.size() == 1 ? failure(ErrorCode.OUTCOME_UNKNOWN) : new Outcome(1, false, null)));
        };
        Loader loader = new Loader(List.of(sender), 3);
        loader.accept(row(1, "a"));
        loader.finish();

        assertThat(asNew).containsExactly(true, false);
    }

    @Test
    void aLargerClusterIsWaitedForLonger() {
        assertThat(Loader.patienceFor(3)).isBetween(Duration.ofMinutes(1), Duration.ofMinutes(2));
        assertThat(Loader.patienceFor(400)).isGreaterThan(Duration.ofMinutes(10));
    }

    @Test
    void aLargerClusterGetsLargerBatches() {
        assertThat(Collections.max(batchSizes(3, 200_000))).isEqualTo(3000);
        assertThat(Collections.max(batchSizes(31, 200_000))).isEqualTo(3100);
    }

    private static List<Integer> batchSizes(int servers, int rows) {
        List<Integer> sizes = new CopyOnWriteArrayList<>();
        Loader.Sender sender = (writes, _) -> {
            sizes.add(writes.size());
            return CompletableFuture.completedFuture(Collections.nCopies(writes.size(), new Outcome(1, false, null)));
        };
        Loader loader = new Loader(List.of(sender), servers, Duration.ofMinutes(1));
        for (int line = 1; line <= rows; line++) {
            loader.accept(row(line, "id" + line));
        }
        loader.finish();
        return sizes;
    }

    @Test
    void anIdKeepsToOneSender() {
        List<Set<String>> seen = List.of(ConcurrentHashMap.newKeySet(), ConcurrentHashMap.newKeySet());
        Loader loader = new Loader(
                seen.stream()
                        .<Loader.Sender>map(ids -> (writes, _) -> {
                            writes.forEach(write -> ids.add(write.id()));
                            return CompletableFuture.completedFuture(
                                    Collections.nCopies(writes.size(), new Outcome(1, false, null)));
                        })
                        .toList(),
                3,
                Duration.ofMinutes(1));
        for (int line = 1; line <= 30_000; line++) {
            loader.accept(row(line, "id" + line % 999));
        }
        loader.finish();
        assertThat(seen.get(0)).isNotEmpty().doesNotContainAnyElementsOf(seen.get(1));
        assertThat(seen.get(1)).isNotEmpty().hasSize(999 - seen.get(0).size());
    }

    private static Outcome failure(ErrorCode code) {
        return new Outcome(0, false, new MeanderException(code, "no"));
    }

    private static Row row(long line, String id) {
        return row(line, id, 0);
    }

    private static Row row(long line, String id, double lat) {
        byte[] value = {};
        return new Row(line, "l", id, lat, 0, value, Write.put("l", id, lat, 0, value));
    }
}

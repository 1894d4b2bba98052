package dev.meander.transfer.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SiblingsTest {
    private static final int DAY = 24 * 60;

    @Test
    void sharesWithoutANameMustFollowEachOtherClosely() {
        assertThat(mismatch(share(1, null, 0, 600), share(2, null, 0, 5), share(3, null, 610, 900)))
                .isEmpty();
        assertThat(mismatch(share(1, null, DAY, DAY + 5), share(2, null, 0, 5)))
                .get()
                .asString()
                .contains("began at");
    }

    @Test
    void aNameDecidesWhateverTheTimes() {
        assertThat(mismatch(share(1, "monday", 0, 5), share(2, "monday", DAY, DAY + 5)))
                .isEmpty();
        assertThat(mismatch(share(1, "monday", 0, 5), share(2, "tuesday", 0, 5)))
                .isPresent();
        assertThat(mismatch(share(1, "monday", 0, 5), share(2, null, 0, 5))).isPresent();
    }

    @Test
    void aShareThatWasTakenAgainInItsFolderBelongsThere() {
        Manifest second = share("b", 2, null, Map.of(1, "deleted"), 0, 5);
        assertThat(mismatch(share("a", 1, null, Map.of(2, "b"), 6, 9), second)).isEmpty();
        assertThat(mismatch(share("a", 1, null, Map.of(), 6, 9), second)).isPresent();
    }

    private static Optional<String> mismatch(Manifest... shares) {
        return Siblings.mismatch(List.of(shares));
    }

    private static Manifest share(int number, @Nullable String name, int fromMinute, int toMinute) {
        return share("id" + number, number, name, Map.of(1, "id1", 2, "id2", 3, "id3"), fromMinute, toMinute);
    }

    private static Manifest share(
            String id,
            int number,
            @Nullable String name,
            @Nullable Map<Integer, String> beside,
            int fromMinute,
            int toMinute) {
        return new Manifest(
                1,
                id,
                new Share(number, 3),
                name,
                beside,
                List.of("server"),
                Instant.ofEpochSecond(60L * fromMinute),
                Instant.ofEpochSecond(60L * toMinute),
                0,
                List.of(),
                null);
    }
}

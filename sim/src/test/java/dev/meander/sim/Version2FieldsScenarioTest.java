package dev.meander.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.ErrorCode;
import dev.meander.client.Outcome;
import dev.meander.client.Write;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Until the upgrade, nothing is logged that a server of 0.4.0 would misread. */
class Version2FieldsScenarioTest {
    private static final Write PUT = Write.put("bikes", "a", 1, 2, new byte[0]);
    private static final Write PATCH = Write.patch("bikes", "a").at(3, 4);

    private final Stage stage = Stage.atVersion(2, 1, 3, Map.of());

    @Test
    void aLongIsRefused() {
        assertThat(write(PUT.fields(Map.of("user", 9007199254740993L))).error())
                .hasMessageContaining("meander upgrade");
        assertThat(write(PATCH.where("user=9007199254740993")).error()).hasMessageContaining("meander upgrade");
    }

    @Test
    void aConditionHasNoAlternativesAndSoNeverHoldsWrongly() {
        assertThat(write(PUT.fields(Map.of("user", "12345", "battery", 80))).error())
                .isNull();

        assertThat(write(PATCH.where("battery>30").where("user=\"12345\"")).error())
                .isNull();
        for (String condition : List.of("user=12345", "user!=12345")) {
            assertThat(write(PATCH.where(condition)).error()).hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT);
        }
    }

    private Outcome write(Write write) {
        CompletableFuture<List<Outcome>> outcomes = stage.client.client.batch(List.of(write));
        stage.cluster.await("the write", 11, outcomes::isDone);
        return outcomes.join().getFirst();
    }
}

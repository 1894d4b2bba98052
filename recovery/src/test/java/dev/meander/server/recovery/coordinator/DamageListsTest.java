package dev.meander.server.recovery.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.protocol.ItemName;
import dev.meander.protocol.Wire;
import dev.meander.wire.Losses;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DamageListsTest {
    private static final List<ItemName> NAMES = IntStream.range(0, 10)
            .mapToObj(i -> ItemName.of("bikes".getBytes(UTF_8), ("b" + i).getBytes(UTF_8)))
            .sorted(Comparator.comparing(ItemName::homeKey))
            .toList();

    @Test
    void anUnsureItemCountsOnceHoweverManyThereAre() {
        DamageLists damageLists = new DamageLists(_ -> completedFuture(null));
        int items = Findings.Items.NAMED + 5;

        for (ItemRepair.Harm harm : List.of(ItemRepair.Harm.UNSURE, ItemRepair.Harm.UNSURE, ItemRepair.Harm.LOST)) {
            IntStream.range(0, items)
                    .forEach(i ->
                            damageLists.add(ItemName.of("bikes".getBytes(UTF_8), ("b" + i).getBytes(UTF_8)), harm));
        }

        assertThat(damageLists.unsure().count()).isEqualTo(items);
        assertThat(damageLists.unsure().first()).hasSize(Findings.Items.NAMED);
        assertThat(damageLists.gone().count()).isZero();
    }

    /** The first run has counted six, and mended four of them. */
    @ParameterizedTest
    @CsvSource({"6, true, 10", "6, false, 10", "2, true, 10", "2, false, 12"})
    void anItemThatIsFoundAgainCountsOnceIfThatCanBeTold(int named, boolean sameLoss, long count) {
        Losses.Builder saved =
                Losses.newBuilder().setCountedTo(Wire.of(NAMES.get(6).homeKey()));
        saved.getGoneBuilder().setCount(6);
        NAMES.subList(0, named).forEach(name -> saved.getGoneBuilder().addFirst(name.toWire()));
        DamageLists damageLists = new DamageLists(_ -> completedFuture(null));
        damageLists.inherit(1, saved.build(), sameLoss);

        NAMES.subList(4, 10).forEach(name -> damageLists.add(name, ItemRepair.Harm.LOST));

        assertThat(damageLists.gone().count()).isEqualTo(count);
        assertThat(damageLists.gone().first()).doesNotHaveDuplicates().containsAll(NAMES.subList(6, 10));
    }
}

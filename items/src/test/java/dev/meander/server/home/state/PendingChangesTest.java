package dev.meander.server.home.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.protocol.ChangeRecord;
import dev.meander.protocol.ItemName;
import dev.meander.server.home.state.HomeState.Pending;
import dev.meander.wire.Change;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PendingChangesTest {
    @Test
    void agreesWithAListAsItGrowsAndEmpties() {
        Random random = new Random(1);
        PendingChanges changes = new PendingChanges();
        List<Pending> model = new ArrayList<>();
        for (int version = 1; version < 5000; version++) {
            if (model.isEmpty() || random.nextInt(10) < (version / 200 % 2 == 0 ? 7 : 2)) {
                ItemName name = ItemName.of("bikes".getBytes(UTF_8), ("b" + version).getBytes(UTF_8));
                model.add(new Pending(ChangeRecord.of(Change.newBuilder()
                        .setName(name.toWire())
                        .setVersion(version)
                        .setDeleted(version % 5 == 0)
                        .build())));
                changes.add(model.getLast());
                if (random.nextInt(20) == 0) {
                    assertThat(changes.of(name, rowAfter(model.getLast()))).isSameAs(model.getLast());
                }
            } else {
                Pending done = model.remove(random.nextInt(model.size()));
                assertThat(changes.remove(done.change.version())).isSameAs(done);
                assertThat(changes.remove(done.change.version())).isNull();
                if (random.nextInt(20) == 0) {
                    assertThat(changes.of(done.name, rowAfter(done))).isNull();
                }
            }
            assertThat(changes.all()).isEqualTo(model);
            assertThat(changes.lowestVersion())
                    .isEqualTo(
                            model.isEmpty()
                                    ? Long.MAX_VALUE
                                    : model.getFirst().change.version());
        }
    }

    private static HomeRow rowAfter(Pending pending) {
        return pending.change.isDeletion() ? HomeRow.ABSENT : new HomeRow(1, pending.change.version(), List.of());
    }
}

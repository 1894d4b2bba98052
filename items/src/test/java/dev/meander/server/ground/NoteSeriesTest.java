package dev.meander.server.ground;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.protocol.ChangeRecord;
import dev.meander.protocol.ItemName;
import dev.meander.storage.Changes;
import dev.meander.wire.Change;
import dev.meander.wire.Note;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class NoteSeriesTest {
    private record Made(long number, long cell, ItemName name, long version) {}

    @Test
    void anOldNoteIsFoundThoughItCameAmongMuchNewerOnes() {
        NoteSeries series = new NoteSeries(Key.FIRST);
        ItemName name = ItemName.of(new byte[] {'a'}, new byte[] {'b'});
        for (long cell = 1; cell <= 5000; cell++) {
            Change step = Change.newBuilder()
                    .setName(name.toWire())
                    .setOrigin(cell)
                    .setVersion(cell == 4000 ? 5 : 10_000 + cell)
                    .build();
            series.add(cell, name, ChangeRecord.of(step), 0, 0, false);
        }

        assertThat(series.newest(4000, name, 1, 6)).isNotNull();
    }

    @Test
    void aStepFindsItsKeysNoteHoweverLateItIs() {
        SplittableRandom random = new SplittableRandom(1);
        NoteSeries series = new NoteSeries(Key.FIRST);
        List<Made> made = new ArrayList<>();
        for (long number = 1; number < 12_000; number++) {
            long cell = random.nextInt(2000);
            ItemName name = ItemName.of(new byte[] {'a'}, new byte[] {(byte) random.nextInt('a', 'd')});
            long version = 10_000 + number - random.nextInt(1 << random.nextInt(13));

            long most = random.nextBoolean()
                    ? Long.MAX_VALUE
                    : made.stream()
                            .filter(note -> note.cell == cell && note.name.equals(name))
                            .mapToLong(Made::version)
                            .max()
                            .orElse(version);

            Note found = series.newest(cell, name, version, most);

            assertThat(found == null ? 0 : found.getVersion())
                    .isEqualTo(made.reversed().stream()
                            .filter(note -> note.cell == cell && note.name.equals(name) && note.version >= version)
                            .mapToLong(Made::version)
                            .findFirst()
                            .orElse(0));
            series.add(
                    number,
                    name,
                    ChangeRecord.of(Change.newBuilder()
                            .setName(name.toWire())
                            .setOrigin(cell)
                            .setVersion(version)
                            .build()),
                    0,
                    0,
                    false);
            made.add(new Made(number, cell, name, version));
            if (number % 1500 == 0) {
                long forgotten = number - 2000;
                series.forgetUpTo(forgotten, new Changes());
                made.removeIf(note -> note.number <= forgotten);
            }
        }
    }
}

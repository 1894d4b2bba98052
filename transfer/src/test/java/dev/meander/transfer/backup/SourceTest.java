package dev.meander.transfer.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Write;
import dev.meander.transfer.Row;
import dev.meander.transfer.Sample;
import java.io.IOException;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class SourceTest {
    /** As an archive gives them whose base is from before a large import. */
    private record FewParts(int rows, boolean backwards) implements Source {
        @Override
        public String id() {
            return "few";
        }

        @Override
        public int parts() {
            return 16;
        }

        @Override
        public void read(int part, Consumer<Row> sink) {
            Write unused = Write.delete("bikes", "a");
            for (int line = 1; line <= rows; line++) {
                int n = backwards ? rows + 1 - line : line;
                sink.accept(new Row(line, "bikes", "id" + n, 0, 1e-4 * n, new byte[0], Map.of(), null, null, unused));
            }
        }
    }

    @Test
    void theSampleOfALargePartIsSmallAndTheSameInAnyOrder() throws IOException {
        Sample sample = new FewParts(500_000, false).sample();

        assertThat(sample.items()).isEqualTo(8_000_000);
        assertThat(sample.entries().size()).isBetween(25_000, 60_000);
        assertThat(new FewParts(500_000, true).sample().entries().reversed()).isEqualTo(sample.entries());
    }
}

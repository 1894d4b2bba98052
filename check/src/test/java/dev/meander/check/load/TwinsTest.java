package dev.meander.check.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.protocol.ItemName;
import java.util.List;
import org.junit.jupiter.api.Test;

class TwinsTest {
    @Test
    void theIdsDifferAndShareTheStoredHash() {
        List<String> ids = Twins.sharingTheStoredHash();
        assertThat(ids).hasSize(150).doesNotHaveDuplicates();
        assertThat(ids.stream()
                        .map(id -> ItemName.of(Twins.LAYER.getBytes(UTF_8), id.getBytes(UTF_8))
                                .hash())
                        .distinct())
                .hasSize(1);
    }
}

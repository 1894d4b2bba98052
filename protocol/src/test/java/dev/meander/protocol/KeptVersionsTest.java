package dev.meander.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeptVersionsTest {
    private static final Map<String, Object> FIELDS = Map.of("state", "free");
    private static final ByteString PLAIN = ByteString.copyFrom(Attributes.of(FIELDS, false));
    private static final long DEADLINE = 1_800_000_000_000L;

    @ParameterizedTest
    @ValueSource(longs = {1, 1_799_579_786_481_740L, 0x3FEF_FFFF_FFFF_FFFFL})
    void aKeptVersionIsNeitherAFieldNorADeadline(long version) {
        byte[] bytes = KeptVersions.add(PLAIN, version).toByteArray();

        assertThat(KeptVersions.shown(bytes, 0, bytes.length, 7)).isEqualTo(version);
        assertThat(Attributes.fields(bytes, 0, bytes.length)).isEqualTo(FIELDS);
        assertThat(Attributes.timeLeft(bytes, 0, bytes.length, 0)).isNull();
        assertThat(KeptVersions.remove(bytes)).isEqualTo(PLAIN.toByteArray());
    }

    @Test
    void aDeadlineBesideItIsWhereRelease060LooksAndOutlastsIt() {
        ByteString both = Attributes.withDeadline(KeptVersions.add(PLAIN, 42), DEADLINE);

        assertThat(KeptVersions.of(both)).isEqualTo(42);
        assertThat(both.asReadOnlyByteBuffer().order(LITTLE_ENDIAN).getDouble(2))
                .isEqualTo((double) DEADLINE);
        assertThat(KeptVersions.remove(both.toByteArray()))
                .isEqualTo(Attributes.withDeadline(PLAIN, DEADLINE).toByteArray());
    }

    @Test
    void onlyASoundEntryIsSkippedInBytesFromOutside() {
        assertThat(KeptVersions.skip(KeptVersions.add(PLAIN, 42))).isEqualTo(PLAIN);
        for (ByteString bad : new ByteString[] {
            KeptVersions.add(PLAIN, KeptVersions.LIMIT),
            KeptVersions.add(PLAIN, -1),
            KeptVersions.add(PLAIN, 42).substring(0, KeptVersions.BYTES - 1),
            Attributes.withDeadline(PLAIN, DEADLINE)
        }) {
            assertThat(KeptVersions.skip(bad)).isEqualTo(bad);
        }
    }
}

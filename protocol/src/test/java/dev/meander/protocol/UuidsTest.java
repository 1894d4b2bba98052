package dev.meander.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class UuidsTest {
    private static final Pattern FORM = Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

    @Test
    void withAnyByteInAnyPlaceAnIdIsNoUuidOrComesBackTheSame() {
        byte[] packed = new byte[Uuids.PACKED_BYTES];
        byte[] back = new byte[Uuids.TEXT_BYTES];
        for (int place = 0; place < Uuids.TEXT_BYTES; place++) {
            for (int value = 0; value < 256; value++) {
                byte[] id = "01234567-89ab-cdef-fedc-ba9876543210".getBytes(ISO_8859_1);
                id[place] = (byte) value;
                boolean uuid = FORM.matcher(new String(id, ISO_8859_1)).matches();
                assertThat(Uuids.ends(id, 0, id.length)).isEqualTo(uuid);
                if (uuid) {
                    Uuids.pack(id, 0, packed, 0);
                    Uuids.unpack(packed, 0, back, 0);
                    assertThat(back).isEqualTo(id);
                    assertThat(Uuids.ends(id, 1, id.length)).isFalse();
                }
            }
        }
    }
}

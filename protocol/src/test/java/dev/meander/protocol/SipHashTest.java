package dev.meander.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SipHashTest {
    /** The key and the text count up from the byte 0. The hashes are those of {@code openssl mac SIPHASH}. */
    @ParameterizedTest
    @CsvSource({
        "0, A3817F04BA25A8E66DF67214C7550293",
        "1, DA87C1D86B99AF44347659119B22FC45",
        "7, A1F1EBBED8DBC153C0B84AA61FF08239",
        "8, 3B62A9BA6258F5610F83E264F31497B4",
        "15, 5493E99933B0A8117E08EC0F97CFC3D9",
        "16, 6EE2A4CA67B054BBFD3315BF85230577",
        "63, 5150D1772F50834A503E069A973FBD7C"
    })
    void agreesWithAnotherImplementation(int length, String expected) {
        SipHash hash = new SipHash(0x0706050403020100L, 0x0f0e0d0c0b0a0908L);
        for (int from : new int[] {0, 9}) {
            byte[] bytes = new byte[from + length + 1];
            for (int i = 0; i < bytes.length; i++) {
                bytes[i] = (byte) (i - from);
            }
            long first = hash.first(bytes, from, from + length);

            assertThat("%016X%016X".formatted(Long.reverseBytes(first), Long.reverseBytes(hash.second())))
                    .isEqualTo(expected);
        }
    }
}

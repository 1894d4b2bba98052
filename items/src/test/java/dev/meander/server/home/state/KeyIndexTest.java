package dev.meander.server.home.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.storage.Changes;
import dev.meander.wire.RangeMeta;
import java.nio.ByteBuffer;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeyIndexTest {
    private final Random random = new Random(1);

    @Test
    void aReceiptIsFoundBehindMoreThanFourGigabytesOfOthers() {
        ByteString fields = ByteString.copyFrom(new byte[32_000]);
        ByteBuffer shared = ByteBuffer.allocate(500 * KeyReceipt.bytesWith(fields));
        while (shared.hasRemaining()) {
            KeyReceipt.write(shared, digest(), new HomeRow.Receipt(0, 0, 1, true, false, fields));
        }
        KeyReceipts keys = new KeyReceipts(Span.HOMES, RangeMeta.getDefaultInstance());
        keys.list(IntStream.range(0, 300)
                .mapToObj(i -> KeySegment.ofRow(
                        Key.FIRST_HOME, ByteBuffer.allocate(13).putLong(5, i).array(), shared.array()))
                .toList());
        ByteString last = digest();
        keys.add(last, new HomeRow.Receipt(0, 0, 7, true, false), new Changes());

        assertThat(keys.bytes()).isGreaterThan(1L << 32);
        assertThat(requireNonNull(keys.find(last)).version()).isEqualTo(7);
        assertThat(keys.find(digest())).isNull();
    }

    /** Its last byte is for the flags. */
    private ByteString digest() {
        byte[] bytes = new byte[24];
        random.nextBytes(bytes);
        bytes[23] = 0;
        return ByteString.copyFrom(bytes);
    }
}

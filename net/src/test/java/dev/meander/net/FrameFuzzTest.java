package dev.meander.net;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.sun.management.ThreadMXBean;
import dev.meander.fuzzer.Fuzzer;
import dev.meander.net.FrameReader.BadFrameException;
import dev.meander.wire.Message;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

public class FrameFuzzTest {
    @Test
    void survivesFuzzing(@TempDir Path dir) throws Exception {
        Fuzzer.fuzz(FrameFuzzTest.class, "dev.meander.**:com.google.protobuf.**", dir);
    }

    @Test
    void aClaimedLengthAllocatesNothing() throws BadFrameException {
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        ByteBuf claim = Unpooled.buffer()
                .writeLong((long) FrameWriter.VERSION << 56 | 0xFFFFFF_00000000L)
                .writeZero(100);
        FrameReader reader = new FrameReader();
        long before = threads.getCurrentThreadAllocatedBytes();
        byte[] payload = reader.next(claim, FrameWriter.MAX_PAYLOAD_BYTES);
        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(1 << 20);
        assertThat(payload).isNull();
    }

    /** Raw input, and the same bytes as a frame with a right checksum, so that they reach the message parser. */
    public static void fuzzerTestOneInput(FuzzedDataProvider data) {
        int piece = data.consumeInt(1, 64);
        byte[] bytes = data.consumeRemainingAsBytes();
        for (byte[] input : List.of(bytes, Samples.frame(bytes))) {
            List<Object> whole = decode(input, Integer.MAX_VALUE);
            assertThat(decode(input, piece)).isEqualTo(whole);
            if (!whole.isEmpty() && whole.get(0) instanceof Message message) {
                ByteBuf again = Unpooled.buffer();
                new FrameWriter().write(message, again);
                assertThat(ByteBufUtil.getBytes(again)).isEqualTo(Samples.frame(message.toByteArray()));
            }
        }
    }

    /** The messages, then the cause of the refusal if there is one. */
    private static List<Object> decode(byte[] input, int piece) {
        List<Object> results = new ArrayList<>();
        FrameReader reader = new FrameReader();
        try {
            for (ByteBuf all = Unpooled.wrappedBuffer(input); all.isReadable(); ) {
                for (ByteBuf in = all.readSlice(Math.min(piece, all.readableBytes())); in.isReadable(); ) {
                    byte[] payload = reader.next(in, FrameWriter.MAX_PAYLOAD_BYTES);
                    if (payload != null) {
                        results.add(FrameReader.parse(payload));
                    }
                }
            }
        } catch (BadFrameException e) {
            results.add(e.getMessage());
        }
        return results;
    }
}

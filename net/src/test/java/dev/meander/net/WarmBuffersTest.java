package dev.meander.net;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class WarmBuffersTest {
    private final WarmBuffers buffers = new WarmBuffers();

    @AfterEach
    void close() {
        buffers.close();
    }

    @Test
    void aBufferThatHasBeenSentIsLentAgainEmpty() {
        ByteBuf sent = requireNonNull(buffers.lend()).writeLong(7);
        sent.release();
        buffers.takeBack(sent);

        assertThat(buffers.lend()).isSameAs(sent);
        assertThat(sent.readableBytes()).isZero();
    }

    @Test
    void aBufferThatASocketStillHoldsIsNotWrittenOver() {
        ByteBuf unsent = requireNonNull(buffers.lend()).writeLong(7);
        buffers.takeBack(unsent);

        requireNonNull(buffers.lend()).writeLong(8);

        assertThat(unsent.readLong()).isEqualTo(7);
        assertThat(unsent.release()).as("the socket's count is the last").isTrue();
    }
}

package dev.meander.net;

import com.google.protobuf.CodedOutputStream;
import dev.meander.protocol.Link;
import dev.meander.wire.Message;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/**
 * Writes frames. A frame is, big-endian: the format (1 byte), the payload's length (3), its CRC32C (4), the payload.
 * That is a message, or in the format {@link #FLAT} a {@link dev.meander.protocol.Flat} frame.
 */
final class FrameWriter {
    static final int VERSION = 4;
    static final int FLAT = 5;
    static final int HEADER_BYTES = 8;
    static final int MAX_PAYLOAD_BYTES = Link.MAX_MESSAGE_BYTES;

    private final CRC32C crc = new CRC32C();
    private final Sink sink = new Sink();
    // Small fields gather in this encoder's array, where protobuf is fastest. Rows and values pass straight through.
    private CodedOutputStream encoder = newEncoder();
    private ByteBuf target = Unpooled.EMPTY_BUFFER;
    private boolean inFrame;

    void write(Message message, ByteBuf out) {
        int start = begin(out);
        try {
            message.writeTo(encoder);
            encoder.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        end(start);
    }

    void write(byte[] payload, ByteBuf out) {
        int start = begin(out);
        sink.write(payload, 0, payload.length);
        end(start);
    }

    /** The memory of {@code out} in which the next frame's payload goes. */
    static ByteBuffer beginFlat(ByteBuf out, int mostBytes) {
        return out.nioBuffer(out.writerIndex() + HEADER_BYTES, mostBytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    void endFlat(ByteBuffer payload, ByteBuf out) {
        int length = payload.position();
        crc.reset();
        crc.update(payload.flip());
        out.writeLong(header(FLAT, length)).writerIndex(out.writerIndex() + length);
    }

    private long header(int format, long length) {
        return (long) format << 56 | length << 32 | crc.getValue();
    }

    private CodedOutputStream newEncoder() {
        return CodedOutputStream.newInstance(sink, 1024);
    }

    private int begin(ByteBuf out) {
        if (inFrame) {
            // A throw has left part of another message in the encoder.
            encoder = newEncoder();
        }
        inFrame = true;
        int start = out.writerIndex();
        target = out.writeLong(0);
        crc.reset();
        return start;
    }

    private void end(int start) {
        long length = (long) target.writerIndex() - start - HEADER_BYTES;
        target.setLong(start, header(VERSION, length));
        target = Unpooled.EMPTY_BUFFER;
        inFrame = false;
    }

    private final class Sink extends OutputStream {
        @Override
        public void write(int b) {
            crc.update(b);
            target.writeByte(b);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
            crc.update(bytes, offset, length);
            target.writeBytes(bytes, offset, length);
        }
    }
}

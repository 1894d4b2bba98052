package dev.meander.net;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Cuts one link's input into the frames of {@link FrameWriter}. Unless it trusts the sender, it holds at most four times the bytes that arrived. */
final class FrameReader {
    private static final int TLS_HANDSHAKE = 0x16;
    private static final byte[] EMPTY = {};

    private final CRC32C crc = new CRC32C();
    private long header;
    private int headerBytes;
    private byte[] payload = EMPTY;
    private int filled;
    private boolean trusting;

    /** Input after which the link cannot go on. */
    static final class BadFrameException extends Exception {
        final Failure.Code code;

        BadFrameException(Failure.Code code, String message) {
            super(message, null, false, false);
            this.code = code;
        }
    }

    /** From now on a frame gets all its memory at once, which spares copying it as it grows. */
    void trustLengths() {
        trusting = true;
    }

    /** The next payload, or null once all of {@code in} is consumed without completing one. */
    byte @Nullable [] next(ByteBuf in, int maxBytes) throws BadFrameException {
        int length = length(in);
        if (length < 0) {
            return null;
        }
        if (length > maxBytes) {
            throw new BadFrameException(
                    Failure.Code.TOO_LARGE, "a frame of " + length + " bytes is over the limit of " + maxBytes);
        }
        int count = Math.min(length - filled, in.readableBytes());
        if (filled + count > payload.length) {
            payload = Arrays.copyOf(payload, trusting ? length : Math.min(length, 4 * (filled + count)));
        }
        in.readBytes(payload, filled, count);
        filled += count;
        if (filled < length) {
            return null;
        }
        byte[] whole = payload;
        clear();
        crc.reset();
        crc.update(whole, 0, length);
        if ((int) crc.getValue() != (int) header) {
            throw new BadFrameException(Failure.Code.INVALID, "a frame's checksum does not match its content");
        }
        return whole;
    }

    /** Whether the payload that {@link #next} has just given is a flat frame. */
    boolean wasFlat() {
        return header >>> 56 == FrameWriter.FLAT;
    }

    /** Of the payload that is coming, or -1 if its header is not whole yet. Consumes no more than the header. */
    int length(ByteBuf in) throws BadFrameException {
        return readHeader(in) ? (int) (header >>> 32) & FrameWriter.MAX_PAYLOAD_BYTES : -1;
    }

    /** Forgets the frame that has begun, if any. */
    void clear() {
        payload = EMPTY;
        filled = 0;
        headerBytes = 0;
    }

    int heldBytes() {
        return payload.length;
    }

    boolean isInsideFrame() {
        return headerBytes > 0;
    }

    /** The message's bytes fields share the payload, so keeping one of them keeps all of it. */
    static Message parse(byte[] payload) throws BadFrameException {
        CodedInputStream in = UnsafeByteOperations.unsafeWrap(payload).newCodedInput();
        in.enableAliasing(true);
        try {
            Message message = Message.parseFrom(in);
            in.checkLastTagWas(0);
            return message;
        } catch (IOException e) {
            throw unreadable(e);
        }
    }

    static BadFrameException unreadable(IOException cause) {
        return new BadFrameException(Failure.Code.INVALID, "a frame holds no valid message: " + cause.getMessage());
    }

    private boolean readHeader(ByteBuf in) throws BadFrameException {
        if (headerBytes == 0 && in.isReadable()) {
            checkVersion(in.getUnsignedByte(in.readerIndex()));
            if (in.readableBytes() >= FrameWriter.HEADER_BYTES) {
                header = in.readLong();
                headerBytes = FrameWriter.HEADER_BYTES;
            }
        }
        for (; headerBytes < FrameWriter.HEADER_BYTES && in.isReadable(); headerBytes++) {
            header = header << 8 | in.readUnsignedByte();
        }
        return headerBytes == FrameWriter.HEADER_BYTES;
    }

    private static void checkVersion(int version) throws BadFrameException {
        if (version == TLS_HANDSHAKE) {
            throw new BadFrameException(Failure.Code.INVALID, "one end uses TLS and the other has no credentials");
        }
        if (version != FrameWriter.VERSION && version != FrameWriter.FLAT) {
            throw new BadFrameException(
                    Failure.Code.INVALID,
                    "unknown frame format version " + version + "; this end speaks Meander's version "
                            + FrameWriter.VERSION
                            + (version < FrameWriter.VERSION ? ", which releases before 0.3.0 do not" : ""));
        }
    }
}

package dev.meander.gateway.resp;

import static dev.meander.gateway.common.Errors.invalid;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import dev.meander.client.MeanderException;
import dev.meander.gateway.common.Errors;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Turns bytes into {@link Arguments}. After bad input it gives one {@link Fatal} and then nothing. Netty's Redis codec
 * is not used since it knows neither RESP3 nor a limit on a whole command.
 */
final class CommandDecoder extends ByteToMessageDecoder {
    /** Why the connection must end. */
    record Fatal(String message) {}

    private static final int MAX_LINE_BYTES = 16 << 10;
    private static final int MAX_COMMAND_BYTES = 32 << 20;
    /** Enough for HELLO with a token, from a caller that has yet to show one. */
    private static final int MAX_STRANGER_BYTES = 4 << 10;
    /** What an argument costs in memory beyond its bytes. */
    private static final int ARGUMENT_BYTES = 32;

    private static final Pattern HTTP_LINE = Pattern.compile("(?is).* HTTP/\\d\\.\\d|POST\\b.*|Host:.*");
    private static final Pattern INLINE = Pattern.compile("[^\\x00-\\x08\\x0a-\\x1f\"']*+");

    private static final byte[] NOTHING = {};

    private final RespConnection connection;
    private List<byte[]> parts = new ArrayList<>();
    private long missingParts;
    /** The length that was announced for the argument being read, or -1 between arguments. */
    private int partBytes = -1;
    /** Grows as its bytes come, so that a length alone takes no memory. */
    private byte[] part = NOTHING;

    private int partFilled;
    private int unfinishedLineBytes;
    private long commandBytes;
    private boolean dead;

    CommandDecoder(RespConnection connection) {
        this.connection = connection;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        try {
            while (!dead && out.isEmpty() && (partBytes < 0 ? readLine(in, out) : readPart(in, out))) {}
        } catch (MeanderException e) {
            dead = true;
            connection.release(commandBytes);
            parts = List.of();
            part = NOTHING;
            out.add(new Fatal("Protocol error: " + e.getMessage()));
        }
        if (dead) {
            in.skipBytes(in.readableBytes());
        }
        if ((out.isEmpty() || !in.isReadable()) && in.readableBytes() != unfinishedLineBytes) {
            connection.holdInput((long) in.readableBytes() - unfinishedLineBytes);
            unfinishedLineBytes = in.readableBytes();
        }
    }

    private boolean readLine(ByteBuf in, List<Object> out) {
        int start = in.readerIndex();
        int length = in.bytesBefore(Math.min(in.readableBytes(), MAX_LINE_BYTES), (byte) '\n');
        if (length < 0) {
            if (in.readableBytes() >= MAX_LINE_BYTES) {
                throw invalid("a line is limited to " + MAX_LINE_BYTES + " bytes");
            }
            return false;
        }
        in.skipBytes(length + 1);
        int end = length > 0 && in.getByte(start + length - 1) == '\r' ? start + length - 1 : start + length;
        byte kind = in.getByte(start);
        if (missingParts > 0) {
            if (kind != '$') {
                throw invalid("expected '$', got " + Errors.quote(in.toString(start, 1, ISO_8859_1)));
            }
            long bytes = length(in, start + 1, end, "bulk");
            checkSize(bytes + ARGUMENT_BYTES);
            count(ARGUMENT_BYTES);
            partBytes = (int) bytes;
        } else if (kind == '*') {
            missingParts = length(in, start + 1, end, "multibulk");
        } else {
            readInline(in.toString(start, end - start, ISO_8859_1), out);
        }
        return true;
    }

    private boolean readPart(ByteBuf in, List<Object> out) {
        int filled = Math.min(partBytes, partFilled + in.readableBytes());
        if (filled > part.length) {
            int size = Math.clamp(2L * part.length, filled, partBytes);
            count(size - part.length);
            part = Arrays.copyOf(part, size);
        }
        in.readBytes(part, partFilled, filled - partFilled);
        partFilled = filled;
        if (filled < partBytes || in.readableBytes() < 2) {
            return false;
        }
        if (in.readByte() != '\r' || in.readByte() != '\n') {
            throw invalid("a bulk string is longer than its length says");
        }
        parts.add(part);
        part = NOTHING;
        partFilled = 0;
        partBytes = -1;
        if (--missingParts == 0) {
            emit(out);
        }
        return true;
    }

    /**
     * A web page can make a browser send commands here in the body of a request, or inside a TLS handshake. Both start
     * with a line that is refused, which ends the connection before the commands are read.
     */
    private void readInline(String line, List<Object> out) {
        if (HTTP_LINE.matcher(line).matches()) {
            throw invalid("this port speaks the Redis protocol, not HTTP");
        }
        if (!INLINE.matcher(line).matches()) {
            throw invalid("an inline command takes no quotes or control characters");
        }
        for (String word : Splitter.onPattern("[ \t]").omitEmptyStrings().split(line)) {
            count(word.length() + (long) ARGUMENT_BYTES);
            parts.add(word.getBytes(ISO_8859_1));
        }
        if (!parts.isEmpty()) {
            emit(out);
        }
    }

    private void count(long bytes) {
        checkSize(bytes);
        connection.reserve(bytes);
        commandBytes += bytes;
    }

    private void checkSize(long bytes) {
        int limit = connection.loggedIn == null ? MAX_STRANGER_BYTES : MAX_COMMAND_BYTES;
        if (commandBytes + bytes > limit) {
            throw invalid("a command is limited to " + limit + " bytes"
                    + (connection.loggedIn == null ? " before AUTH" : ", counting 32 for each argument"));
        }
    }

    private void emit(List<Object> out) {
        out.add(new Arguments(parts, commandBytes));
        parts = new ArrayList<>();
        commandBytes = 0;
    }

    private static long length(ByteBuf in, int start, int end, String what) {
        long length = 0;
        boolean valid = end > start && end - start <= 10;
        for (int at = start; valid && at < end; at++) {
            int digit = in.getByte(at) - '0';
            valid = digit >= 0 && digit <= 9;
            length = length * 10 + digit;
        }
        if (!valid) {
            throw invalid("invalid " + what + " length");
        }
        return length;
    }
}

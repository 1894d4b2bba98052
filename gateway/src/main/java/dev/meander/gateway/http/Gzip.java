package dev.meander.gateway.http;

import static dev.meander.gateway.common.Errors.invalid;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import dev.meander.client.ErrorCode;
import dev.meander.gateway.common.Errors;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * The gzip content coding. An instance packs one response. Netty's handlers would pack below the gateway's count of
 * memory, and unpack before the caller's token is checked.
 */
final class Gzip extends GZIPOutputStream {
    /** Many clients ask for gzip by default, and packing an everyday answer would cost more than finding it. */
    static final int MIN_BYTES = 32 << 10;
    /** What zlib holds for one stream. */
    static final int STATE_BYTES = 320 << 10;

    private static final int BLOCK_BYTES = 16 << 10;
    private static final Pattern ZERO_WEIGHT = Pattern.compile(".*;\\s*q=0(\\.0*)?");

    private Gzip() throws IOException {
        super(new ByteArrayOutputStream(), BLOCK_BYTES);
        def.setLevel(Deflater.BEST_SPEED);
    }

    /** Marks the response as packed. The caller must end with a last part or {@link #discard}. */
    static Gzip start(HttpHeaders response) {
        response.set(HttpHeaderNames.CONTENT_ENCODING, "gzip").set(HttpHeaderNames.VARY, "accept-encoding");
        try {
            return new Gzip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static boolean isAccepted(HttpHeaders request) {
        boolean anything = false;
        String offers = Ascii.toLowerCase(String.join(",", request.getAll(HttpHeaderNames.ACCEPT_ENCODING)));
        for (String offer : Splitter.on(',').trimResults().split(offers)) {
            boolean wanted = !ZERO_WEIGHT.matcher(offer).matches();
            if (offer.startsWith("gzip") || offer.startsWith("x-gzip")) {
                return wanted;
            }
            anything |= wanted && offer.startsWith("*");
        }
        return anything;
    }

    /** Whether the request's body is gzipped. Throws if it has another coding. */
    static boolean isUsed(HttpHeaders request) {
        String coding = String.join(",", request.getAll(HttpHeaderNames.CONTENT_ENCODING));
        return switch (Ascii.toLowerCase(coding)) {
            case "", "identity" -> false;
            case "gzip", "x-gzip" -> true;
            default ->
                throw new Refusal(
                        HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE,
                        ErrorCode.INVALID,
                        "a body's Content-Encoding may be gzip, not " + Errors.quote(coding),
                        Map.of("accept-encoding", "gzip"));
        };
    }

    /** Hands over a block at a time, so that the sink can stop a body that unpacks to too much. */
    static void unpack(byte[] packed, Consumer<ByteBuf> sink) {
        try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(packed), BLOCK_BYTES)) {
            for (byte[] block = in.readNBytes(BLOCK_BYTES); block.length > 0; block = in.readNBytes(BLOCK_BYTES)) {
                sink.accept(Unpooled.wrappedBuffer(block));
            }
        } catch (IOException e) {
            throw invalid("the body is not whole, valid gzip");
        }
    }

    /** Releases the part, and returns what is ready to be sent, which may be nothing. */
    ByteBuf pack(ByteBuf part, boolean last) {
        try {
            part.readBytes(this, part.readableBytes());
            if (last) {
                close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            part.release();
        }
        ByteArrayOutputStream packed = (ByteArrayOutputStream) out;
        ByteBuf ready = Unpooled.wrappedBuffer(packed.toByteArray());
        packed.reset();
        return ready;
    }

    /** Frees zlib's memory without ending the stream. */
    void discard() {
        def.end();
    }
}

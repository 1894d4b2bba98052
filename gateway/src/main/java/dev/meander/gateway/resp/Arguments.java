package dev.meander.gateway.resp;

import static dev.meander.gateway.common.Errors.invalid;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.primitives.Longs;
import dev.meander.client.MeanderException;
import dev.meander.gateway.common.Text;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One command, read from left to right. Where Redis has a message for a mistake, the same one is given. */
final class Arguments {
    private static final String CODEC_ADVICE =
            "; have the client send text, as with Redisson's StringCodec or Spring's StringRedisSerializer";

    /** In lower case. */
    final String name;
    /** What is reserved for it until it ends: by the decoder, and for its results. */
    long heldBytes;

    private final List<byte[]> parts;
    private int next = 1;
    private @Nullable String firstKey;

    Arguments(List<byte[]> parts, long heldBytes) {
        this.parts = parts;
        this.heldBytes = heldBytes;
        this.name = Ascii.toLowerCase(new String(parts.getFirst(), UTF_8));
    }

    static MeanderException syntaxError() {
        return invalid("syntax error");
    }

    int remaining() {
        return parts.size() - next;
    }

    byte[] bytes() {
        if (remaining() == 0) {
            throw syntaxError();
        }
        return parts.get(next++);
    }

    String key() {
        String key = Text.utf8("the key", bytes(), CODEC_ADVICE);
        firstKey = firstKey == null ? key : firstKey;
        return key;
    }

    /** The key of a command that touches items and is yet to be read, or {@link RunningKeys#ANY} if it may have several. */
    String soleKey() {
        boolean several = remaining() > 1 && (name.equals("exists") || name.equals("del"));
        return several ? RunningKeys.ANY : new String(parts.get(1), UTF_8);
    }

    /** Null until one has been read. */
    @Nullable
    String firstKey() {
        return firstKey;
    }

    String member() {
        return Text.utf8("the member", bytes(), CODEC_ADVICE);
    }

    String text() {
        return new String(bytes(), UTF_8);
    }

    /** The next argument in lower case. */
    String word() {
        return Ascii.toLowerCase(text());
    }

    /** Moves past the next argument if it is this word. */
    boolean skip(String word) {
        boolean found = remaining() > 0 && Ascii.equalsIgnoreCase(word, new String(parts.get(next), UTF_8));
        next += found ? 1 : 0;
        return found;
    }

    /**
     * Checks all that is left. The reader must take equally many arguments each time. Decoded, they take several times
     * the memory that is counted for them, so a list of more than one wave decodes each again when it is asked for it.
     */
    <T> List<T> rest(Function<Arguments, T> reader) {
        int first = next;
        List<T> firstWave = new ArrayList<>();
        int read = 0;
        for (; remaining() > 0; read++) {
            T element = reader.apply(this);
            if (read < RespConnection.MAX_WEIGHT) {
                firstWave.add(element);
            }
        }
        int count = read;
        return count == firstWave.size()
                ? firstWave
                : new AbstractList<>() {
                    @Override
                    public T get(int index) {
                        next = first + Objects.checkIndex(index, count) * ((parts.size() - first) / count);
                        return reader.apply(Arguments.this);
                    }

                    @Override
                    public int size() {
                        return count;
                    }
                };
    }

    double number(String complaint) {
        String text = text();
        double number = Text.decimal(text);
        number = Double.isNaN(number) ? otherNumber(text) : number;
        if (Double.isNaN(number)) {
            throw invalid(complaint);
        }
        return number;
    }

    /** Redis reads with C's {@code strtod}, which also takes infinity and hexadecimal. NaN for anything else. */
    private static double otherNumber(String text) {
        if (text.matches("(?i)[-+]?inf(inity)?")) {
            return text.startsWith("-") ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
        } else if (text.matches("(?i)[-+]?0x(\\p{XDigit}++\\.?+\\p{XDigit}*+|\\.\\p{XDigit}++)(p[-+]?\\d++)?")) {
            double number = Double.parseDouble(text.matches(".*[pP].*") ? text : text + "p0");
            return Double.isFinite(number) ? number : Double.NaN;
        }
        return Double.NaN;
    }

    long integer() {
        Long number = Longs.tryParse(text());
        if (number == null) {
            throw invalid("value is not an integer or out of range");
        }
        return number;
    }

    Point point() {
        double lon = number("value is not a valid float");
        double lat = number("value is not a valid float");
        if (Math.abs(lon) > 180 || Math.abs(lat) > Point.MAX_LAT) {
            throw invalid(String.format(Locale.ROOT, "invalid longitude,latitude pair %f,%f", lon, lat)
                    .replace("Infinity", "inf"));
        }
        return new Point(lat, lon);
    }

    /** Metres in the unit that comes next. */
    double unit() {
        return switch (word()) {
            case "m" -> 1;
            case "km" -> 1000;
            case "ft" -> 0.3048;
            case "mi" -> 1609.34;
            default -> throw invalid("unsupported unit provided. please use M, KM, FT, MI");
        };
    }
}

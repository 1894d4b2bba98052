package dev.meander.gateway.resp;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.meander.gateway.common.Bytes;
import java.math.BigDecimal;
import tools.jackson.core.io.NumberOutput;

/** Writes values in RESP2 or RESP3. */
record ReplyWriter(Bytes out, boolean resp3) {
    private static final int DISTANCE_SCALE = 10_000;

    void status(String text) {
        end(out.add('+').add(text));
    }

    /** A line break from a caller's text would start a reply of its own. */
    void error(String text) {
        end(out.add('-').add(text.replace('\r', ' ').replace('\n', ' ')));
    }

    void integer(long number) {
        header(':', number);
    }

    void array(int size) {
        header('*', size);
    }

    void map(int size) {
        header(resp3 ? '%' : '*', resp3 ? size : 2L * size);
    }

    void bulk(String text) {
        bulk(text.getBytes(UTF_8));
    }

    void bulk(byte[] bytes) {
        header('$', bytes.length);
        end(out.add(bytes));
    }

    /** Text for a person to read. */
    void verbatim(String text) {
        byte[] bytes = (resp3 ? "txt:" + text : text).getBytes(UTF_8);
        header(resp3 ? '=' : '$', bytes.length);
        end(out.add(bytes));
    }

    void noString() {
        out.add(resp3 ? "_\r\n" : "$-1\r\n");
    }

    void noArray() {
        out.add(resp3 ? "_\r\n" : "*-1\r\n");
    }

    void point(Point point) {
        array(2);
        coordinate(point.lon());
        coordinate(point.lat());
    }

    /** With four decimals, and a string even in RESP3. */
    void distance(double distance) {
        long scaled = (long) Math.rint(distance * DISTANCE_SCALE);
        int digits = 1;
        for (long whole = scaled / DISTANCE_SCALE; whole >= 10; whole /= 10) {
            digits++;
        }
        header('$', digits + 5L);
        out.addLong(scaled / DISTANCE_SCALE).add('.');
        for (int place = DISTANCE_SCALE / 10; place > 0; place /= 10) {
            out.add((char) ('0' + scaled / place % 10));
        }
        end(out);
    }

    private void coordinate(double degrees) {
        decimal(
                Math.abs(degrees) < 1e-3 || degrees == Math.rint(degrees)
                        ? BigDecimal.valueOf(degrees).stripTrailingZeros().toPlainString()
                        : NumberOutput.toString(degrees, true));
    }

    /** A double, which RESP2 has only as a string. */
    void decimal(String text) {
        if (resp3) {
            end(out.add(',').add(text));
        } else {
            bulk(text);
        }
    }

    private void header(char kind, long number) {
        end(out.add(kind).addLong(number));
    }

    private static void end(Bytes line) {
        line.add('\r').add('\n');
    }
}

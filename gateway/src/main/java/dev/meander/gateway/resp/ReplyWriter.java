package dev.meander.gateway.resp;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.meander.gateway.common.Bytes;
import java.math.BigDecimal;

/** Writes values in RESP2 or RESP3. */
record ReplyWriter(Bytes out, boolean resp3) {
    private static final int DISTANCE_SCALE = 10_000;
    private static final Bytes.Label TWO_DIGIT_HEADER = Bytes.Label.of("$00\r\n");
    private static final Bytes.Label LINE_END = Bytes.Label.of("\r\n");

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
        int start = beginText();
        // The decimals follow a 1, which keeps their leading zeros and then becomes the point.
        int point = out.addLong(scaled / DISTANCE_SCALE).size();
        out.addLong(DISTANCE_SCALE + scaled % DISTANCE_SCALE).room(0)[point] = '.';
        endText(start);
    }

    private void coordinate(double degrees) {
        if (Math.abs(degrees) < 1e-3 || degrees == Math.rint(degrees)) {
            decimal(BigDecimal.valueOf(degrees).stripTrailingZeros().toPlainString());
        } else if (resp3) {
            end(out.add(',').addDouble(degrees));
        } else {
            int start = beginText();
            out.addDouble(degrees);
            endText(start);
        }
    }

    /** Begins a bulk string of under 100 bytes that is written in place. Returns where its text starts. */
    private int beginText() {
        return out.add(TWO_DIGIT_HEADER).size();
    }

    private void endText(int start) {
        int length = out.size() - start;
        byte[] bytes = out.room(0);
        if (length < 10) {
            System.arraycopy(bytes, start - 2, bytes, start - 3, length + 2);
            out.setSize(out.size() - 1);
        } else {
            bytes[start - 3] = (byte) ('0' + length % 10);
        }
        bytes[start - 4] = (byte) ('0' + (length < 10 ? length : length / 10));
        end(out);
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
        line.add(LINE_END);
    }
}

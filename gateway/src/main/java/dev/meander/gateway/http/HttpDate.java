package dev.meander.gateway.http;

import io.netty.handler.codec.DateFormatter;
import io.netty.util.AsciiString;
import java.time.Instant;
import java.util.Date;

/** The value of the Date field, formatted once a second. Safe for any thread. */
record HttpDate(long second, AsciiString text) {
    private static volatile HttpDate latest = new HttpDate(-1, AsciiString.EMPTY_STRING);

    static AsciiString now() {
        Instant now = Instant.now();
        HttpDate date = latest;
        if (date.second != now.getEpochSecond()) {
            date = new HttpDate(now.getEpochSecond(), new AsciiString(DateFormatter.format(Date.from(now))));
            latest = date;
        }
        return date.text;
    }
}

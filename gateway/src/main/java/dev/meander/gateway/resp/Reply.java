package dev.meander.gateway.resp;

import java.util.Collections;
import java.util.List;

/** A command's result, ready to be written in either version of the protocol. */
interface Reply {
    /** What a member of a reply costs in memory beyond its id, with its text. */
    int MEMBER_BYTES = 160;

    Reply OK = out -> out.status("OK");

    void writeTo(ReplyWriter out);

    static Reply of(long number) {
        return out -> out.integer(number);
    }

    static Reply countOfTrue(List<Boolean> results) {
        return of(Collections.frequency(results, true));
    }

    static Reply array(List<Reply> elements) {
        return out -> {
            out.array(elements.size());
            elements.forEach(element -> element.writeTo(out));
        };
    }
}

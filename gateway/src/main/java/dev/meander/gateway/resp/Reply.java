package dev.meander.gateway.resp;

import java.util.List;

/** A command's result, ready to be written in either version of the protocol. */
interface Reply {
    Reply OK = out -> out.status("OK");

    void writeTo(ReplyWriter out);

    static Reply of(long number) {
        return out -> out.integer(number);
    }

    static Reply array(List<Reply> elements) {
        return out -> {
            out.array(elements.size());
            elements.forEach(element -> element.writeTo(out));
        };
    }
}

package dev.meander.server.cluster;

import dev.meander.protocol.Wire;
import dev.meander.wire.ControlReply;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;

/** The two ways in which a control request ends. */
final class Replies {
    private Replies() {}

    static Message answered(ControlReply.Builder reply) {
        return Message.newBuilder().setControlReply(reply).build();
    }

    static Message failed(Failure.Code code, String why) {
        return Wire.failed(code, why).build();
    }
}

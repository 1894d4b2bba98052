package dev.meander.net;

import com.google.protobuf.ByteString;
import dev.meander.wire.Message;
import dev.meander.wire.QueryReply;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Random;

final class Samples {
    private Samples() {}

    static Message rows(long call, int bytes) {
        byte[] rows = new byte[bytes];
        new Random(call).nextBytes(rows);

        return Message.newBuilder()
                .setCall(call)
                .setQueryReply(QueryReply.newBuilder().setRowGroups(ByteString.copyFrom(rows)))
                .build();
    }

    static byte[] frame(byte[] payload) {
        ByteBuf out = Unpooled.buffer();
        new FrameWriter().write(payload, out);
        return ByteBufUtil.getBytes(out);
    }
}

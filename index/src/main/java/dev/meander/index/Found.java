package dev.meander.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.meander.wire.LayerRows;
import dev.meander.wire.QueryReply;
import java.nio.ByteBuffer;

/** The outcome of a {@link Search}. */
public final class Found {
    final QueryReply.Builder reply = QueryReply.newBuilder();

    public boolean pageFull() {
        return reply.getPageFull();
    }

    public boolean mayRepeat() {
        return reply.getMayRepeat();
    }

    public boolean gaveUp() {
        return reply.hasGaveUpAtM();
    }

    public int mostBytes() {
        int bytes = 0;
        for (LayerRows layer : reply.getLayersList()) {
            bytes += 5 + 3 * layer.getLayer().length() + layer.getPacks().size();
        }
        return bytes;
    }

    public void copyTo(ByteBuffer out) {
        for (LayerRows layer : reply.getLayersList()) {
            byte[] name = layer.getLayer().getBytes(UTF_8);
            out.put((byte) name.length).put(name).putInt(layer.getPacks().size());
            layer.getPacks().copyTo(out);
        }
    }
}

package dev.meander.server;

import com.google.common.collect.EvictingQueue;
import dev.meander.protocol.Link;
import dev.meander.protocol.LogText;
import dev.meander.wire.Drop;
import dev.meander.wire.IndexRequest;
import dev.meander.wire.Message;
import dev.meander.wire.PolicyRequest;
import java.util.Queue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs who asks for each drop or change of a policy, before it can begin. For any thread. */
final class DropLog {
    private static final Logger LOG = LoggerFactory.getLogger(DropLog.class);

    private record Asked(String layer, long id, String caller) {}

    /** A caller repeats its request until the drop is done. */
    private final Queue<Asked> recent = EvictingQueue.create(64);

    /** Its sender's address, and any id. */
    static String from(Link link, Message request) {
        return link.remoteAddress()
                + LogText.ofRequest(request.getRequestIdsCount() == 0 ? "" : request.getRequestIds(0));
    }

    synchronized void admitted(Drop drop, String caller, String from) {
        Asked asked = new Asked(LogText.quote(drop.getLayer()), drop.getId(), caller);
        if (drop.getStamp() != 0 && !recent.contains(asked)) {
            recent.add(asked);
            LOG.info("Drop of the layer {} asked for by {} at {}", asked.layer, caller, from);
        }
    }

    void admitted(IndexRequest index, String caller, String from) {
        LOG.info(
                "Index of the layer {} by {} {} by {} at {}",
                LogText.quote(index.getLayer()),
                LogText.quote(index.getChange().getField()),
                index.getChange().getRemoves() ? "removed" : "asked for",
                caller,
                from);
    }

    void admitted(PolicyRequest policy, String caller, String from) {
        LOG.info(
                "Protection of the layer {} {} by {} at {}",
                LogText.quote(policy.getLayer()),
                policy.getChange().getProtects() ? "asked for" : "lifted",
                caller,
                from);
    }
}

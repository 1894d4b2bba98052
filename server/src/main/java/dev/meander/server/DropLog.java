package dev.meander.server;

import com.google.common.collect.EvictingQueue;
import dev.meander.protocol.Link;
import dev.meander.protocol.LogText;
import dev.meander.wire.Drop;
import dev.meander.wire.IndexRequest;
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

    synchronized void admitted(Drop drop, String caller, Link link) {
        Asked asked = new Asked(LogText.quote(drop.getLayer()), drop.getId(), caller);
        if (drop.getStamp() != 0 && !recent.contains(asked)) {
            recent.add(asked);
            LOG.info("Drop of the layer {} asked for by {} at {}", asked.layer, caller, link.remoteAddress());
        }
    }

    void admitted(IndexRequest index, String caller, Link link) {
        LOG.info(
                "Index of the layer {} by {} {} by {} at {}",
                LogText.quote(index.getLayer()),
                LogText.quote(index.getChange().getField()),
                index.getChange().getRemoves() ? "removed" : "asked for",
                caller,
                link.remoteAddress());
    }

    void admitted(PolicyRequest policy, String caller, Link link) {
        LOG.info(
                "Protection of the layer {} {} by {} at {}",
                LogText.quote(policy.getLayer()),
                policy.getChange().getProtects() ? "asked for" : "lifted",
                caller,
                link.remoteAddress());
    }
}

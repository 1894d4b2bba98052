package dev.meander.sim;

import dev.meander.protocol.ChangeRecords;
import dev.meander.sim.cluster.SimCluster;
import dev.meander.sim.world.Computer;
import dev.meander.wire.Message;
import dev.meander.wire.PeerBatch;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;

/** Counts the messages that are sent in a cluster, and their bytes, by kind. */
final class MessageCounts {
    private final Map<String, LongSummaryStatistics> bytesByKind = new TreeMap<>();
    private final Runnable stop;

    MessageCounts(SimCluster cluster) {
        stop = cluster.network.tap(this::count);
    }

    /** Only of those that one computer sends or gets. */
    MessageCounts(SimCluster cluster, Computer computer) {
        stop = cluster.network.tap((from, to, message) -> {
            if (from == computer || to == computer) {
                count(from, to, message);
            }
        });
    }

    /** The sizes of each kind's messages. */
    Map<String, LongSummaryStatistics> finish() {
        stop.run();
        return bytesByKind;
    }

    private void count(Computer from, Computer to, Message message) {
        bytesByKind
                .computeIfAbsent(kindOf(message), _ -> new LongSummaryStatistics())
                .accept(message.getSerializedSize());
    }

    private static String kindOf(Message message) {
        PeerBatch batch = message.getPeer();
        if (batch.hasPairReport() || batch.getPairReportHeard() != 0) {
            return "pair_report";
        }
        if (batch.getHello() || batch.hasTestimony()) {
            return "testimony";
        }
        if (message.hasStep() && ChangeRecords.isEmpty(message.getStep())) {
            return message.getStep().getRange() == 0 ? "link_ping" : "probe";
        }
        Enum<?> body = message.hasControl() ? message.getControl().getBodyCase() : message.getBodyCase();
        return body.name().toLowerCase(Locale.ROOT);
    }
}

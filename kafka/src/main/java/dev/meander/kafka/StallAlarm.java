package dev.meander.kafka;

import com.google.common.util.concurrent.AbstractScheduledService;
import dev.meander.client.ChangePage;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceConnectorContext;

/**
 * Fails a connector whose saved offsets stand still though the cluster and Kafka answer. Its heartbeats would move them. A task
 * cannot tell, since its thread waits in the producer, without end if a topic is missing.
 */
final class StallAlarm extends AbstractScheduledService {
    /** Looks are counted, and not time, since one lasts as long as an outage of Kafka does. */
    private static final int LOOKS = 6;

    private final SourceConfig config;
    private final SourceConnectorContext context;
    private final Map<Integer, Map<String, Object>> offsets = new HashMap<>();
    private final Map<Integer, Integer> looksSinceMove = new HashMap<>();

    StallAlarm(SourceConfig config, SourceConnectorContext context) {
        this.config = config;
        this.context = context;
    }

    @Override
    protected Scheduler scheduler() {
        Duration gap = Duration.ofMillis(config.getLong(SourceConfig.STALL)).dividedBy(LOOKS);
        return Scheduler.newFixedDelaySchedule(gap, gap);
    }

    @Override
    protected void runOneIteration() {
        try (MeanderClient client = config.connect()) {
            ChangePage unused = client.changes(config.feed().beforeSnapshot());
            for (int slice = 0; slice < config.getInt(SourceConfig.SLICES) && isRunning(); slice++) {
                lookAt(slice);
            }
        } catch (MeanderException | ConnectException outage) {
            looksSinceMove.clear();
        }
    }

    private void lookAt(int slice) {
        Map<String, Object> offset = context.offsetStorageReader().offset(MeanderSourceTask.partitionOf(slice));
        if (!Objects.equals(offset, offsets.put(slice, offset))) {
            looksSinceMove.remove(slice);
        } else if (looksSinceMove.merge(slice, 1, Integer::sum) >= LOOKS && isRunning()) {
            // Connect does not stop a connector that has failed.
            stopAsync();
            context.raiseError(new ConnectException(
                    "Connect has saved no offset of task %d for %s. See that the task runs, that the topics %s and %s exist, and that the worker's offset.flush.interval.ms is shorter. Then restart the connector."
                            .formatted(
                                    slice,
                                    SourceConfig.STALL,
                                    config.getString(SourceConfig.TOPIC),
                                    config.heartbeatTopic())));
        }
    }
}

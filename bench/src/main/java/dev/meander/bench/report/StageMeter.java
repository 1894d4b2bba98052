package dev.meander.bench.report;

import com.google.common.collect.ImmutableMap;
import dev.meander.bench.report.Tally.Count;
import dev.meander.client.ClientStage;
import dev.meander.client.MeanderClient;
import java.util.List;

/** The time that the reads of some clients spend in each stage. */
public final class StageMeter {
    static final ImmutableMap<ClientStage, Count> SUMS = ImmutableMap.of(
            ClientStage.READ_QUEUE, Count.READ_QUEUE_MICROS,
            ClientStage.READ_REPLY, Count.READ_REPLY_MICROS,
            ClientStage.READ_WITNESS, Count.READ_WITNESS_MICROS);

    private final List<MeanderClient> clients;
    private final Tally told = new Tally();

    public StageMeter(List<MeanderClient> clients) {
        this.clients = clients;
    }

    public void addSinceLastCall(Tally tally) {
        SUMS.forEach((stage, count) -> {
            long nanos = clients.stream()
                    .mapToLong(client -> client.async().stageTimes().sumNanos(stage))
                    .sum();
            long more = nanos / 1000 - told.count(count);
            told.add(count, more);
            tally.add(count, more);
        });
    }
}

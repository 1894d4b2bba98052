package dev.meander.bench;

import static com.google.common.base.Preconditions.checkArgument;

import dev.meander.bench.world.Shard;
import dev.meander.client.ClientOptions;
import dev.meander.client.MeanderClient;
import dev.meander.launch.ClusterOptions;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that say which cluster is driven, through how many clients, and which part of the work is ours. */
final class ClientsOptions {
    private static final int MAX_CLIENTS = 256;

    /** Clients that close together. */
    record Clients(List<MeanderClient> all) implements AutoCloseable {
        @Override
        public void close() {
            all.forEach(MeanderClient::close);
        }
    }

    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Option(names = "--clients", paramLabel = "N", description = "Client instances. Default: 1.")
    private int count = 1;

    @Option(names = "--threads", paramLabel = "N", description = "The most threads of each. Default: the client's own.")
    private @Nullable Integer threads;

    @Option(names = "--shard", paramLabel = "I/N", description = "Do part I (from 0) of the work of N processes.")
    private String shard = Shard.WHOLE.toString();

    @Option(names = "--no-hedging", description = "Never ask a second replica because the first is slow.")
    private boolean noHedging;

    Shard shard() {
        return Shard.parse(shard);
    }

    Clients connect() {
        checkArgument(count >= 1 && count <= MAX_CLIENTS, "--clients must be from 1 to %s", MAX_CLIENTS);
        ClientOptions usual = cluster.clientOptions().withHedging(!noHedging);
        ClientOptions options = threads == null ? usual : usual.withThreads(threads);
        Clients clients = new Clients(new ArrayList<>());
        try {
            while (clients.all().size() < count) {
                clients.all().add(cluster.connect(options));
            }
            return clients;
        } catch (RuntimeException e) {
            clients.close();
            throw e;
        }
    }

    /** None unless the cluster is local. Only shard 0 counts them, so that merged results do so once. */
    List<ProcessHandle> servers() {
        return cluster.local().filter(_ -> shard().index() == 0).stream()
                .flatMap(local -> local.names().stream().flatMap(name -> local.process(name).stream()))
                .toList();
    }
}

package dev.meander.bench.peers;

import dev.meander.bench.traffic.Operation.Query;
import dev.meander.bench.world.Shard;
import dev.meander.bench.world.Stock;
import dev.meander.bench.world.World;
import dev.meander.client.Answer;
import dev.meander.client.Item;
import dev.meander.client.MeanderClient;
import dev.meander.client.Write;
import dev.meander.launch.LocalCluster;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;

/** Three servers with their defaults, through one Java client. */
final class MeanderStore implements MixStore {
    private final LocalCluster cluster;
    private final MeanderClient client;

    MeanderStore(Programs programs, World world) throws IOException {
        cluster = Meander.start(programs);
        client = cluster.connect();
        programs.onClose(client::close);
        new Stock(world, Shard.WHOLE, List.of(client), _ -> {}).load();
    }

    @Override
    public CompletableFuture<List<Item>> ask(Query query) {
        // As for the peers, a large answer is decoded on another thread than the one that reads the sockets.
        Executor decoder = query.layer() == null ? ForkJoinPool.commonPool() : Runnable::run;
        return client.async().search(query.search()).thenApplyAsync(Answer::items, decoder);
    }

    @Override
    public CompletableFuture<?> write(Put put) {
        Item item = put.item();
        return client.async()
                .write(
                        item == null
                                ? Write.delete(put.layer(), put.id())
                                : Write.put(put.layer(), put.id(), item.lat(), item.lon(), item.value()));
    }

    /** The undoing was a burst of writes, whose checkpoint is still to come. */
    @Override
    public void settle() throws InterruptedException {
        Thread.sleep(1000);
    }

    /** While Java compiles. */
    @Override
    public double warmUpSeconds() {
        return 25;
    }

    @Override
    public double toleranceMeters() {
        return 0;
    }

    @Override
    public List<ProcessHandle> processes() {
        return cluster.names().stream()
                .map(name -> cluster.process(name).orElseThrow())
                .toList();
    }
}

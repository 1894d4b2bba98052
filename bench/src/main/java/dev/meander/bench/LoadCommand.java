package dev.meander.bench;

import dev.meander.bench.world.Stock;
import dev.meander.bench.world.World;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "load", description = "Load the generated items, unless they are there, and run nothing.")
final class LoadCommand implements Runnable {
    @Mixin
    private ClientsOptions target = new ClientsOptions();

    @Mixin
    private WorldOptions data = new WorldOptions();

    @Mixin
    private Output output = new Output();

    @Override
    public void run() {
        World world = data.world();
        try (ClientsOptions.Clients clients = target.connect()) {
            new Stock(world, target.shard(), clients.all(), output::progress).load();
        }
        output.print(Map.of("items", world.items()));
    }
}

package dev.meander.bench;

import dev.meander.bench.world.Layers;
import dev.meander.bench.world.World;
import dev.meander.client.internal.warm.MadeUpCluster;
import dev.meander.geo.Geo;
import dev.meander.geo.Key;
import dev.meander.net.NettyRuntime;
import dev.meander.net.Security;
import java.util.Random;

/**
 * Plays a large cluster on loopback, so that one machine can time a real client of it. It has the servers, the map and the delays, and
 * makes its answers up, so the bench finds them wrong. Run its main with the first port, the servers and the ranges, and then
 * {@code meander bench --items 200000000 --random-ids --no-load --no-undo --shard 1/200}. See journal/cold-clients.md.
 */
final class MockCluster {
    private static final long ITEMS = 200_000_000;
    private static final long READ_NANOS = 2_500_000;

    private MockCluster() {}

    public static void main(String[] args) throws InterruptedException {
        int firstPort = Integer.parseInt(args[0]);
        int ranges = Integer.parseInt(args[2]);
        NettyRuntime runtime = NettyRuntime.start("mock", Security.none(), Throwable::printStackTrace);
        MadeUpCluster cluster = new MadeUpCluster(runtime, READ_NANOS);
        for (int i = 0; i < Integer.parseInt(args[1]); i++) {
            String address = "127.0.0.1:" + (firstPort + i);
            runtime.listen(address, cluster.addServer(address));
        }
        World world = new World(1, ITEMS, 0, Layers.PEAK, true, 0);
        cluster.layOut(
                new Random(1)
                        .longs(ranges * 2L / 3, 0, ITEMS)
                        .mapToObj(world::position)
                        .map(at -> new Key(Geo.cell(at.lat(), at.lon()), 0)),
                ranges / 3);
        System.out.println("ready");
        Thread.currentThread().join();
    }
}

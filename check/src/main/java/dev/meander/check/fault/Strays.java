package dev.meander.check.fault;

import static dev.meander.check.history.Promise.DURABLE;
import static dev.meander.check.history.Promise.EXACT;

import dev.meander.check.history.Recorder;
import dev.meander.check.load.Tasks;
import dev.meander.client.ClientOptions;
import dev.meander.client.MeanderClient;
import dev.meander.launch.LocalCluster;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Another cluster answers at one of this cluster's addresses, as when an address is given out again. */
final class Strays {
    /** Each asks the addresses in an order of its own. */
    private static final int NEW_CLIENTS = 12;

    private final Rig rig;
    private final Recorder recorder;

    Strays(Rig rig, Recorder recorder) {
        this.rig = rig;
        this.recorder = recorder;
    }

    String takeAddressOf(String server, RandomGenerator random) {
        List<String> gateway = List.of(LocalCluster.GATEWAY);
        rig.kill(List.of(server));
        rig.withStrayAt(server, stray -> {
            rig.kill(gateway);
            rig.start(gateway);
            for (int i = 0; i < NEW_CLIENTS; i++) {
                Map<String, Long> seen = layers(ClientOptions.of(rig.cluster.addresses()));
                recorder.expect(EXACT, "a new client passed over another cluster", !seen.isEmpty(), "at " + server);
            }
            Tasks.sleep(random, 2000, 5000);
            Map<String, Long> taken = layers(stray.clientOptions());
            recorder.expect(DURABLE, "another cluster was sent no write", taken.isEmpty(), taken + " at " + server);
        });
        rig.start(List.of(server));
        return server;
    }

    private static Map<String, Long> layers(ClientOptions options) {
        try (MeanderClient client = MeanderClient.connect(options)) {
            return client.layers();
        }
    }
}

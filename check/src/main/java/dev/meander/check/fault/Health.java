package dev.meander.check.fault;

import static dev.meander.check.history.Promise.DURABLE;

import com.google.common.collect.Maps;
import dev.meander.check.history.Recorder;
import dev.meander.check.load.Tasks;
import dev.meander.check.load.Watcher;
import dev.meander.launch.LaunchException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Waits for full health after a fault, and sees which servers gave up their disks on the way. */
final class Health {
    private final Rig rig;
    private final Recorder recorder;
    private final Watcher watcher;

    /** Each server's id, which changes when it starts again empty. */
    private final Map<String, Long> ids = new HashMap<>();

    Health(Rig rig, Recorder recorder, Watcher watcher) {
        this.rig = rig;
        this.recorder = recorder;
        this.watcher = watcher;
    }

    void await() {
        List<String> servers = rig.servers();
        // The status may be from before the fault, so it has to stay good for a while.
        boolean healthy = Tasks.eventually(() -> {
            servers.forEach(rig.cluster::pid);
            return !Tasks.within(Duration.ofSeconds(1), () -> !watcher.isHealthy(servers));
        });
        if (!healthy) {
            throw new LaunchException("the cluster has not recovered: " + watcher.trouble());
        }
        Map<String, Long> now = watcher.ids();
        Map<String, ?> changed = Maps.difference(ids, now).entriesDiffering();
        recorder.expect(
                DURABLE, "recoveries in which no sound disk was given up", changed.isEmpty(), changed.toString());
        ids.putAll(now);
    }

    /** Until the next health, this server may give up its disk. */
    void allowRebuild(String server) {
        ids.remove(server);
    }

    void expectRebuild(String server, String what) {
        Long old = ids.remove(server);
        recorder.expect(
                DURABLE,
                what,
                Tasks.eventually(() -> !Objects.equals(watcher.ids().get(server), old)),
                server);
    }
}

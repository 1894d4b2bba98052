package dev.meander.server.range.history;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.meander.geo.Span;
import dev.meander.protocol.Calls;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.HistoryRecord;
import dev.meander.protocol.Link;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Network;
import dev.meander.protocol.Protocol;
import dev.meander.server.base.ClusterVersion;
import dev.meander.server.base.Counters;
import dev.meander.server.base.Services;
import dev.meander.server.base.VersionClock;
import dev.meander.server.config.Settings;
import dev.meander.storage.Changes;
import dev.meander.storage.Disk;
import dev.meander.testkit.StillLoop;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class OldHistoryTest extends StillLoop implements Loop, Network {
    private static final long BUSY = 1;
    private static final long QUIET = 2;

    private final Map<Long, byte[]> file = new HashMap<>();
    private final ArrayDeque<Runnable> reads = new ArrayDeque<>();

    @Test
    void aSmallLayerIsSparedInBlocksThatDoNotSayHowLargeItIs() {
        Map<Long, byte[]> manifest = new HashMap<>();
        for (long serial = 0, offset = 0; offset < 1_200_000; serial++) {
            Block block = new Block(serial, offset);
            for (int i = 0; i < 100; i++) {
                block.add(HistoryRecord.breakOf(1 + 100 * serial + i, Span.GROUND, i == 0 ? QUIET : BUSY), 0);
            }
            manifest.put(
                    (1 << 15) + serial,
                    block.save(new Changes(), 1).toBuilder()
                            .clearLayerBytes()
                            .build()
                            .toByteArray());
            file.put(offset, Arrays.copyOf(requireNonNull(block.bytes()), block.length()));
            offset = block.end();
        }
        ClusterVersion version = new ClusterVersion(Protocol.SERVERS.versions, true, 0);
        Services services = new Services(
                1,
                this,
                new Calls(this, this),
                new ClusterMap(1),
                new Settings(Map.of("history.mb", "1")),
                new VersionClock(this),
                new Counters(),
                version);
        HistoryLog log = new HistoryLog(services, disk(), manifest);

        for (int tick = 0; tick < 10; tick++) {
            log.tick(new Changes(), 0);
            while (!reads.isEmpty()) {
                reads.remove().run();
            }
        }

        assertThat(log.bytes()).isLessThanOrEqualTo(1 << 20);
        assertThat(log.coverage().trimmed(BUSY)).isPositive();
        assertThat(log.coverage().trimmed(QUIET)).isZero();
    }

    @SuppressWarnings("unchecked")
    private Disk disk() {
        return Reflection.newProxy(Disk.class, (_, method, arguments) -> switch (method.getName()) {
            case "hasRoom" -> true;
            case "readHistory" ->
                reads.add(
                        () -> ((Consumer<byte[]>) arguments[2]).accept(requireNonNull(file.get((Long) arguments[0]))));
            default -> throw new AssertionError(method);
        });
    }

    @Override
    public Link connect(String address, Link.Handler handler) {
        throw new AssertionError("it calls nobody");
    }

    @Override
    public void listen(String address, Link.Handler handler) {}
}

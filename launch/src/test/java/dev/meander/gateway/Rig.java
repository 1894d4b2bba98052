package dev.meander.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import dev.meander.client.ClientOptions;
import dev.meander.client.MeanderClient;
import dev.meander.client.Outcome;
import dev.meander.client.Write;
import dev.meander.launch.LocalCluster;
import dev.meander.net.Security;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/** Real server processes with a gateway in this JVM. Tests get a shared one as a parameter, and keep to own layers. */
final class Rig implements AutoCloseable {
    final LocalCluster cluster;
    final Gateway gateway;
    final MeanderClient client;
    final Http http;

    Rig(int nodes, Map<String, String> settings) {
        try {
            cluster = LocalCluster.create(Files.createTempDirectory("meander-gateway"), nodes, 0, settings, true);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        cluster.start();
        gateway = gateway(Duration.ofSeconds(10), 256 << 20);
        client = cluster.connect();
        http = new Http(gateway);
    }

    Gateway gateway(Duration timeout, long bufferBytes) {
        ClientOptions options = ClientOptions.of(cluster.addresses()).withTimeout(timeout);
        return Gateway.start(new GatewayConfig(options, "127.0.0.1:0", "127.0.0.1:0", 2, Security.none(), bufferBytes));
    }

    void signal(String process, String name) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("kill", "-" + name, "" + cluster.pid(process))
                        .start()
                        .waitFor())
                .isZero();
    }

    int respPort() {
        return gateway.respAddress().getPort();
    }

    /** Scatters items 0, 1... over the square degree north-east of the point. */
    static void fill(MeanderClient client, String layer, int count, double lat, double lon, String text) {
        SplittableRandom random = new SplittableRandom(count);
        byte[] value = text.getBytes(UTF_8);
        List<Write> writes = IntStream.range(0, count)
                .mapToObj(i -> Write.put(layer, "" + i, lat + random.nextDouble(), lon + random.nextDouble(), value))
                .toList();
        Lists.partition(writes, 2000)
                .forEach(batch -> assertThat(client.batch(batch)).allMatch(Outcome::saved));
    }

    static void await(String what, BooleanSupplier condition) {
        long deadline = System.nanoTime() + Duration.ofSeconds(60).toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() - deadline).as(what).isNegative();
            LockSupport.parkNanos(20_000_000);
        }
    }

    /** Skips the test if the program is not on the PATH. */
    static Path program(String name) {
        Optional<Path> found = Splitter.on(File.pathSeparator)
                .splitToStream(System.getenv("PATH"))
                .map(folder -> Path.of(folder, name))
                .filter(Files::isExecutable)
                .findFirst();
        assumeTrue(found.isPresent(), name + " is not installed");
        return found.get();
    }

    @Override
    public void close() throws IOException {
        client.close();
        gateway.close();
        cluster.kill();
        try (Stream<Path> files = Files.walk(cluster.dir())) {
            files.sorted(Comparator.reverseOrder())
                    .forEach(file -> file.toFile().delete());
        }
    }

    static final class Shared implements ParameterResolver {
        @Override
        public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
            return parameter.getParameter().getType() == Rig.class;
        }

        @Override
        public Rig resolveParameter(ParameterContext parameter, ExtensionContext context) {
            return context.getRoot()
                    .getStore(ExtensionContext.Namespace.GLOBAL)
                    .getOrComputeIfAbsent(Rig.class, key -> new Rig(3, Map.of("range.max-items", "5000")), Rig.class);
        }
    }
}

package dev.meander.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.meander.launch.Ports;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;

/** A broker and a Connect worker, each a process on loopback. The worker finds the connector only in its plugin folder, if the build has come as far as making that. */
final class RealKafka implements AutoCloseable {
    private static final Path PLUGINS = Path.of("target/plugins").toAbsolutePath();

    final String broker = Ports.anyFree();
    final String worker = "http://" + Ports.anyFree();

    private final Path dir;
    private final List<Process> processes = new ArrayList<>();

    RealKafka(Path dir) {
        this.dir = dir;
    }

    void startBroker() throws IOException, InterruptedException {
        Path config = Files.writeString(
                dir.resolve("broker.properties"), """
                process.roles=broker,controller
                node.id=1
                listeners=PLAINTEXT://%1$s,CONTROLLER://%2$s
                controller.listener.names=CONTROLLER
                controller.quorum.voters=1@%2$s
                log.dirs=%3$s
                num.partitions=3
                auto.create.topics.enable=false
                group.initial.rebalance.delay.ms=0
                offsets.topic.replication.factor=1
                offsets.topic.num.partitions=1
                transaction.state.log.replication.factor=1
                transaction.state.log.num.partitions=1
                transaction.state.log.min.isr=1
                """.formatted(broker, Ports.anyFree(), dir.resolve("broker")));
        assertThat(start("kafka.tools.StorageTool", "format", "--cluster-id=" + Uuid.randomUuid(), "--config=" + config)
                        .waitFor())
                .isZero();
        start("kafka.Kafka", config.toString());
    }

    @CanIgnoreReturnValue
    Process startWorker(boolean withTransactions) throws IOException {
        Path config = Files.writeString(dir.resolve("worker.properties"), """
                bootstrap.servers=%s
                listeners=%s
                plugin.path=%s
                plugin.discovery=service_load
                exactly.once.source.support=%s
                group.id=connect
                session.timeout.ms=6000
                heartbeat.interval.ms=1000
                scheduled.rebalance.max.delay.ms=0
                key.converter=org.apache.kafka.connect.json.JsonConverter
                value.converter=org.apache.kafka.connect.storage.StringConverter
                config.storage.topic=configs
                config.storage.replication.factor=1
                offset.storage.topic=offsets
                offset.storage.replication.factor=1
                offset.storage.partitions=1
                status.storage.topic=statuses
                status.storage.replication.factor=1
                """.formatted(
                        broker, worker, PLUGINS, withTransactions ? "enabled" : "disabled"));
        return start("org.apache.kafka.connect.cli.ConnectDistributed", config.toString());
    }

    @CanIgnoreReturnValue
    private Process start(String... mainAndArguments) throws IOException {
        String libraries = Splitter.on(File.pathSeparator)
                .splitToStream(System.getProperty("java.class.path"))
                .filter(entry -> Files.notExists(PLUGINS)
                        || (entry.endsWith(".jar") && !new File(entry).getName().startsWith("meander-")))
                .collect(Collectors.joining(File.pathSeparator));
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        List<String> command = new ArrayList<>(List.of(java, "-Xmx512m", "-XX:TieredStopAtLevel=1", "-cp", libraries));
        command.addAll(List.of(mainAndArguments));
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(
                        dir.resolve("process" + processes.size() + ".log").toFile())
                .start();
        processes.add(process);
        return process;
    }

    @Override
    public void close() {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
    }
}

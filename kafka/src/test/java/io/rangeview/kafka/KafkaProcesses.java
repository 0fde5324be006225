package io.rangeview.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;

/** One broker and one distributed worker, as processes on a loopback address. */
final class KafkaProcesses implements AutoCloseable {
    /** The worker must find these in the plugin's directory. */
    private static final Pattern PLUGIN_LIBRARY =
            Pattern.compile(".*/(rangeview-|java-driver|native-protocol|netty-)[^/]*|.*/target/classes");

    private final Path directory;
    private final String host;
    private final List<Process> processes = new ArrayList<>();

    KafkaProcesses(Path directory, String host) {
        this.directory = directory;
        this.host = host;
    }

    String getBrokerAddress() {
        return host + ":19092";
    }

    URI getWorkerUri() {
        return URI.create("http://" + host + ":18083");
    }

    void startBroker() throws IOException, InterruptedException {
        Path file = Files.writeString(directory.resolve("broker.properties"), """
                process.roles=broker,controller
                node.id=1
                listeners=PLAINTEXT://%1$s,CONTROLLER://%2$s:19093
                controller.listener.names=CONTROLLER
                controller.quorum.voters=1@%2$s:19093
                log.dirs=%3$s
                group.initial.rebalance.delay.ms=0
                group.min.session.timeout.ms=1000
                offsets.topic.replication.factor=1
                offsets.topic.num.partitions=1
                transaction.state.log.replication.factor=1
                transaction.state.log.min.isr=1
                transaction.state.log.num.partitions=1
                """.formatted(
                        getBrokerAddress(), host, directory.resolve("broker")));
        assertThat(startJava(
                                "kafka.tools.StorageTool",
                                "format",
                                "-t",
                                Uuid.randomUuid().toString(),
                                "-c",
                                file.toString())
                        .waitFor())
                .isZero();
        startJava("kafka.Kafka", file.toString());
    }

    Process startWorker(boolean isExactlyOnce) throws IOException {
        Path file = Files.writeString(directory.resolve("worker.properties"), """
                bootstrap.servers=%s
                listeners=%s
                plugin.path=%s
                plugin.discovery=service_load
                group.id=connect
                exactly.once.source.support=%s
                offset.flush.interval.ms=3600000
                session.timeout.ms=4000
                heartbeat.interval.ms=1000
                scheduled.rebalance.max.delay.ms=0
                key.converter=org.apache.kafka.connect.json.JsonConverter
                key.converter.schemas.enable=false
                value.converter=org.apache.kafka.connect.json.JsonConverter
                value.converter.schemas.enable=false
                config.storage.topic=connect-configs
                config.storage.replication.factor=1
                offset.storage.topic=connect-offsets
                offset.storage.replication.factor=1
                offset.storage.partitions=1
                status.storage.topic=connect-status
                status.storage.replication.factor=1
                status.storage.partitions=1
                """.formatted(
                        getBrokerAddress(),
                        getWorkerUri(),
                        System.getProperty("rangeview.plugins"),
                        isExactlyOnce ? "enabled" : "disabled"));
        return startJava("org.apache.kafka.connect.cli.ConnectDistributed", file.toString());
    }

    @Override
    public void close() {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
    }

    private Process startJava(String mainClass, String... arguments) throws IOException {
        String classPath = Pattern.compile(File.pathSeparator)
                .splitAsStream(System.getProperty("java.class.path"))
                .filter(PLUGIN_LIBRARY.asMatchPredicate().negate())
                .collect(Collectors.joining(File.pathSeparator));
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                classPath,
                mainClass));
        command.addAll(List.of(arguments));
        processes.add(new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(Path.of("target", mainClass + ".log").toFile())
                .start());
        return processes.getLast();
    }
}

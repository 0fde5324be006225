package io.rangeview.simulation.cluster;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.BackupOptions;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.cluster.metadata.RecordedMetadataLog;
import io.rangeview.cluster.role.Grant;
import io.rangeview.cluster.role.Permission;
import io.rangeview.cluster.role.Role;
import io.rangeview.codec.Encodable;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.codec.Json;
import io.rangeview.coordinator.subscription.SubscriptionCursor;
import io.rangeview.replication.EncodableRaftMessage;
import io.rangeview.request.ReadRequest;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.SimulatedTransport;
import io.rangeview.simulation.cluster.VersionRecording.MessageSample;
import io.rangeview.simulation.subscription.Subscriber;
import io.rangeview.transport.Channel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.zip.GZIPOutputStream;
import org.slf4j.LoggerFactory;

/** Samples the traffic of simulated clusters for {@link RecordedVersionTest}. {@code scripts/record-version} runs it. */
public final class VersionRecorder {
    private static final List<Scenario> SCENARIOS = List.of(
            Scenario.CRASHES,
            Scenario.NETWORK,
            Scenario.PEER_COPY,
            Scenario.DRIFT,
            Scenario.WITNESS_LAYOUT_CHANGES,
            Scenario.SITES,
            Scenario.SLOW_NODES,
            Scenario.OVERRIDE,
            Scenario.MEMBERSHIP);
    private static final int MAX_SAMPLE_BYTES = 16 << 10;
    private static final int MAX_MESSAGES_PER_CHANNEL = 60;

    /** A message of a channel is examined only if fewer than this many had its length, because reflection is slow. */
    private static final int MAX_MESSAGES_PER_LENGTH = 50;

    private final List<ValueSample> values = new ArrayList<>();
    private final Set<String> fieldKinds = new HashSet<>();
    private final Map<Channel, SortedMap<Integer, byte[]>> messagesByChannel = new EnumMap<>(Channel.class);
    private final Map<List<Object>, Integer> examinedCounts = new HashMap<>();
    private final List<RecordedMetadataLog.Recorder> metadataRecorders = new ArrayList<>();

    /** Writes the recording to the directory {@code arguments[0]}. */
    public static void main(String[] arguments) throws IOException {
        ((Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME)).setLevel(Level.OFF);
        byte[] content = Json.encode(new VersionRecorder().recordTraffic());
        try (var output =
                new GZIPOutputStream(Files.newOutputStream(Path.of(arguments[0], VersionRecording.FILE_NAME)))) {
            output.write(content);
        }
    }

    private VersionRecording recordTraffic() {
        for (int index = 0; index < SCENARIOS.size(); index++) {
            ClusterSimulation simulation = new ClusterSimulation(
                    SCENARIOS.get(index), Workload.values()[index % Workload.values().length], index);
            observeCluster(simulation.getCluster());
            simulation.run();
        }
        recordFencedSurvivors();
        recordStandbys();
        ShipmentCluster cluster = new ShipmentCluster(1, 4);
        observeCluster(cluster.getCluster());
        MessageFuzzTest.causeTrafficOnEveryChannel(cluster, new SplittableRandom(1));
        recordSubscription(cluster);
        for (MetadataCommand command : listOperatorCommands()) {
            cluster.waitFor(cluster.call(
                    cluster.getMachine(0), node -> node.getMetadataService().submit(command)));
        }
        return new VersionRecording(
                values,
                selectMessages(),
                metadataRecorders.stream()
                        .map(RecordedMetadataLog.Recorder::finishLog)
                        .toList(),
                VersionRecording.listDeclarations(values));
    }

    /** The queries continue a scan, and then wait. One of the coordinators is not the replica. */
    private static void recordSubscription(ShipmentCluster cluster) {
        Table view = ShipmentCluster.DRIVER_VIEW;
        KeyRange keys = KeyRange.ofPrefix(RowKeys.encodeRowKey(view, List.of(Values.encodeInt(5)), List.of()));
        for (Machine machine : cluster.getMachines()) {
            ReadRequest request = new ReadRequest(
                    view.id(), machine.getMetadata().schema().version(), keys, false, List.of(), 7, false);
            SubscriptionCursor cursor = null;
            for (int endCount = 0; endCount < 2; endCount += cursor.isAtEnd() ? 1 : 0) {
                SubscriptionCursor startCursor = cursor;
                cursor = cluster.waitFor(cluster.call(
                                machine, node -> Subscriber.startQuery(node.getDatabase(), view, request, startCursor)))
                        .cursor();
            }
        }
    }

    /** Planned stops and fenced survivors send messages of their own, and batches then stay unfinished. */
    private void recordFencedSurvivors() {
        for (long seed = 0; seed < 2; seed++) {
            ClusterSimulation simulation = new ClusterSimulation(Scenario.FENCED_SURVIVORS, Workload.LEDGER, seed);
            observeCluster(simulation.getCluster());
            simulation.run();
        }
    }

    /** A switchover and a failover. */
    private void recordStandbys() {
        for (long seed = 0; seed < 2; seed++) {
            ClusterSimulation simulation = new ClusterSimulation(Scenario.CRASHES, Workload.LEDGER, seed);
            observeCluster(simulation.getCluster());
            observeCluster(simulation.addStandby().getCluster());
            simulation.run();
        }
    }

    /** Returns commands that no simulated operator submits. */
    private static List<MetadataCommand> listOperatorCommands() {
        return List.of(
                new MetadataCommand.CreateRole(new Role("reader", null, List.of(), true)),
                new MetadataCommand.AlterRole("reader", null, true, null),
                new MetadataCommand.GrantPermission("reader", new Grant(Permission.READ, null)),
                new MetadataCommand.RevokePermissions("reader", List.of(Permission.READ), null, null),
                new MetadataCommand.ConfirmRoles(),
                new MetadataCommand.DropRole("reader"),
                new MetadataCommand.RecordFailedJob(
                        JobSpecification.createBackupJob(
                                JobKind.BACKUP, 1, BackupOptions.createForBackup("/backups", "", 0), false),
                        "no such directory"),
                new MetadataCommand.FinalizeUpgrade(FeatureVersions.SUPPORTED.latest() + 1));
    }

    private void observeCluster(SimulatedCluster cluster) {
        RecordedMetadataLog.Recorder metadataRecorder = new RecordedMetadataLog.Recorder();
        metadataRecorders.add(metadataRecorder);
        examinedCounts.clear();
        cluster.getNetwork().setObserver((channel, message) -> {
            if (channel == Channel.METADATA) {
                // The RPC frame is a lambda that has captured the body.
                ValueSample.readFields(message).values().forEach(metadataRecorder::observeMessage);
            }
            byte[] bytes = message.toBytes();
            if (bytes.length <= MAX_SAMPLE_BYTES
                    && examinedCounts.merge(List.of(channel, bytes.length), 1, Integer::sum)
                            <= MAX_MESSAGES_PER_LENGTH) {
                if (channel == Channel.RAFT) {
                    // A node takes another cluster's batch as proof of an old disk, and reads no further.
                    collectValues(EncodableRaftMessage.splitBatch(bytes));
                } else {
                    collectValues(message);
                    messagesByChannel
                            .computeIfAbsent(channel, _ -> new TreeMap<>())
                            .putIfAbsent(bytes.length, bytes);
                }
            }
        });
    }

    private void collectValues(Object value) {
        if (value instanceof List<?> list) {
            list.forEach(this::collectValues);
        } else if (value instanceof Record
                || (value instanceof Encodable && value.getClass().isHidden())) {
            ValueSample sample = ValueSample.createSample(value);
            if (sample != null && fieldKinds.addAll(sample.listFieldKinds())) {
                values.add(sample);
            }
            ValueSample.readFields(value).values().forEach(this::collectValues);
        }
    }

    private List<MessageSample> selectMessages() {
        SimulatedTransport receiver = VersionRecording.createReceiver();
        List<MessageSample> samples = new ArrayList<>();
        messagesByChannel.forEach((channel, messages) -> messages.values().stream()
                .map(bytes -> new MessageSample(channel, bytes))
                .filter(sample -> sample.isReadCompletely(receiver))
                .limit(MAX_MESSAGES_PER_CHANNEL)
                .forEach(samples::add));
        // An omitted message can have changed the receiver, such as its estimate of the sender's clock.
        for (int oldSize = 0; samples.size() != oldSize; ) {
            oldSize = samples.size();
            SimulatedTransport newReceiver = VersionRecording.createReceiver();
            samples.removeIf(sample -> !sample.isReadCompletely(newReceiver));
        }
        return samples;
    }
}

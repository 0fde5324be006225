package io.rangeview.simulation.cluster;

import static io.rangeview.simulation.backup.BackupFixtures.WHOLE_BACKUP;
import static io.rangeview.simulation.backup.BackupFixtures.awaitJob;
import static io.rangeview.simulation.backup.BackupFixtures.startJob;
import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static io.rangeview.simulation.cluster.ShipmentCluster.RANGE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.DiskUsage;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.codec.ByteReader;
import io.rangeview.codec.DecodingException;
import io.rangeview.metrics.Counters.Counter;
import io.rangeview.schema.Table;
import io.rangeview.simulation.ByteMutator;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.model.ModelRow;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.simulation.paging.ScanDirectoryTest;
import io.rangeview.transport.Channel;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Records the messages of a cluster, and delivers damaged copies to its running nodes. An exception other than a
 * decoding error in the handler ends the simulation, as it would stop a node. {@code -Dfuzz.seedCount} widens the run.
 *
 * <p>Raft messages are only truncated here. A changed one is usually a well-formed false statement, such as a second
 * leader of a term, which Raft does not tolerate; {@code MessageCodecTest} changes them for the decoder alone.
 * {@link Channel#STATUS} belongs to the server, and has its test there.
 */
final class MessageFuzzTest {
    private static final int ROW_COUNT = 40;
    private static final int WRITE_TAG = 0;
    private static final int MESSAGES_PER_CHANNEL = 1_000;
    private static final EnumSet<Channel> CHANNELS = EnumSet.complementOf(EnumSet.of(Channel.STATUS));

    private record Message(long senderId, long receiverId, Channel channel, byte[] bytes) {}

    private final Map<Channel, List<Message>> messagesByChannel = new EnumMap<>(Channel.class);
    private final Map<Channel, Integer> refusalCounts = new EnumMap<>(Channel.class);
    private ShipmentCluster cluster;
    private SplittableRandom random;
    private int nextDriver = 9;

    static LongStream listSeeds() {
        return LongStream.concat(LongStream.rangeClosed(1, Long.getLong("fuzz.seedCount", 2)), LongStream.of(9, 10));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsRowsUnchangedAfterTruncatedMessages(long seed) {
        recordMessages(seed);
        List<?> expectedRows = cluster.listRows(Shipments.TABLE);

        injectMessages(CHANNELS, message -> Arrays.copyOf(message.bytes(), random.nextInt(message.bytes().length)));

        cluster.assertConvergence(ROW_COUNT);
        assertThat(cluster.listRows(Shipments.TABLE)).isEqualTo(expectedRows);
        assertThat(cluster.sumCounter(Counter.DRIFTED_BASE_REPLICAS)).isZero();
    }

    /** A changed message can be a valid one, such as a write of other values, so this requires only consistency. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsServingAndConsistentAfterChangedMessages(long seed) {
        recordMessages(seed);

        Set<Channel> channels = EnumSet.copyOf(CHANNELS);
        channels.removeAll(List.of(Channel.RAFT, Channel.METADATA));
        injectMessages(channels, message -> {
            byte[] bytes = ByteMutator.mutateBytes(message.bytes(), random);
            return message.channel() == Channel.REQUEST ? replaceSessionId(bytes) : bytes;
        });

        cluster.runFor(Duration.ofSeconds(15));
        cluster.waitUntilHealthy();
        cluster.assertViewEqualsBase();
        cluster.getMachines().forEach(this::assertWritesAreStored);
        cluster.assertViewEqualsBase();
    }

    /** A changed report can describe another node, which then joins, so the cluster need not become healthy. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsServingAfterChangedMetadataMessages(long seed) {
        recordMessages(seed);

        injectMessages(EnumSet.of(Channel.METADATA), message -> ByteMutator.mutateBytes(message.bytes(), random));

        cluster.runFor(Duration.ofSeconds(5));
        cluster.getMachines().forEach(this::assertWritesAreStored);
    }

    @ParameterizedTest
    @ValueSource(strings = {"rack", "machine", "address"})
    void refusesANodeReportWithoutARequiredField(String fieldName) {
        recordMessages(1);
        Pattern field = Pattern.compile("\"" + fieldName + "\":\"[^\"]*\",");
        Function<Message, String> getText = message -> new String(message.bytes(), StandardCharsets.ISO_8859_1);
        // The other messages with a node's description are longer.
        Message report = messagesByChannel.get(Channel.METADATA).stream()
                .filter(message -> field.matcher(getText.apply(message)).find()
                        && !getText.apply(message).contains("JoinNode"))
                .min(Comparator.comparingInt(message -> message.bytes().length))
                .orElseThrow();
        String damagedText = field.matcher(getText.apply(report))
                .replaceFirst(match -> " ".repeat(match.group().length()));

        injectMessage(report, report.bytes());
        injectMessage(report, damagedText.getBytes(StandardCharsets.ISO_8859_1));

        cluster.runFor(Duration.ofSeconds(5));
        assertThat(refusalCounts).isEqualTo(Map.of(Channel.METADATA, 1));
        cluster.getMachines().forEach(this::assertWritesAreStored);
    }

    /**
     * Moves a forwarded write to a session of its own. With a future sequence number of a live session, it would be
     * taken for the first attempt of a later write, which would then be acknowledged without being applied.
     */
    private byte[] replaceSessionId(byte[] request) {
        try {
            ByteReader reader = new ByteReader(request);
            boolean isReply = reader.readBoolean();
            reader.readLong(); // The call id, the attempt and the range precede the tag.
            reader.readVarInt();
            reader.readVarInt();
            if (!isReply && reader.readByte() == WRITE_TAG && reader.getRemaining() >= Long.BYTES) {
                ByteBuffer.wrap(request).putLong(request.length - reader.getRemaining(), random.nextLong());
            }
        } catch (DecodingException _) {
            // The node must refuse it too.
        }
        return request;
    }

    /** Writes a new driver to every row through {@code machine}, and requires it in the table and the view. */
    private void assertWritesAreStored(Machine machine) {
        int driver = nextDriver++;
        cluster.writeRows(machine, ROW_COUNT, driver, 10);
        cluster.runFor(Duration.ofSeconds(2));
        for (Table table : List.of(Shipments.TABLE, DRIVER_VIEW)) {
            List<Integer> ids = cluster.getMachines().stream()
                    .flatMap(holder -> cluster.listStoredRows(holder, table).stream())
                    .map(ModelRow::values)
                    .filter(row -> Objects.equals(row.get(Shipments.DRIVER), driver) && row.get(Shipments.STOP) == 0)
                    .map(row -> row.get(Shipments.ID))
                    .toList();
            assertThat(ids)
                    .as("ids in %s with driver %d", table.name(), driver)
                    .containsAll(IntStream.range(0, ROW_COUNT).boxed().toList());
        }
    }

    private void recordMessages(long seed) {
        random = new SplittableRandom(seed);
        cluster = new ShipmentCluster(seed, 4);
        cluster.getCluster().getNetwork().setFilter((senderId, receiverId, channel, bytes) -> {
            messagesByChannel
                    .computeIfAbsent(channel, _ -> new ArrayList<>())
                    .add(new Message(senderId, receiverId, channel, bytes.clone()));
            return false;
        });
        causeTrafficOnEveryChannel(cluster, random);
        cluster.getCluster().getNetwork().setFilter((_, _, _, _) -> false);
        assertThat(messagesByChannel.keySet()).isEqualTo(CHANNELS);
    }

    /** Causes traffic on every channel: writes, reads, a build, a snapshot, a repair, a backup and load reports. */
    static void causeTrafficOnEveryChannel(ShipmentCluster cluster, SplittableRandom random) {
        cluster.writeRows(cluster.getMachine(0), ROW_COUNT, 1, 2_000);
        cluster.createView(DRIVER_VIEW);
        cluster.getMachine(3).replaceDisk(new SimulatedDisk(cluster.getSimulator()));
        cluster.getMachine(3).start();
        cluster.waitUntilHealthy();
        for (Machine machine : cluster.getMachines()) {
            cluster.writeRows(machine, ROW_COUNT, random.nextInt(5), 10);
            for (int range = 0; range < RANGE_COUNT; range++) {
                cluster.waitFor(cluster.startRead(machine, Shipments.TABLE, range, false));
                cluster.waitFor(cluster.startRead(machine, DRIVER_VIEW, range, true));
            }
        }
        cluster.getMachine(1).getDisk().setLatencyNanos(Duration.ofMillis(500).toNanos());
        cluster.getMachine(1).setDiskUsage(new DiskUsage(1 << 20, 0));
        cluster.writeRows(cluster.getMachine(0), ROW_COUNT, 5, 10);
        cluster.runFor(Duration.ofSeconds(2));
        cluster.getMachine(1).getDisk().setLatencyNanos(Duration.ofMillis(1).toNanos());
        cluster.getMachine(1).setDiskUsage(DiskUsage.UNLIMITED);
        cluster.runJob(JobKind.REPAIR, JobSpecification.ALL_VIEWS);
        UUID traceId = new UUID(1, cluster.getMachine(1).getDisk().getNodeId());
        cluster.getMachine(0).callNode(node -> {
            var _ = node.getDatabase().findTraceStore().fetchTrace(traceId);
            for (long scanId = 0; scanId < 16; scanId++) {
                var _ = node.getDatabase().sendScanRequest(ScanDirectoryTest.createFirstReport(scanId));
            }
        });
        awaitJob(cluster, startJob(cluster, JobKind.BACKUP, WHOLE_BACKUP));
        // It verifies the files, and then fails because the table exists.
        awaitJob(cluster, startJob(cluster, JobKind.RESTORE, WHOLE_BACKUP));
    }

    private void injectMessages(Set<Channel> channels, Function<Message, byte[]> damage) {
        for (int round = 0; round < MESSAGES_PER_CHANNEL; round++) {
            for (Channel channel : channels) {
                List<Message> messages = messagesByChannel.get(channel);
                Message message = messages.get(random.nextInt(messages.size()));
                injectMessage(message, damage.apply(message));
            }
            cluster.runFor(Duration.ofMillis(5));
        }
        assertThat(refusalCounts.keySet()).as("channels that refused a message").isEqualTo(channels);
    }

    private void injectMessage(Message message, byte[] damagedBytes) {
        for (Machine machine : cluster.getMachines()) {
            SimulatedProcess process = machine.getProcess();
            if (process.getNodeId() == message.receiverId()) {
                process.schedule(0, () -> {
                    if (!process.getTransport(0).injectMessage(message.senderId(), message.channel(), damagedBytes)) {
                        refusalCounts.merge(message.channel(), 1, Integer::sum);
                    }
                });
            }
        }
    }
}

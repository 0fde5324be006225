package io.rangeview.transport.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.ByteReader;
import io.rangeview.memory.MemoryAccount;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.SimulatedNetwork;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.Simulator;
import io.rangeview.transport.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TransferEndpointTest {
    private static final int CHUNK_COUNT = 300;
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final Simulator simulator = new Simulator(1);
    private final SimulatedNetwork network = new SimulatedNetwork(simulator);
    private final SimulatedProcess sourceProcess = startProcess(1);
    private final SimulatedProcess receiverProcess = startProcess(2);
    private final List<CountingSource> sources = new ArrayList<>();
    private final MemoryAccount memory = new MemoryAccount(1 << 30);
    private TransferEndpoint receiver;

    @BeforeEach
    void connectEndpoints() {
        startSourceEndpoint();
        receiver = createEndpoint(receiverProcess, (_, _) -> null);
        receiverProcess.getTransport(0).setPeerAddresses(List.of(sourceProcess.getAddress()));
        simulator.runFor(Duration.ofSeconds(1));
    }

    @Test
    void readsAndDeliversEachChunkOnceAlthoughAFifthOfTheMessagesAreLost() {
        network.setFilter((_, _, _, _) -> simulator.drawBoolean(0.2));

        RecordingSink sink = new RecordingSink(true);
        simulator.waitUntil("all chunks have arrived", TIMEOUT, () -> sink.numbers.size() == CHUNK_COUNT);

        assertThat(sink.numbers)
                .isEqualTo(IntStream.range(0, CHUNK_COUNT).boxed().toList());
        assertThat(sources).extracting(source -> source.readCount).containsExactly(CHUNK_COUNT);
        assertThat(sources.getFirst().closeCount).isOne();
    }

    @Test
    void stopsReadingWhileTheReceiverStoresNothingAndClosesTheSourceWhenItDies() {
        RecordingSink sink = new RecordingSink(false);
        simulator.runFor(Duration.ofSeconds(30));
        assertThat(sources.getFirst().readCount).isEqualTo(16);
        assertThat(sink.failures).isEmpty();

        receiverProcess.kill();
        simulator.runFor(Duration.ofSeconds(3));

        assertThat(sources.getFirst().closeCount).isOne();
        assertThat(sources.getFirst().releasedNumbers).hasSize(16).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @CsvSource({"30, 64", "500, 80"})
    void widensTheWindowWithTheDistanceUpToALimit(long distanceMillis, int expectedChunkCount) {
        sourceProcess
                .getTransport(0)
                .setDistanceNanos(Duration.ofMillis(distanceMillis).toNanos());
        RecordingSink sink = new RecordingSink(false);
        simulator.runFor(Duration.ofSeconds(5));

        assertThat(sink.numbers).hasSize(expectedChunkCount);
    }

    @Test
    void readsOneChunkAtATimeWhileTheAccountIsFull() {
        memory.addBytes(memory.getMaxBytes());
        RecordingSink sink = new RecordingSink(false);
        simulator.runFor(Duration.ofSeconds(5));

        assertThat(sink.numbers).hasSize(1);
        assertThat(memory.getUsedBytes()).isGreaterThan(memory.getMaxBytes());
    }

    @Test
    void finishesAndReleasesItsChunksAlthoughTheAccountIsFull() {
        memory.addBytes(memory.getMaxBytes());
        RecordingSink sink = new RecordingSink(true);
        simulator.runFor(TIMEOUT);

        assertThat(sink.numbers).hasSize(CHUNK_COUNT);
        assertThat(memory.getUsedBytes()).isEqualTo(memory.getMaxBytes());
    }

    @Test
    void refusesAsBusyBeyondItsLimitOfSources() {
        RecordingSink first = new RecordingSink(false);
        RecordingSink second = new RecordingSink(false);
        simulator.runFor(Duration.ofSeconds(1));

        assertThat(first.failures).isEmpty();
        assertThat(second.failures).containsExactly(true);
    }

    @Test
    void neverContinuesFromASourceThatADelayedRequestHasOpened() {
        List<byte[]> requests = new ArrayList<>();
        network.setFilter((_, _, _, bytes) -> bytes[0] == TransferMessage.OPEN_TAG && !requests.add(bytes.clone()));
        RecordingSink sink = new RecordingSink(false);
        simulator.runFor(Duration.ofSeconds(1));

        startSourceEndpoint();
        receiverProcess.schedule(0, () -> {
            receiverProcess
                    .getTransport(0)
                    .send(sourceProcess.getNodeId(), Channel.SNAPSHOT, writer -> writer.writeRaw(requests.getFirst()));
            sink.acknowledgements.forEach(Runnable::run);
        });
        simulator.runFor(Duration.ofSeconds(10));

        assertThat(sources).hasSize(2);
        assertThat(sink.numbers).hasSize(16);
        assertThat(sink.failures).containsExactly(false);
    }

    /** Replaces the channel's handler, as a restart would. */
    private void startSourceEndpoint() {
        createEndpoint(sourceProcess, (_, _) -> {
            sources.add(new CountingSource());
            return sources.getLast();
        });
    }

    private TransferEndpoint createEndpoint(SimulatedProcess process, TransferEndpoint.SourceFactory factory) {
        return new TransferEndpoint(process.getShard(0), process.getTransport(0), Channel.SNAPSHOT, 1, memory, factory);
    }

    private SimulatedProcess startProcess(int port) {
        InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
        return new SimulatedProcess(network, address, new SimulatedDisk(simulator), 1);
    }

    private final class CountingSource implements ChunkSource {
        final List<Integer> releasedNumbers = new ArrayList<>();
        int readCount;
        int closeCount;

        @Override
        public void readChunk(Consumer<Chunk> callback) {
            int number = readCount++;
            Chunk chunk = new Chunk(
                    writer -> writer.writeInt(releasedNumbers.contains(number) ? -1 : number),
                    Integer.BYTES,
                    readCount == CHUNK_COUNT,
                    () -> releasedNumbers.add(number));
            sourceProcess.getShard(0).loop().execute(() -> callback.accept(chunk));
        }

        @Override
        public void close() {
            closeCount++;
        }
    }

    /** Starts its transfer. */
    private final class RecordingSink implements ChunkSink {
        final List<Integer> numbers = new ArrayList<>();
        final List<Boolean> failures = new ArrayList<>();
        final List<Runnable> acknowledgements = new ArrayList<>();
        private final boolean isAcknowledging;

        RecordingSink(boolean isAcknowledging) {
            this.isAcknowledging = isAcknowledging;
            receiverProcess
                    .getShard(0)
                    .loop()
                    .execute(() -> receiver.startTransfer(sourceProcess.getNodeId(), _ -> {}, this));
        }

        @Override
        public void handleChunk(ByteReader content, Runnable acknowledgement) {
            numbers.add(content.readInt());
            if (isAcknowledging) {
                acknowledgement.run();
            } else {
                acknowledgements.add(acknowledgement);
            }
        }

        @Override
        public void handleFailure(boolean isSourceBusy) {
            failures.add(isSourceBusy);
        }
    }
}

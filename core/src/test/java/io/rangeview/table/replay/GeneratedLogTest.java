package io.rangeview.table.replay;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.table.changelog.RangeKeyspace;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ForkJoinPool;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Applies a million generated entries of format 7, and compares all results with those of release 0.5.0. Replicas of one build agree
 * with each other, so no chain would show a change of a record's bytes, a memory charge or an outcome.
 *
 * <p>{@link #main} has recorded the digests with that release's classes. Never record them with a later build.
 */
public final class GeneratedLogTest {
    private static final String RECORDING = "/recorded-logs/format-7-digests.bin";
    private static final int CONFLICT_LOG_COUNT = 128;
    private static final int TABLE_LOG_COUNT = 240;
    private static final int TABLE_LOG_ENTRY_COUNT = 3000;
    private static final int THREAD_COUNT = 3;

    /** Writes the recording to the file {@code arguments[0]}. */
    public static void main(String[] arguments) throws IOException {
        List<LogDigest> digests = Stream.of(listConflictLogs(), listTableLogs(), listLimitLogs())
                .flatMap(logs -> computeDigests(logs, THREAD_COUNT).stream())
                .toList();
        Files.write(
                Path.of(arguments[0]),
                new ByteWriter().writeList(digests, LogDigest::writeTo).toByteArray());
    }

    @Test
    void recordingHasAMillionEntries() throws IOException {
        assertThat(readRecording().values().stream()
                        .mapToInt(digest -> digest.inputBytes().length)
                        .sum())
                .isGreaterThanOrEqualTo(1_000_000);
    }

    @Test
    void conflictingWritesAndBatchesKeepTheirResults() throws IOException {
        assertRecordedDigests(computeDigests(listConflictLogs(), THREAD_COUNT));
    }

    @Test
    void writesToRandomTablesAndViewsKeepTheirResults() throws IOException {
        assertRecordedDigests(computeDigests(listTableLogs(), THREAD_COUNT));
    }

    @Test
    void writesAtTheLimitsKeepTheirResults() throws IOException {
        assertRecordedDigests(computeDigests(listLimitLogs(), 1));
    }

    private static void assertRecordedDigests(List<LogDigest> digests) throws IOException {
        Map<String, LogDigest> recording = readRecording();
        assertThat(digests).isNotEmpty();
        assertThat(digests.stream()
                        .map(digest -> digest.findDifference(requireNonNull(recording.get(digest.name()))))
                        .filter(Objects::nonNull))
                .as("differences from release 0.5.0")
                .isEmpty();
    }

    private static Map<String, LogDigest> readRecording() throws IOException {
        try (InputStream input = GeneratedLogTest.class.getResourceAsStream(RECORDING)) {
            return new ByteReader(input.readAllBytes())
                    .readList(LogDigest::readFrom).stream()
                            .collect(Collectors.toMap(LogDigest::name, digest -> digest));
        }
    }

    private static List<LogDigest> computeDigests(Map<String, Supplier<GeneratedLog>> logs, int threadCount) {
        try (ForkJoinPool pool = new ForkJoinPool(threadCount)) {
            return logs.entrySet().stream()
                    .map(log -> pool.submit(() -> DigestingRange.computeDigest(
                            log.getKey(), log.getValue().get())))
                    .toList()
                    .stream()
                    .map(task -> task.join())
                    .toList();
        }
    }

    private static Map<String, Supplier<GeneratedLog>> listConflictLogs() {
        return listSeededLogs(
                "conflicts", CONFLICT_LOG_COUNT, ReplayedRange.KEYSPACE, LogGenerator::generateFormat7Payloads);
    }

    private static Map<String, Supplier<GeneratedLog>> listTableLogs() {
        return listSeededLogs(
                "table",
                TABLE_LOG_COUNT,
                TableLogGenerator.KEYSPACE,
                seed -> TableLogGenerator.generatePayloads(seed, TABLE_LOG_ENTRY_COUNT));
    }

    private static Map<String, Supplier<GeneratedLog>> listSeededLogs(
            String namePrefix, int logCount, RangeKeyspace keyspace, IntFunction<List<byte[]>> generator) {
        Map<String, Supplier<GeneratedLog>> logs = new TreeMap<>();
        GeneratedLog.Mode[] modes = GeneratedLog.Mode.values();
        IntStream.range(0, logCount)
                .forEach(seed -> logs.put(
                        namePrefix + " " + seed,
                        () -> new GeneratedLog(keyspace, generator.apply(seed), modes[seed % modes.length])));
        return logs;
    }

    private static Map<String, Supplier<GeneratedLog>> listLimitLogs() {
        Map<String, Supplier<GeneratedLog>> logs = new TreeMap<>();
        for (String scenario : LimitLogGenerator.SCENARIOS.keySet()) {
            logs.put(
                    "limits of " + scenario,
                    () -> new GeneratedLog(
                            ReplayedRange.KEYSPACE,
                            LimitLogGenerator.generatePayloads(scenario),
                            GeneratedLog.Mode.SINGLE_ENTRIES));
        }
        return logs;
    }
}

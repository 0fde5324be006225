package io.rangeview.storage.range;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.storage.Family;
import io.rangeview.storage.IncomingFiles;
import io.rangeview.storage.RangeBounds;
import io.rangeview.storage.RangeCheckpoint;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.Stores;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.node.RocksStores;
import java.io.BufferedReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kills a process that flushes, extracts, copies, installs and drops ranges. {@code -Dkills.count} sets the number of kills. */
final class RangeKillTest {
    private static final List<String> STEPS = List.of("flush", "copy", "open", "install", "drop");
    private static final List<Integer> RANGES = List.of(0, 1);
    private static final int ROW_COUNT = 200;
    private static final int RECORD_COUNT = 2 * ROW_COUNT + 1;

    @TempDir
    Path root;

    @Test
    void eachRangeHasAllRecordsOfOneWriteAfterAKillInAnyStep() throws Exception {
        SplittableRandom random = new SplittableRandom(1);
        for (int killIndex = 0; killIndex < Integer.getInteger("kills.count", STEPS.size()); killIndex++) {
            // A new directory starts with extractions.
            Path directory = root.resolve("run" + killIndex / STEPS.size());
            String step = STEPS.get(killIndex % STEPS.size());
            int flushedVersion = killInStep(
                    directory, step, random.nextLong(TimeUnit.MILLISECONDS.toNanos(1L << random.nextInt(7))));

            try (RocksStores source = RangeFixture.openStores(directory.resolve("source"));
                    RocksStores target = RangeFixture.openStores(directory.resolve("target"))) {
                assertThat(source.getBaseRouter().listQuarantinedStores()).isEmpty();
                assertThat(target.getBaseRouter().listQuarantinedStores()).isEmpty();
                for (int range : RANGES) {
                    int sourceVersion = readVersion(source.getBaseStore(), range);
                    assertThat(sourceVersion).as("after a kill in %s", step).isGreaterThanOrEqualTo(flushedVersion);
                    assertThat(readVersion(target.getBaseStore(), range)).isLessThanOrEqualTo(sourceVersion);
                }
            }
        }
    }

    /** The process that is killed. Before each step, it prints the step's name and the last flushed version. */
    static void main(String[] arguments) {
        Stores source = RangeFixture.openStores(Path.of(arguments[0], "source")).getBaseStore();
        Stores target = RangeFixture.openStores(Path.of(arguments[0], "target")).getBaseStore();
        List.of(source, target).forEach(stores -> stores.startMaintenance((_, onGranted) -> onGranted.run()));
        int flushedVersion = RANGES.stream()
                .mapToInt(range -> readVersion(source, range))
                .min()
                .orElseThrow();
        while (true) {
            System.out.println("flush " + flushedVersion);
            for (int range : RANGES) {
                source.write(createRecords(range, flushedVersion + 1));
            }
            source.flush();
            int version = ++flushedVersion;
            RangeBounds bounds = RangeFixture.getBounds(RANGES.get(version % RANGES.size()));
            source.forRange(bounds)
                    .openCheckpoint()
                    .ifPresent(checkpoint ->
                            copyRange(checkpoint, target.forRange(bounds).openIncomingFiles(), version));
            if (version % 3 == 0) {
                System.out.println("drop " + version);
                target.write(RangeFixture.planDeletion(target, bounds));
                target.flush();
                RangeFixture.waitUntil(
                        "the range has no files", () -> !target.forRange(bounds).hasOwnFiles());
            }
        }
    }

    private static int killInStep(Path directory, String step, long delayNanos) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin/java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-XX:TieredStopAtLevel=1",
                        "-Djava.io.tmpdir=" + directory.getParent(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        RangeKillTest.class.getName(),
                        directory.toString())
                .redirectErrorStream(true)
                .start();
        List<String> lines = new ArrayList<>();
        try (BufferedReader output = process.inputReader()) {
            for (String line = output.readLine(); line != null; line = output.readLine()) {
                if (line.startsWith(step + " ")) {
                    LockSupport.parkNanos(delayNanos);
                    return Integer.parseInt(line.substring(step.length() + 1));
                }
                lines.add(line);
            }
            throw new AssertionError("the process has ended before " + step + ": " + lines);
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    private static void copyRange(RangeCheckpoint checkpoint, IncomingFiles files, int version) {
        try (checkpoint;
                files) {
            System.out.println("copy " + version);
            FileCopyTest.copyFiles(checkpoint, files, Long.MAX_VALUE);
            System.out.println("open " + version);
            files.openStore().close();
            System.out.println("install " + version);
            files.installStore();
        }
    }

    private static WriteSet createRecords(int range, int version) {
        byte[] value = new ByteWriter().writeInt(version).toByteArray();
        WriteSet writes = new WriteSet();
        for (int id = 0; id < ROW_COUNT; id++) {
            writes.put(Family.ROWS, RangeFixture.encodeRowKey(range, 1, id), value);
            writes.put(Family.LARGE_CELLS, RangeFixture.encodeRowKey(range, 1, id), Arrays.copyOf(value, 2000));
        }
        writes.put(Family.STATE, RangeFixture.encodeStateKey(range), value);
        return writes;
    }

    /** Returns the version that all records of the range must have, or 0 if it has none. */
    private static int readVersion(Stores stores, int range) {
        List<Integer> versions = new ArrayList<>();
        for (Family family : Family.values()) {
            for (var keys : RangeFixture.getBounds(range).listStoredKeys(stores, family)) {
                try (StoreIterator records = stores.openIterator(family, keys.start(), keys.end(), false, false)) {
                    while (records.next()) {
                        versions.add(new ByteReader(records.getValue()).readInt());
                    }
                }
            }
        }
        if (versions.isEmpty()) {
            return 0;
        }
        assertThat(versions).hasSize(RECORD_COUNT).containsOnly(versions.getFirst());
        return versions.getFirst();
    }
}

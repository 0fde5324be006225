package io.rangeview.cli.transfer;

import io.rangeview.cli.command.TablePart;
import io.rangeview.cli.console.FailureMessages;
import io.rangeview.cli.console.ProgressPrinter;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares a table in two clusters while both take writes. Scan threads read the same token intervals from both. A key
 * whose rows do not match goes to a {@link RowVerifier} on a virtual thread, so its settle time does not delay the scan.
 * {@link AmbiguousKeys} are collected first, and looked up in a further scan of the source.
 */
final class TableComparer {
    private static final int SPLITS_PER_WORKER = 8;
    private static final int KEY_SCAN_SPLIT_COUNT = 256;
    private static final int MAX_RUNNING_VERIFICATIONS = 1000;

    private final CellReader source;
    private final CellReader target;
    private final RowDifferences differences;
    private final RowVerifier verifier;
    private final AmbiguousKeys ambiguousKeys;
    private final @Nullable RowFixer fixer;
    private final ComparisonReport report;
    private final Semaphore verificationPermits = new Semaphore(MAX_RUNNING_VERIFICATIONS);
    private final ExecutorService verifiers = Executors.newVirtualThreadPerTaskExecutor();
    private final AtomicInteger finishedSplitCount = new AtomicInteger();

    /** Fails with the first failure of any task. */
    private final CompletableFuture<Boolean> completion = new CompletableFuture<>();

    private interface Task {
        void runTask() throws InterruptedException;
    }

    /** With a null {@code fixer}, differences are only reported. */
    TableComparer(
            CellReader source,
            CellReader target,
            TableLayout table,
            Duration settleTime,
            @Nullable RowFixer fixer,
            ComparisonReport report) {
        this.source = source;
        this.target = target;
        this.differences = new RowDifferences(table);
        this.ambiguousKeys = new AmbiguousKeys(table);
        this.verifier = new RowVerifier(source::readRow, target::readRow, differences, settleTime, Thread::sleep);
        this.fixer = fixer;
        this.report = report;
    }

    /** May be called once. */
    void compareRows(TablePart part, int concurrency, ProgressPrinter progress) throws InterruptedException {
        int splitCount = concurrency * SPLITS_PER_WORKER;
        ExecutorService scanners = Executors.newFixedThreadPool(
                concurrency, Thread.ofPlatform().daemon().factory());
        ExecutorService keyScanners =
                Executors.newFixedThreadPool(concurrency, Thread.ofVirtual().factory());
        try {
            for (int index = 0; index < splitCount; index++) {
                long startToken = part.getBoundary(index, splitCount);
                long endToken = part.getBoundary(index + 1, splitCount);
                submitTask(scanners, () -> {
                    scanSplit(startToken, endToken, keyScanners);
                    if (finishedSplitCount.incrementAndGet() == splitCount) {
                        verifyAmbiguousKeys(keyScanners);
                        verificationPermits.acquire(MAX_RUNNING_VERIFICATIONS);
                        completion.complete(true);
                    }
                });
            }
            awaitCompletion(splitCount, progress);
        } finally {
            scanners.shutdownNow();
            keyScanners.shutdownNow();
            verifiers.shutdownNow();
            // A fix ignores the interrupt, and is reported when it ends.
            verifiers.close();
        }
    }

    private void awaitCompletion(int splitCount, ProgressPrinter progress) throws InterruptedException {
        while (true) {
            try {
                completion.get(1, TimeUnit.SECONDS);
                return;
            } catch (TimeoutException _) {
                progress.reportProgress(
                        report.describeCounts() + " (" + 100 * finishedSplitCount.get() / splitCount + "%)");
            } catch (ExecutionException failure) {
                throw new TransferException(
                        "the comparison is incomplete: " + FailureMessages.describeFailure(failure), failure);
            }
        }
    }

    private void scanSplit(long startToken, long endToken, ExecutorService keyScanners) throws InterruptedException {
        RowCursor sourceCursor = source.openCursor(startToken, endToken);
        RowCursor targetCursor = target.openCursor(startToken, endToken);
        var matcher = new ScanMatcher(() -> readSourceRow(sourceCursor), targetCursor::readRow, differences, key -> {
            if (ambiguousKeys.isAmbiguous(key.size())) {
                addAmbiguousKey(key, keyScanners);
            } else {
                startVerification(key);
            }
        });
        matcher.matchRows();
    }

    private synchronized void addAmbiguousKey(List<ByteBuffer> key, ExecutorService keyScanners)
            throws InterruptedException {
        ambiguousKeys.addMismatch(key);
        if (ambiguousKeys.isFull()) {
            verifyAmbiguousKeys(keyScanners);
        }
    }

    private synchronized void verifyAmbiguousKeys(ExecutorService keyScanners) throws InterruptedException {
        if (ambiguousKeys.getMismatches().isEmpty()) {
            return;
        }
        List<Supplier<RowCursor>> scans = listKeyScans();
        var remainingScans = new CountDownLatch(scans.size());
        for (Supplier<RowCursor> scan : scans) {
            submitTask(keyScanners, () -> {
                RowCursor cursor = scan.get();
                for (var row = cursor.readRow(); row != null; row = cursor.readRow()) {
                    ambiguousKeys.addSourceKey(row.row().key());
                }
                remainingScans.countDown();
            });
        }
        remainingScans.await();
        for (AmbiguousKeys.Mismatch mismatch : ambiguousKeys.getMismatches()) {
            if (mismatch.sourceKeys().size() > 1) {
                report.addMergedRow(mismatch.key(), mismatch.sourceKeys().size());
            } else {
                startVerification(mismatch.getLookupKey());
            }
        }
        ambiguousKeys.clearMismatches();
    }

    private List<Supplier<RowCursor>> listKeyScans() {
        if (!ambiguousKeys.spansPartitions()) {
            return ambiguousKeys.listPartitionKeys().stream()
                    .<Supplier<RowCursor>>map(key -> () -> source.openPartitionCursor(key))
                    .toList();
        }
        return IntStream.range(0, KEY_SCAN_SPLIT_COUNT)
                .<Supplier<RowCursor>>mapToObj(index -> () -> source.openCursor(
                        TablePart.WHOLE.getBoundary(index, KEY_SCAN_SPLIT_COUNT),
                        TablePart.WHOLE.getBoundary(index + 1, KEY_SCAN_SPLIT_COUNT)))
                .toList();
    }

    private void startVerification(List<ByteBuffer> key) throws InterruptedException {
        verificationPermits.acquire();
        submitTask(verifiers, () -> {
            verifyRow(key);
            verificationPermits.release();
        });
    }

    private RowCursor.@Nullable ScannedRow readSourceRow(RowCursor cursor) {
        RowCursor.ScannedRow row = cursor.readRow();
        if (row != null) {
            report.countSourceRow();
        }
        return row;
    }

    private void verifyRow(List<ByteBuffer> key) throws InterruptedException {
        List<RowVerifier.Difference> rowDifferences = new ArrayList<>();
        var isFixed = new AtomicBoolean();
        try {
            verifier.verifyRow(key, difference -> {
                if (rowDifferences.isEmpty()) {
                    report.countDifferentRow(difference.isStable());
                }
                rowDifferences.add(difference);
                if (fixer == null || !difference.isStable()) {
                    return false;
                }
                try {
                    fixer.fixRow(difference);
                } catch (UnfixableRowException refusal) {
                    report.printLine(key, "not fixed, because " + refusal.getMessage());
                    return false;
                }
                if (!isFixed.getAndSet(true)) {
                    report.countFix();
                }
                return true;
            });
        } finally {
            if (!rowDifferences.isEmpty()) {
                report.printRow(rowDifferences);
            }
        }
    }

    private void submitTask(ExecutorService executor, Task task) {
        executor.execute(() -> {
            try {
                task.runTask();
            } catch (InterruptedException | RuntimeException | Error failure) {
                completion.completeExceptionally(failure);
            }
        });
    }
}

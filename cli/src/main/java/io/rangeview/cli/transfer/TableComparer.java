package io.rangeview.cli.transfer;

import io.rangeview.cli.command.TablePart;
import io.rangeview.cli.console.FailureMessages;
import io.rangeview.cli.console.ProgressPrinter;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Compares a table in two clusters while both take writes. Scan threads read the same token intervals from both. A key
 * whose rows do not match goes to a {@link RowVerifier} on a virtual thread, so its settle time does not delay the scan.
 */
final class TableComparer {
    private static final int SPLITS_PER_WORKER = 8;
    private static final int MAX_RUNNING_VERIFICATIONS = 1000;

    private final CellReader source;
    private final CellReader target;
    private final RowDifferences differences;
    private final RowVerifier verifier;
    private final @Nullable RowFixer fixer;
    private final ComparisonReport report;
    private final Semaphore verificationPermits = new Semaphore(MAX_RUNNING_VERIFICATIONS);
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
            RowDifferences differences,
            Duration settleTime,
            @Nullable RowFixer fixer,
            ComparisonReport report) {
        this.source = source;
        this.target = target;
        this.differences = differences;
        this.verifier = new RowVerifier(source::readRow, target::readRow, differences, settleTime, Thread::sleep);
        this.fixer = fixer;
        this.report = report;
    }

    /** May be called once. */
    void compareRows(TablePart part, int concurrency, ProgressPrinter progress) throws InterruptedException {
        int splitCount = concurrency * SPLITS_PER_WORKER;
        ExecutorService scanners = Executors.newFixedThreadPool(
                concurrency, Thread.ofPlatform().daemon().factory());
        ExecutorService verifiers = Executors.newVirtualThreadPerTaskExecutor();
        try {
            for (int index = 0; index < splitCount; index++) {
                long startToken = part.getBoundary(index, splitCount);
                long endToken = part.getBoundary(index + 1, splitCount);
                submitTask(scanners, () -> {
                    scanSplit(startToken, endToken, verifiers);
                    if (finishedSplitCount.incrementAndGet() == splitCount) {
                        verificationPermits.acquire(MAX_RUNNING_VERIFICATIONS);
                        completion.complete(true);
                    }
                });
            }
            awaitCompletion(splitCount, progress);
        } finally {
            scanners.shutdownNow();
            verifiers.shutdownNow();
            // A fix ignores the interrupt, and must not end between its delete and its write.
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

    private void scanSplit(long startToken, long endToken, ExecutorService verifiers) throws InterruptedException {
        RowCursor sourceCursor = source.openCursor(startToken, endToken);
        RowCursor targetCursor = target.openCursor(startToken, endToken);
        var matcher = new ScanMatcher(() -> readSourceRow(sourceCursor), targetCursor::readRow, differences, key -> {
            verificationPermits.acquire();
            submitTask(verifiers, () -> {
                verifyRow(key);
                verificationPermits.release();
            });
        });
        matcher.matchRows();
    }

    private RowCursor.@Nullable ScannedRow readSourceRow(RowCursor cursor) {
        RowCursor.ScannedRow row = cursor.readRow();
        if (row != null) {
            report.countSourceRow();
        }
        return row;
    }

    private void verifyRow(List<ByteBuffer> key) throws InterruptedException {
        List<RowVerifier.Difference> rowDifferences = verifier.verifyRow(key);
        if (rowDifferences.isEmpty()) {
            return;
        }
        report.addRow(rowDifferences);
        if (fixer != null && rowDifferences.getFirst().isStable()) {
            rowDifferences.stream().filter(RowVerifier.Difference::isStable).forEach(fixer::fixRow);
            report.countFix();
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

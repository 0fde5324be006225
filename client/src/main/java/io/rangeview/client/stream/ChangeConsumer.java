package io.rangeview.client.stream;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.AllNodesFailedException;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.data.ByteUtils;
import com.datastax.oss.driver.api.core.servererrors.QueryValidationException;
import com.datastax.oss.driver.api.core.type.codec.TypeCodecs;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads all ranges of a change stream in turn, and returns each change once, in the order of its row. Not thread-safe. It starts reads only
 * within {@link #pollChanges}, so it needs no closing.
 *
 * <p>Each range has its own record of a truncation. A range that reaches one waits until all have, and the consumer then returns one
 * truncation. So the changes before it are exactly those that it has removed.
 */
public final class ChangeConsumer {
    private static final int MAX_PENDING_WEIGHT = 32;

    /** The weight of a read that follows a full page; any other has 1. It bounds the memory of a backlog. */
    private static final int FULL_PAGE_WEIGHT = 8;

    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long CONNECTION_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Function<String, CompletionStage<AsyncResultSet>> pageReader;
    private final Runnable connectionCheck;
    private final long retryTimeoutNanos;
    private final List<RangeReader> ranges = new ArrayList<>();
    private final Queue<RangeReader> scheduledRanges =
            new PriorityQueue<>((left, right) -> Long.signum(left.nextReadNanos - right.nextReadNanos));

    private final BlockingQueue<Answer> answers = new LinkedBlockingQueue<>();
    private @Nullable OpenPage currentPage;
    private long generation;
    private int pendingWeight;
    private long nextConnectionCheckNanos = System.nanoTime();

    private static final class RangeReader {
        private final int index;
        private String cursor;
        private long nextReadNanos = System.nanoTime();
        private @Nullable Long firstFailureNanos;
        private boolean hasReachedEnd;
        private int readWeight = 1;

        /** The next row if it has a later generation. The range then waits for the others. */
        private @Nullable Row blockedRow;

        RangeReader(int index, String cursor) {
            this.index = index;
            this.cursor = cursor;
        }
    }

    private static final class Answer {
        private final RangeReader range;
        private final CompletableFuture<AsyncResultSet> page;

        Answer(RangeReader range, CompletableFuture<AsyncResultSet> page) {
            this.range = range;
            this.page = page;
        }
    }

    private static final class OpenPage {
        private final RangeReader range;
        private final Iterator<Row> rows;
        private @Nullable ChangeLayout layout;

        OpenPage(RangeReader range, AsyncResultSet result) {
            this.range = range;
            this.rows = result.currentPage().iterator();
        }
    }

    ChangeConsumer(
            Function<String, CompletionStage<AsyncResultSet>> pageReader,
            Runnable connectionCheck,
            StreamPosition position,
            Duration retryTimeout) {
        this.pageReader = pageReader;
        this.connectionCheck = connectionCheck;
        this.retryTimeoutNanos = TimeUnit.NANOSECONDS.convert(retryTimeout);
        this.generation = position.getGeneration();
        position.getCursors().forEach(cursor -> ranges.add(new RangeReader(ranges.size(), cursor)));
        scheduledRanges.addAll(ranges);
    }

    /**
     * Returns the next changes, or none if there are none within {@code timeout}. After an exception the position is unchanged, and the call may be repeated.
     *
     * @throws com.datastax.oss.driver.api.core.DriverException if a cursor has expired, the table has no stream, or reads have failed for the retry timeout
     */
    public List<Change> pollChanges(Duration timeout) throws InterruptedException {
        return pollChanges(timeout, Integer.MAX_VALUE);
    }

    /** As {@link #pollChanges(Duration)}, with at most {@code maxCount} changes. */
    public List<Change> pollChanges(Duration timeout, int maxCount) throws InterruptedException {
        if (maxCount <= 0) {
            throw new IllegalArgumentException("maxCount must be positive, got " + maxCount);
        }
        long deadlineNanos = System.nanoTime() + TimeUnit.NANOSECONDS.convert(timeout);
        List<Change> changes = new ArrayList<>();
        do {
            long waitNanos = Math.min(startDueReads(), deadlineNanos - System.nanoTime());
            Answer answer = currentPage == null ? answers.poll(waitNanos, TimeUnit.NANOSECONDS) : null;
            if (answer != null) {
                openPage(answer);
            }
            if (currentPage != null && readRows(currentPage, changes, maxCount)) {
                closePage(currentPage.range, changes);
            }
        } while (changes.isEmpty() && deadlineNanos - System.nanoTime() > 0);
        return changes;
    }

    /** Returns the position after the changes that {@link #pollChanges} has returned. Store it together with their effects. */
    public StreamPosition getPosition() {
        return new StreamPosition(
                generation, ranges.stream().map(range -> range.cursor).collect(Collectors.toList()));
    }

    /** Returns whether {@link #pollChanges} has returned every write that was acknowledged before this consumer was created. */
    public boolean hasCaughtUp() {
        return ranges.stream().allMatch(range -> range.hasReachedEnd);
    }

    /** Returns the time until the next read can start without another answer. */
    private long startDueReads() {
        long nowNanos = System.nanoTime();
        while (pendingWeight < MAX_PENDING_WEIGHT && !scheduledRanges.isEmpty()) {
            RangeReader range = scheduledRanges.element();
            if (range.nextReadNanos - nowNanos > 0) {
                return range.nextReadNanos - nowNanos;
            }
            CompletableFuture<AsyncResultSet> page =
                    pageReader.apply(range.cursor).toCompletableFuture();
            scheduledRanges.remove();
            range.nextReadNanos = nowNanos + POLL_INTERVAL_NANOS;
            pendingWeight += range.readWeight;
            page.whenComplete((result, failure) -> answers.add(new Answer(range, page)));
        }
        return Long.MAX_VALUE;
    }

    private void openPage(Answer answer) {
        RangeReader range = answer.range;
        pendingWeight -= range.readWeight;
        try {
            currentPage = new OpenPage(range, answer.page.join());
            range.firstFailureNanos = null;
        } catch (CompletionException failure) {
            scheduledRanges.add(range);
            throwUnlessRetriable(range, failure);
        }
    }

    /** Adds the next changes of {@code page}, and returns whether it is finished. */
    private boolean readRows(OpenPage page, List<Change> changes, int maxCount) {
        RangeReader range = page.range;
        while (page.rows.hasNext()) {
            if (changes.size() >= maxCount) {
                return false;
            }
            Row row = page.rows.next();
            long rowGeneration = getGeneration(row);
            if (rowGeneration > generation) {
                range.blockedRow = row;
                return true;
            }
            range.cursor = getAscii(row, ResultColumns.CURSOR);
            String operationText = getAscii(row, ResultColumns.OPERATION);
            if (operationText.equals("end")) {
                range.hasReachedEnd = true;
                range.readWeight = 1;
                return true;
            }
            Change.Operation operation = Change.Operation.parseText(operationText);
            // On a replica that has trimmed less, the earliest cursor can start in an earlier generation.
            if (operation != Change.Operation.TRUNCATE && rowGeneration == generation) {
                page.layout = page.layout == null ? new ChangeLayout(row.getColumnDefinitions()) : page.layout;
                changes.add(new Change(operation, row, page.layout, range.index));
            }
        }
        range.nextReadNanos = System.nanoTime();
        range.readWeight = FULL_PAGE_WEIGHT;
        return true;
    }

    private void closePage(RangeReader range, List<Change> changes) {
        currentPage = null;
        if (range.blockedRow == null) {
            scheduledRanges.add(range);
        } else if (pendingWeight == 0 && scheduledRanges.isEmpty()) {
            changes.add(passTruncation());
        }
    }

    /**
     * Returns the earliest truncation at which a range waits. A range may have applied two as one, and one that started after a truncation
     * waits at another row.
     */
    private Change passTruncation() {
        Row row = ranges.stream()
                .map(range -> requireNonNull(range.blockedRow))
                .min(Comparator.comparingLong(ChangeConsumer::getGeneration)
                        .thenComparing(blockedRow -> !isTruncation(blockedRow)))
                .orElseThrow();
        generation = getGeneration(row);
        for (RangeReader range : ranges) {
            Row blockedRow = requireNonNull(range.blockedRow);
            // A cursor before this record would expire with it.
            if (getGeneration(blockedRow) == generation && isTruncation(blockedRow)) {
                range.cursor = getAscii(blockedRow, ResultColumns.CURSOR);
            }
            range.blockedRow = null;
        }
        scheduledRanges.addAll(ranges);
        return new Change(
                Change.Operation.TRUNCATE, row, new ChangeLayout(row.getColumnDefinitions()), Change.ALL_RANGES);
    }

    private void throwUnlessRetriable(RangeReader range, CompletionException failure) {
        long nowNanos = System.nanoTime();
        if (range.firstFailureNanos == null) {
            range.firstFailureNanos = nowNanos;
        }
        Throwable cause = failure.getCause();
        if (cause instanceof QueryValidationException || nowNanos - range.firstFailureNanos >= retryTimeoutNanos) {
            throw cause instanceof RuntimeException ? (RuntimeException) cause : failure;
        }
        if (cause instanceof AllNodesFailedException && nowNanos - nextConnectionCheckNanos >= 0) {
            checkConnection();
        }
    }

    private void checkConnection() {
        try {
            connectionCheck.run();
        } catch (RuntimeException failure) {
            if (ConnectionFailures.isPermanent(failure)) {
                throw failure;
            }
        }
        nextConnectionCheckNanos = System.nanoTime() + CONNECTION_CHECK_INTERVAL_NANOS;
    }

    /** Bypasses the driver's codecs, whose lookup and decoder cost more than the rest of a change. */
    private static String getAscii(Row row, int index) {
        return new String(ByteUtils.getArray(requireNonNull(row.getBytesUnsafe(index))), StandardCharsets.US_ASCII);
    }

    private static boolean isTruncation(Row row) {
        return getAscii(row, ResultColumns.OPERATION).equals("truncate");
    }

    private static long getGeneration(Row row) {
        return requireNonNull(row.get(ResultColumns.GENERATION, TypeCodecs.BIGINT));
    }
}

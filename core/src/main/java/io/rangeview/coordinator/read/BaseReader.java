package io.rangeview.coordinator.read;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.Reply;
import io.rangeview.request.RequestException;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.table.read.ReadThrottle;
import io.rangeview.table.read.RowReader;
import io.rangeview.table.replica.BaseReplica;
import io.rangeview.table.replica.CheckedRead;
import io.rangeview.table.row.DriftException;
import io.rangeview.table.row.UnprovenExpiryException;
import io.rangeview.view.paging.RetainedSnapshots;
import io.rangeview.view.paging.ViewSnapshot;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Answers the reads of one shard's base replicas. If a page needs further reads of a partition, it retains the snapshot
 * among those of view reads, so that one limit covers both. See journal/bugs/cql/partition-isolation.md.
 */
public record BaseReader(
        ShardRuntime runtime,
        ReadThrottle readThrottle,
        RetainedSnapshots retainedSnapshots,
        Supplier<ClusterMetadata> metadata) {
    /** How many rows {@link #mayMeetExpiry} reads, besides one for each key range. */
    private static final int MAX_PROBED_ROWS = 1000;

    private static final long UNCONFIRMED_CLOCK_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** @param result null if the read must start again: a write has passed a batch for which it did not wait, or it has met an expiry */
    private record ReadOutcome(
            @Nullable ReadResult result, @Nullable ViewSnapshot snapshot) {}

    /**
     * What a read has waited for.
     *
     * @param startIndex the applied index at its arrival
     * @param isLocked whether keys that only a later request reads may have an intent that has not ended
     * @param nextExpirySeconds no row of the range expires earlier
     * @param isFenced whether a fenced survivor has confirmed it, so that a restart would meet the same expiry
     */
    private record ReadStart(
            long startIndex,
            ExpiryWindow window,
            Predicate<KeyRange> isLocked,
            long nextExpirySeconds,
            boolean isFenced) {}

    /** What all reads of one snapshot share. Its values expire at the time of the first. */
    private record SnapshotState(
            BaseReplica replica,
            UnaryOperator<StoreReader> deleteMask,
            ExpiryWindow window,
            Predicate<KeyRange> isLocked) {
        ReadResult readRows(StoreReader snapshot, boolean isNarrowed, ReadRequest request, ReadThrottle.Read read) {
            // A narrowed snapshot lacks the change log that validates the spans.
            StoreReader rows = isNarrowed ? snapshot : replica.getDeletedSpans().skipDeletedRows(snapshot);
            ReadResult result = read.readBaseRows(deleteMask.apply(rows), window.applyTo(request));
            if (result.hasBaseReferences()) {
                throw new DriftException("a base row has a base reference, which only view rows can have");
            }
            return result;
        }
    }

    /** Reads from a new snapshot, which includes every acknowledged write. */
    public void readBase(BaseReplica replica, ReadRequest request, long deadlineNanos, Consumer<Reply> callback) {
        Reply damageRefusal = replica.findDamageRefusal(request.tableId());
        if (damageRefusal != null) {
            callback.accept(damageRefusal);
            return;
        }
        long startIndex = replica.getAppliedIndex();
        ExpiryWindow window = ExpiryWindow.create(runtime.clusterClock(), request);
        boolean isFenced = replica.getRaftGroup().isFencedSurvivor();
        long appliedSeconds = replica.getAppliedSeconds();
        Consumer<Predicate<KeyRange>> reader = isLocked -> {
            ExpiryWindow confirmedWindow = window.includeEarlierReads(runtime.clusterClock());
            ReadStart start = new ReadStart(
                    startIndex,
                    isFenced ? confirmedWindow.limitToAppliedEntries(appliedSeconds) : confirmedWindow,
                    isLocked,
                    replica.getPendingWork().nextExpirySeconds(),
                    isFenced);
            submitRead(replica, request, start, deadlineNanos, callback);
        };
        replica.confirmRead(request.keys(), refusal -> {
            if (refusal != null) {
                callback.accept(refusal);
            } else if (request.listsSnapshotKeys()) {
                confirmLaterKeys(
                        replica,
                        request,
                        () -> reader.accept(keys -> !containsKeys(request.subranges(), keys)),
                        callback);
            } else if (request.retention().isUnconditional()) {
                replica.awaitRecentIntents(getReadableKeys(request), reader);
            } else {
                reader.accept(_ -> false);
            }
        });
    }

    /** Waits for the current intents on the keys that {@code request} lists for later reads, and then calls one of the callbacks. */
    private static void confirmLaterKeys(
            BaseReplica replica, ReadRequest request, Runnable successCallback, Consumer<Reply> refusalCallback) {
        List<KeyRange> lockedRanges = replica.getIntents()
                .listLockedRanges(request.subranges().stream()
                        .filter(keys -> !keys.equals(request.keys()))
                        .toList());
        if (lockedRanges.isEmpty()) {
            successCallback.run();
            return;
        }
        AtomicInteger pendingCount = new AtomicInteger(lockedRanges.size());
        for (KeyRange keys : lockedRanges) {
            replica.confirmRead(keys, refusal -> {
                if (refusal == null) {
                    if (pendingCount.decrementAndGet() == 0) {
                        successCallback.run();
                    }
                } else if (pendingCount.getAndSet(0) > 0) {
                    refusalCallback.accept(refusal);
                }
            });
        }
    }

    /** Returns whether one of the ascending {@code keyRanges} contains all of {@code keys}. */
    private static boolean containsKeys(List<KeyRange> keyRanges, KeyRange keys) {
        int index = Collections.binarySearch(
                keyRanges, keys, Comparator.comparing(KeyRange::start, Arrays::compareUnsigned));
        int floorIndex = index >= 0 ? index : -index - 2;
        return floorIndex >= 0 && keyRanges.get(floorIndex).intersect(keys).equals(keys);
    }

    /**
     * Returns whether a later read of {@code snapshot} may depend on an expiry in its window.
     *
     * @throws UnprovenExpiryException if one does
     */
    private static boolean mayMeetExpiry(
            SnapshotState state, StoreReader snapshot, ReadRequest request, ReadThrottle.Read read) {
        if (!request.listsSnapshotKeys()) {
            return true;
        }
        List<KeyRange> keyRanges = request.subranges();
        ReadRequest probe = new ReadRequest(
                        request.tableId(),
                        request.schemaVersion(),
                        keyRanges.getFirst().withEnd(keyRanges.getLast().end()),
                        false,
                        request.selectors(),
                        keyRanges.size() + MAX_PROBED_ROWS,
                        request.isSerial())
                .withSubranges(keyRanges);
        return !read.probeRows(
                state.deleteMask().apply(snapshot), state.window().applyTo(probe));
    }

    /** Returns the keys of {@code request}, and those that later requests can read from its snapshot if it does not list them. */
    private static KeyRange getReadableKeys(ReadRequest request) {
        if (!request.retention().isUnconditional() || request.isScan()) {
            return request.keys();
        }
        long token = RowKeys.getToken(request.keys().start());
        return RowKeys.getTokenKeyRange(request.tableId(), token, token);
    }

    private static List<KeyRange> listSnapshotKeys(ReadRequest request) {
        return request.listsSnapshotKeys() ? request.subranges() : List.of(getReadableKeys(request));
    }

    private void submitRead(
            BaseReplica replica, ReadRequest request, ReadStart start, long deadlineNanos, Consumer<Reply> callback) {
        if (acceptsWritesToPredecessor(replica.getSchema().getSchema(), request)) {
            callback.accept(Reply.createUnavailable("its replica lacks schema version " + request.schemaVersion()));
            return;
        }
        ReadThrottle.Read read = readThrottle.createRead(request, deadlineNanos, callback);
        read.submit(() -> CheckedRead.run(() -> readNewSnapshot(replica, start, request, read)), outcome -> {
            if (outcome.driftCause() != null) {
                replica.reportDrift(outcome.driftCause());
            }
            ReadOutcome rows = outcome.value();
            if (rows != null && rows.result() == null && start.isFenced()) {
                callback.accept(createFencedExpiryRefusal());
            } else if (rows != null && rows.result() == null) {
                restartRead(() -> readBase(replica, request, deadlineNanos, callback));
            } else {
                replica.confirmNoMissedUpdate(
                        isComplete -> callback.accept(finishRead(replica, request, rows, isComplete)));
            }
        });
    }

    static Reply createFencedExpiryRefusal() {
        return Reply.createUnavailable("it has no leader, and a value that has expired since may have been renewed");
    }

    /** While the clock awaits its confirmation, a read would meet the same expiry again at once. */
    private void restartRead(Runnable reader) {
        if (runtime.clusterClock().isSecondUnconfirmed()) {
            runtime.loop().schedule(UNCONFIRMED_CLOCK_DELAY_NANOS, reader);
        } else {
            reader.run();
        }
    }

    /**
     * Returns whether the range may still have a truncated or dropped predecessor of the table or a column of {@code request}. A
     * write to that could follow the empty answer, and be lost.
     */
    private boolean acceptsWritesToPredecessor(Schema rangeSchema, ReadRequest request) {
        if (rangeSchema.version() >= request.schemaVersion()) {
            return false;
        }
        if (request.tableId() >= rangeSchema.nextTableId()) {
            Table newTable = metadata.get().schema().findTable(request.tableId());
            return newTable == null || rangeSchema.findTable(newTable.keyspace(), newTable.name()) != null;
        }
        Table table = rangeSchema.findTable(request.tableId());
        if (table == null) {
            // The table is back after a drop, and the range has yet to learn that.
            return rangeSchema.findStoredTable(request.tableId()) != null;
        }
        return request.selectors().stream().anyMatch(selector -> table.findColumn(selector.columnId()) == null);
    }

    /** Reads from the retained snapshot that {@code request} names. */
    public void continueRead(ReadRequest request, long deadlineNanos, Consumer<Reply> callback) {
        ViewSnapshot snapshot =
                retainedSnapshots.renewSnapshot(request.snapshotIds().getFirst());
        ReadThrottle.Read read = readThrottle.createRead(request, deadlineNanos, callback);
        read.submit(() -> readRetainedSnapshot(snapshot, request, read), callback);
    }

    private static Reply readRetainedSnapshot(
            @Nullable ViewSnapshot snapshot, ReadRequest request, ReadThrottle.Read read) {
        ReadResult result;
        try {
            result = snapshot == null ? null : snapshot.readRows(request, read);
        } catch (UnprovenExpiryException _) {
            return new Reply.Failure(new RequestException(
                    RequestException.Kind.UNAVAILABLE,
                    "A value expired while the snapshot of this page was opened; retry the read"));
        }
        if (result == null) {
            return new Reply.Failure(new RequestException(
                    RequestException.Kind.UNAVAILABLE,
                    "The snapshot of this page has expired, or its replica is unreachable; retry the read"));
        }
        return new Reply.Success(
                RowReader.endsBetweenPartitions(request, result)
                        ? result
                        : result.withSnapshotIds(request.snapshotIds()));
    }

    private ReadOutcome readNewSnapshot(
            BaseReplica replica, ReadStart start, ReadRequest request, ReadThrottle.Read read) {
        long deleteVersion = replica.getPendingDeletes().getVersion();
        StoreSnapshot snapshot = replica.getStore().openCachingSnapshot();
        ViewSnapshot retainedSnapshot = null;
        try {
            if (listSnapshotKeys(request).stream()
                    .anyMatch(keys -> replica.hasPassedPartAfter(start.startIndex(), keys))) {
                return new ReadOutcome(null, null);
            }
            SnapshotState state = new SnapshotState(
                    replica,
                    replica.getPendingDeletes().loadMask(snapshot, deleteVersion, request.keys()),
                    start.window()
                            .withNowSeconds(replica.computeReadSeconds(
                                    snapshot, start.window().nowSeconds())),
                    start.isLocked());
            ReadResult result = state.readRows(snapshot, false, request, read);
            if (request.requiresRetention(result) && !RowReader.endsBetweenPartitions(request, result)) {
                if (state.window().mayContainExpiry(start.nextExpirySeconds())
                        && mayMeetExpiry(state, snapshot, request, read)) {
                    // A later request that met that expiry would have to restart its whole page.
                    return new ReadOutcome(null, null);
                }
                retainedSnapshot = new ViewSnapshot(
                        snapshot,
                        ViewSnapshot.getRetainedKeys(
                                request, replica.getKeyspace().getRowKeys(request.tableId())),
                        createPageReader(state));
            }
            return new ReadOutcome(result, retainedSnapshot);
        } catch (UnprovenExpiryException _) {
            return new ReadOutcome(null, null);
        } finally {
            if (retainedSnapshot == null) {
                snapshot.close();
            }
        }
    }

    private ViewSnapshot.PageReader createPageReader(SnapshotState state) {
        return (snapshot, isNarrowed, request, read) -> {
            if (state.isLocked().test(request.keys())) {
                // A waiting read makes the range resolve the batch, so that a restart of the page can succeed.
                runtime.loop().execute(() -> state.replica().confirmRead(request.keys(), _ -> {}));
                throw new RequestException(
                        RequestException.Kind.UNAVAILABLE,
                        "An unfinished logged batch has locked rows of this page; retry the read");
            }
            CheckedRead<ReadResult> result = CheckedRead.run(() -> state.readRows(snapshot, isNarrowed, request, read));
            String driftCause = result.driftCause();
            if (driftCause != null) {
                runtime.loop().execute(() -> state.replica().reportDrift(driftCause));
            }
            return result.value();
        };
    }

    private Reply finishRead(
            BaseReplica replica, ReadRequest request, @Nullable ReadOutcome outcome, boolean isComplete) {
        Reply reply;
        if (outcome == null || outcome.result() == null || replica.isClosed()) {
            reply = Reply.createUnavailable("its replica stopped serving during the read");
        } else if (!isComplete) {
            reply = Reply.createUnavailable("no majority of its replicas confirmed the read");
        } else if (replica.hasRowsInDoubt(() -> listSnapshotKeys(request))) {
            reply = Reply.createUnavailable("it has no leader, and these rows were being written when that failed");
        } else if (replica.isPlanStale(request.tableId(), request.schemaVersion())) {
            reply = new Reply.Failure(RequestException.createStaleSchema(request.tableId()));
        } else {
            reply = new Reply.Success(outcome.result());
        }
        return retainedSnapshots.attachSnapshot(replica.getRange(), outcome == null ? null : outcome.snapshot(), reply);
    }
}

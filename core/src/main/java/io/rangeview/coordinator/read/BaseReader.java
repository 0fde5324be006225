package io.rangeview.coordinator.read;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.Reply;
import io.rangeview.request.RequestException;
import io.rangeview.runtime.EventLoop;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.table.read.ReadThrottle;
import io.rangeview.table.read.RowReader;
import io.rangeview.table.replica.BaseReplica;
import io.rangeview.table.replica.CheckedRead;
import io.rangeview.table.row.DriftException;
import io.rangeview.view.paging.RetainedSnapshots;
import io.rangeview.view.paging.ViewSnapshot;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Answers the reads of one shard's base replicas. If a page needs further reads of a partition, it retains the snapshot
 * among those of view reads, so that one limit covers both. See journal/bugs/cql/partition-isolation.md.
 */
public record BaseReader(
        EventLoop loop,
        ReadThrottle readThrottle,
        RetainedSnapshots retainedSnapshots,
        Supplier<ClusterMetadata> metadata) {
    /** @param result null if the read must start again, because a write has passed a batch for which it did not wait */
    private record ReadOutcome(
            @Nullable ReadResult result, @Nullable ViewSnapshot snapshot) {}

    /** What all reads of one snapshot share. Its values expire at the time of the first. */
    private record SnapshotState(BaseReplica replica, UnaryOperator<StoreReader> deleteMask, long nowSeconds) {
        ReadResult readRows(StoreReader snapshot, boolean isNarrowed, ReadRequest request, ReadThrottle.Read read) {
            // A narrowed snapshot lacks the change log that validates the spans.
            StoreReader rows = isNarrowed ? snapshot : replica.getDeletedSpans().skipDeletedRows(snapshot);
            ReadResult result = read.readBaseRows(deleteMask.apply(rows), request.withNowSeconds(nowSeconds));
            if (result.hasBaseReferences()) {
                throw new DriftException("a base row has a base reference, which only view rows can have");
            }
            return result;
        }
    }

    /** Reads from a new snapshot, which includes every acknowledged write. */
    public void readBase(BaseReplica replica, ReadRequest request, long deadlineNanos, Consumer<Reply> callback) {
        if (replica.getDamagedTables().containsTable(request.tableId())) {
            callback.accept(Reply.createUnavailable(replica.describeDamage()));
            return;
        }
        long startIndex = replica.getAppliedIndex();
        replica.confirmRead(request.keys(), refusal -> {
            if (refusal != null) {
                callback.accept(refusal);
                return;
            }
            if (acceptsWritesToPredecessor(replica.getSchema().getSchema(), request)) {
                callback.accept(Reply.createUnavailable("its replica lacks schema version " + request.schemaVersion()));
                return;
            }
            ReadThrottle.Read read = readThrottle.createRead(request, deadlineNanos, callback);
            read.submit(() -> CheckedRead.run(() -> readNewSnapshot(replica, startIndex, request, read)), outcome -> {
                if (outcome.driftCause() != null) {
                    replica.reportDrift(outcome.driftCause());
                }
                ReadOutcome rows = outcome.value();
                if (rows != null && rows.result() == null) {
                    readBase(replica, request, deadlineNanos, callback);
                    return;
                }
                replica.confirmNoMissedUpdate(
                        isComplete -> callback.accept(finishRead(replica, request, rows, isComplete)));
            });
        });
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
        ReadResult result = snapshot == null ? null : snapshot.readRows(request, read);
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
            BaseReplica replica, long startIndex, ReadRequest request, ReadThrottle.Read read) {
        long deleteVersion = replica.getPendingDeletes().getVersion();
        StoreSnapshot snapshot = replica.getStore().openSnapshot();
        ViewSnapshot retainedSnapshot = null;
        try {
            if (replica.hasPassedPartAfter(startIndex, request.keys())) {
                return new ReadOutcome(null, null);
            }
            SnapshotState state = new SnapshotState(
                    replica,
                    replica.getPendingDeletes().loadMask(snapshot, deleteVersion, request.keys()),
                    replica.computeReadSeconds(snapshot, request.nowSeconds()));
            ReadResult result = state.readRows(snapshot, false, request, read);
            if (request.requiresRetention(result) && !RowReader.endsBetweenPartitions(request, result)) {
                retainedSnapshot = new ViewSnapshot(
                        snapshot,
                        ViewSnapshot.getRetainedKeys(
                                request, replica.getKeyspace().getRowKeys(request.tableId())),
                        createPageReader(state));
            }
            return new ReadOutcome(result, retainedSnapshot);
        } finally {
            if (retainedSnapshot == null) {
                snapshot.close();
            }
        }
    }

    private ViewSnapshot.PageReader createPageReader(SnapshotState state) {
        return (snapshot, isNarrowed, request, read) -> {
            CheckedRead<ReadResult> result = CheckedRead.run(() -> state.readRows(snapshot, isNarrowed, request, read));
            String driftCause = result.driftCause();
            if (driftCause != null) {
                loop.execute(() -> state.replica().reportDrift(driftCause));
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
        } else if (replica.isPlanStale(request.tableId(), request.schemaVersion())) {
            reply = new Reply.Failure(RequestException.createStaleSchema(request.tableId()));
        } else {
            reply = new Reply.Success(outcome.result());
        }
        return retainedSnapshots.attachSnapshot(replica.getRange(), outcome == null ? null : outcome.snapshot(), reply);
    }
}

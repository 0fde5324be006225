package io.rangeview.coordinator.read;

import io.rangeview.codec.FeatureVersions;
import io.rangeview.metrics.Counters;
import io.rangeview.request.ReadResult;
import io.rangeview.request.Reply;
import io.rangeview.request.RequestException;
import io.rangeview.request.stream.ChangeCursor;
import io.rangeview.request.stream.ChangeRequest;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.Table;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.table.edit.ApplyBudget;
import io.rangeview.table.entry.BaseTable;
import io.rangeview.table.read.ReadThrottle;
import io.rangeview.table.replica.BaseReplica;
import io.rangeview.table.replica.CheckedRead;
import io.rangeview.table.stream.ChangePageReader;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers the reads of change streams on one shard's base replicas. A result ends at an index at which the delta chain has matched
 * another replica's. The chain covers the old and the new row of every change, so no image of a drifted replica is served.
 */
public record ChangeReader(ReadThrottle readThrottle, Counters counters, IntSupplier featureVersion) {
    public void readChanges(BaseReplica replica, ChangeRequest request, long deadlineNanos, Consumer<Reply> callback) {
        if (replica.getDamagedTables().containsTable(request.tableId())) {
            callback.accept(Reply.createUnavailable(replica.describeDamage()));
            return;
        }
        if (replica.hasLostLeader()) {
            callback.accept(createUnconfirmedReply());
            return;
        }
        replica.requestReadIndex(readIndex -> replica.awaitApplied(readIndex, isApplied -> {
            if (readIndex < 0 || !isApplied) {
                callback.accept(createUnconfirmedReply());
                return;
            }
            long lastIndex = replica.getAppliedIndex();
            BaseTable table =
                    replica.getSchema().findStreamTable(request.cursor().streamId());
            Reply refusal = findRefusal(replica, request);
            if (refusal != null || table == null) {
                callback.accept(refusal == null ? createStaleReply(request) : refusal);
                return;
            }
            replica.getVerifier().awaitVerified(lastIndex, isVerified -> {
                if (isVerified) {
                    readPage(replica, table.getTable(), request, lastIndex, deadlineNanos, callback);
                } else {
                    callback.accept(createUnconfirmedReply());
                }
            });
        }));
    }

    private static @Nullable Reply findRefusal(BaseReplica replica, ChangeRequest request) {
        ChangeCursor cursor = request.cursor();
        if (replica.getSchema().getSchema().version() < request.schemaVersion()) {
            return Reply.createUnavailable("its replica lacks schema version " + request.schemaVersion());
        }
        if (replica.isPlanStale(request.tableId(), request.schemaVersion())) {
            return createStaleReply(request);
        }
        if (replica.getSchema().isTruncationDeferred(cursor.streamId())) {
            return Reply.createUnavailable(
                    "it waits for a logged batch or a delete of many rows that precedes a TRUNCATE");
        }
        if (cursor.epoch() > replica.getEpoch()) {
            return Reply.createUnavailable("its replica lacks epoch " + cursor.epoch());
        }
        if (cursor.hasPosition()
                && (cursor.epoch() < replica.getEpoch() || cursor.index() > replica.getAppliedIndex())) {
            return new Reply.Failure(createExpiry(
                    replica,
                    "the range was recovered from an older or a single replica, which may have lacked changes"));
        }
        return null;
    }

    private void readPage(
            BaseReplica replica,
            Table table,
            ChangeRequest request,
            long lastIndex,
            long deadlineNanos,
            Consumer<Reply> callback) {
        ReadThrottle.Read read = readThrottle.createScanRead(deadlineNanos, callback);
        boolean namesLastChange = featureVersion.getAsInt() >= FeatureVersions.CORRECTED_APPLY;
        Supplier<Optional<ReadResult>> task = () -> {
            try (StoreSnapshot snapshot = replica.getStore().openSnapshot()) {
                var reader = new ChangePageReader(snapshot, replica.getKeyspace(), replica.getEpoch(), table, request)
                        .setNamesLastChange(namesLastChange);
                Optional<ReadResult> page = replica.getLargeEntryPermits()
                        .runTask(permitAcquirer -> reader.readPage(lastIndex, byteCount -> {
                            read.reserveResultBytes(byteCount);
                            // The permit excludes a large log entry. The read's own account counts the bytes.
                            permitAcquirer.accept(Math.min(byteCount, ApplyBudget.LARGE_ENTRY_BYTES + 1));
                        }));
                counters.add(
                        Counters.Counter.CHANGE_STREAM_SERVED_CHANGES, page.isPresent() ? reader.getChangeCount() : 0);
                return page.map(read::countResult);
            }
        };
        read.submit(() -> CheckedRead.run(task), outcome -> {
            if (outcome.driftCause() != null) {
                replica.reportDrift(outcome.driftCause());
            }
            callback.accept(createReply(replica, request, outcome));
        });
    }

    private static Reply createReply(
            BaseReplica replica, ChangeRequest request, CheckedRead<Optional<ReadResult>> outcome) {
        Optional<ReadResult> page = outcome.value();
        if (page == null || replica.isClosed()) {
            return Reply.createUnavailable("its replica stopped serving during the read");
        }
        if (replica.isPlanStale(request.tableId(), request.schemaVersion())
                || replica.getLatestSchema().findStreamTable(request.cursor().streamId()) == null) {
            return createStaleReply(request);
        }
        // Each replica trims its own log, so another may still have the changes.
        return page.isPresent()
                ? new Reply.Success(page.get())
                : new Reply.Retry(
                        createExpiry(
                                replica,
                                "later changes were deleted after cdc_retention_seconds, or for lack of space; or an earlier copy has replaced the cluster"),
                        ShardRuntime.NO_NODE);
    }

    private static RequestException createExpiry(BaseReplica replica, String cause) {
        return new RequestException(
                RequestException.Kind.INVALID, "The cursor has expired in range " + replica.getRange() + ": " + cause);
    }

    private static Reply createStaleReply(ChangeRequest request) {
        return new Reply.Failure(RequestException.createStaleSchema(request.tableId()));
    }

    private static Reply createUnconfirmedReply() {
        return Reply.createUnavailable("no majority of its replicas confirmed the read");
    }
}

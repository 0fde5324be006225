package io.rangeview.coordinator.read;

import io.rangeview.coordinator.message.RangeRequest;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.Reply;
import io.rangeview.request.RequestException;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.Values;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.entry.RangeSchema;
import io.rangeview.table.read.ReadThrottle;
import io.rangeview.table.read.ReferencedCell;
import io.rangeview.table.read.ReferencingRow;
import io.rangeview.table.replica.BaseReplica;
import io.rangeview.table.row.OmittedRowException;
import io.rangeview.table.row.ViewFunction;
import io.rangeview.table.state.PendingWork;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers the requests of a {@link ReferenceResolver} from one shard's base replicas. */
public record ReferenceHandler(ReadThrottle readThrottle, ReplacedValues replacedValues) {
    public void handleRead(
            BaseReplica replica, RangeRequest.ReferenceRead request, long deadlineNanos, Consumer<Reply> callback) {
        switch (request) {
            case RangeRequest.CellRead cellRead -> readCells(replica, cellRead, deadlineNanos, callback);
            case RangeRequest.CurrentRowRead _
            when mayHideRenewal(replica) -> callback.accept(BaseReader.createFencedExpiryRefusal());
            case RangeRequest.CurrentRowRead rowRead ->
                replica.confirmRead(
                        new KeyRange(rowRead.baseKey(), KeyRange.getSuccessor(rowRead.baseKey())), refusal -> {
                            if (refusal == null) {
                                readCurrentRow(replica, rowRead, deadlineNanos, callback);
                            } else {
                                callback.accept(refusal);
                            }
                        });
        }
    }

    /** The read of a current row has no {@link ExpiryWindow}, so a fenced survivor refuses it if any row can expire. */
    private static boolean mayHideRenewal(BaseReplica replica) {
        return replica.getRaftGroup().isFencedSurvivor()
                && replica.getPendingWork().nextExpirySeconds() != PendingWork.NO_EXPIRY;
    }

    /** The cells may be in any of the node's ranges, which a snapshot of {@code replica} cannot read. Their hashes identify them at any time. */
    private void readCells(
            BaseReplica replica, RangeRequest.CellRead request, long deadlineNanos, Consumer<Reply> callback) {
        ReadThrottle.Read read = readThrottle.createRead(request.viewRead(), deadlineNanos, callback);
        replica.<Reply>readSnapshot(
                read,
                _ -> new Reply.Success(read.countResult(ReferencedCell.readValues(
                        request.cells(), cell -> findValue(replica.getStore(), cell, request.viewRead())))),
                reply -> callback.accept(refuseIfClosed(reply)));
    }

    private byte @Nullable [] findValue(StoreReader store, ReferencedCell cell, ReadRequest viewRead) {
        byte[] value = cell.findValue(store);
        if (value != null || viewRead.snapshotIds().isEmpty()) {
            return value;
        }
        return replacedValues.findValue(cell, viewRead.snapshotIds().getFirst().openMicros());
    }

    private void readCurrentRow(
            BaseReplica replica, RangeRequest.CurrentRowRead request, long deadlineNanos, Consumer<Reply> callback) {
        Reply damageRefusal = replica.findDamageRefusal(request.baseTableId());
        if (damageRefusal != null) {
            callback.accept(damageRefusal);
            return;
        }
        ReadRequest viewRead = request.viewRead();
        Consumer<Reply> checkedCallback = reply -> callback.accept(
                replica.isPlanStale(viewRead.tableId(), viewRead.schemaVersion())
                        ? new Reply.Failure(RequestException.createStaleSchema(viewRead.tableId()))
                        : reply);
        ReadThrottle.Read read = readThrottle.createRead(viewRead, deadlineNanos, callback);
        Function<StoreReader, Reply> reader = snapshot -> {
            RangeSchema schema = replica.getLatestSchema();
            ViewFunction view = schema.findView(viewRead.tableId());
            if (view == null) {
                return Reply.createUnavailable("its replica lacks schema version " + viewRead.schemaVersion());
            }
            try {
                ReadResult row = read.countResult(readValuesOrCurrentRow(replica, snapshot, view, request));
                return new Reply.Success(
                        row.rows().length <= viewRead.maxResultBytes()
                                ? row
                                : new ReadResult(0, new byte[0], viewRead.keys(), List.of()));
            } catch (OmittedRowException omission) {
                return new Reply.Failure(omission.createRefusal(schema.getSchema(), viewRead.tableId()));
            }
        };
        replica.readSnapshot(
                read,
                reader,
                reply -> replica.confirmNoMissedUpdate(
                        isComplete -> checkedCallback.accept(refuseIfClosed(isComplete ? reply : null))));
    }

    /** The replica that answered the {@link RangeRequest.CellRead} may have lagged, or not have held the row's range. */
    private ReadResult readValuesOrCurrentRow(
            BaseReplica replica, StoreReader snapshot, ViewFunction view, RangeRequest.CurrentRowRead request) {
        List<byte @Nullable []> values = new ArrayList<>();
        for (ReferencedCell cell : request.cells()) {
            byte[] value = findValue(snapshot, cell, request.viewRead());
            if (value == null) {
                ReadRequest viewRead = request.viewRead();
                long nowSeconds = replica.computeReadSeconds(snapshot, viewRead.nowSeconds());
                return ReferencingRow.readCurrentRow(
                        snapshot, view, request.baseKey(), viewRead.withNowSeconds(nowSeconds));
            }
            values.add(value);
        }
        return new ReadResult(values.size(), Values.encodeFields(values), null, List.of(), true, List.of());
    }

    private static Reply refuseIfClosed(@Nullable Reply reply) {
        return reply == null ? Reply.createUnavailable("its replica stopped serving during the read") : reply;
    }
}

package io.rangeview.coordinator;

import io.rangeview.coordinator.message.RangeRequest;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RequestException;
import io.rangeview.runtime.ShardRuntime;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A call that changes nothing.
 *
 * @param preferredNodeId the replica to ask first, or 0
 */
record ReadOperation(RangeRequest request, long preferredNodeId, CompletableFuture<@Nullable ReadResult> future)
        implements Call.Operation {
    private static final int WEIGHT_BYTES = 8 << 10;

    @Override
    public boolean isWrite() {
        return false;
    }

    @Override
    public boolean isScan() {
        ReadRequest read = findRead();
        return request instanceof RangeRequest.ChangeRead || (read != null && read.isScan());
    }

    /** The reads of a view's buckets share the weight of one read. A request that returns no rows has none. */
    @Override
    public int getWeightBytes() {
        if (request instanceof RangeRequest.SchemaBarrier
                || request instanceof RangeRequest.CutPaging
                || request instanceof RangeRequest.WatchPoll
                || request instanceof RangeRequest.SnapshotRelease) {
            return 0;
        }
        ReadRequest read = findRead();
        return read == null ? WEIGHT_BYTES : WEIGHT_BYTES / read.bucketCount();
    }

    @Override
    public long getPreferredNodeId() {
        return request instanceof RangeRequest.CellRead cellRead ? cellRead.nodeId() : preferredNodeId;
    }

    @Override
    public @Nullable ReadRequest findViewRead() {
        return request instanceof RangeRequest.ViewRead
                        || request instanceof RangeRequest.WatchRead
                        || request instanceof RangeRequest.CutSeal
                        || request instanceof RangeRequest.CutPaging
                ? findRead()
                : null;
    }

    @Override
    public long getSnapshotNodeId() {
        ReadRequest read = request instanceof RangeRequest.ReferenceRead ? null : findRead();
        if (read != null && !read.snapshotIds().isEmpty()) {
            return read.snapshotIds().getFirst().nodeId();
        }
        return switch (request) {
            case RangeRequest.SnapshotRelease release -> release.snapshotId().nodeId();
            case RangeRequest.WatchRead watch ->
                watch.position() == null
                        ? ShardRuntime.NO_NODE
                        : watch.position().nodeId();
            case RangeRequest.WatchPoll poll -> poll.positions().getFirst().nodeId();
            default -> ShardRuntime.NO_NODE;
        };
    }

    @Override
    public boolean startsPage() {
        ReadRequest read = findViewRead();
        return read != null && read.retention().startsPage();
    }

    @Override
    public int getTableId() {
        if (request instanceof RangeRequest.ReferenceRead referenceRead) {
            return referenceRead.baseTableId();
        }
        ReadRequest read = findRead();
        return read == null ? 0 : read.tableId();
    }

    @Override
    public RangeRequest createRequest(boolean isRecentProofRequired) {
        if (isRecentProofRequired && request instanceof RangeRequest.WatchRead watch) {
            return new RangeRequest.WatchRead(watch.read(), watch.position(), true);
        }
        return isRecentProofRequired && request instanceof RangeRequest.ViewRead viewRead
                ? new RangeRequest.ViewRead(viewRead.read(), true)
                : request;
    }

    @Override
    public void complete(@Nullable ReadResult result) {
        future.complete(result);
    }

    @Override
    public void fail(RequestException failure) {
        future.completeExceptionally(failure);
    }

    private @Nullable ReadRequest findRead() {
        return switch (request) {
            case RangeRequest.BaseRead baseRead -> baseRead.read();
            case RangeRequest.ViewRead viewRead -> viewRead.read();
            case RangeRequest.WatchRead watch -> watch.read();
            case RangeRequest.CutPaging paging -> paging.read();
            case RangeRequest.CutSeal seal -> seal.read();
            case RangeRequest.ReferenceRead referenceRead -> referenceRead.viewRead();
            default -> null;
        };
    }
}

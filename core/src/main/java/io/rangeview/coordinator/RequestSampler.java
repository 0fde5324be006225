package io.rangeview.coordinator;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.DecodingException;
import io.rangeview.coordinator.message.RangeRequest;
import io.rangeview.metrics.Access;
import io.rangeview.metrics.PartitionId;
import io.rangeview.metrics.PartitionSampler;
import io.rangeview.metrics.ShardStatistics;
import io.rangeview.request.EncodedWrite;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.SnapshotRetention;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import org.jspecify.annotations.Nullable;

/** Samples the partitions of the requests that reach one shard's replicas. */
final class RequestSampler {
    private final PartitionSampler writes;
    private final PartitionSampler tableReads;
    private final PartitionSampler viewReads;

    RequestSampler(ShardStatistics statistics) {
        this.writes = statistics.getSampler(Access.TABLE_WRITE);
        this.tableReads = statistics.getSampler(Access.TABLE_READ);
        this.viewReads = statistics.getSampler(Access.VIEW_READ);
    }

    void countRequest(RangeRequest request) {
        if (request instanceof RangeRequest.Write write && writes.countAccess()) {
            writes.addSample(findPartition(write.write()));
        } else if (request instanceof RangeRequest.BaseRead baseRead && tableReads.countAccess()) {
            tableReads.addSample(findPartition(baseRead.read().keys()));
        } else if (request instanceof RangeRequest.ViewRead viewRead
                && viewRead.read().retention() != SnapshotRetention.CUT_START
                && viewReads.countAccess()) {
            viewReads.addSample(findPartition(viewRead.read().keys()));
        }
    }

    private static @Nullable PartitionId findPartition(EncodedWrite encodedWrite) {
        if (!encodedWrite.kind().hasPartitionWrite()) {
            return null;
        }
        try {
            PartitionWrite write = PartitionWrite.readFrom(new ByteReader(encodedWrite.payload()));
            return PartitionId.fromPartitionKey(write.tableId(), write.partitionKey());
        } catch (DecodingException _) {
            // The replica refuses a malformed write, whether or not it was sampled.
            return null;
        }
    }

    /** Returns null for a scan of several partitions. */
    private static @Nullable PartitionId findPartition(KeyRange keys) {
        return RowKeys.getToken(keys.start()) == RowKeys.getToken(keys.end())
                ? PartitionId.fromRowKey(keys.start())
                : null;
    }
}

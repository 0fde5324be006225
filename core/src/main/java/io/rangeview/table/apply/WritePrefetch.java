package io.rangeview.table.apply;

import io.rangeview.codec.ByteReader;
import io.rangeview.request.EncodedWrite;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteKind;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Predicts the rows that applying a write will read, so that a leader can read them while it replicates the write. */
public final class WritePrefetch {
    /** Bounds the event loop's work for one write. */
    private static final int MAX_WRITE_BYTES = 16 << 10;

    private WritePrefetch() {}

    /** Returns the keys of the partition header and the rows that {@code encodedWrite} names, or none if it cannot tell. */
    public static List<byte[]> listRowKeys(EncodedWrite encodedWrite, RangeSchema schema) {
        boolean isClientWrite = encodedWrite.kind() == WriteKind.PLAIN || encodedWrite.kind() == WriteKind.CONDITIONAL;
        if (!isClientWrite || encodedWrite.payload().length > MAX_WRITE_BYTES) {
            return List.of();
        }
        PartitionWrite write = PartitionWrite.readFrom(new ByteReader(encodedWrite.payload()));
        BaseTable table = schema.findBaseTable(write.tableId());
        if (table == null
                || write.schemaVersion() < table.getPlanVersion()
                || write.schemaVersion() > schema.getSchema().version()) {
            return List.of();
        }
        return listRowKeys(write, table.getTable());
    }

    private static List<byte[]> listRowKeys(PartitionWrite write, Table table) {
        byte[] partitionPrefix = RowKeys.encodePartitionPrefix(table, write.partitionKey());
        List<byte[]> keys = new ArrayList<>(2);
        if (!table.clusteringKey().isEmpty()) {
            keys.add(RowKeys.getPartitionHeaderKey(partitionPrefix));
        }
        for (RowOperation operation : write.operations()) {
            List<byte[]> clustering = findClustering(operation);
            if (clustering != null) {
                keys.add(RowKeys.encodeRowKey(table, partitionPrefix, clustering));
            }
        }
        return keys;
    }

    private static @Nullable List<byte[]> findClustering(RowOperation operation) {
        return switch (operation) {
            case RowOperation.Upsert upsert -> upsert.clustering();
            case RowOperation.DeleteRow deletion -> deletion.clustering();
            case RowOperation.DeleteRange _ -> null;
            case RowOperation.Timestamped timestamped -> findClustering(timestamped.operation());
        };
    }
}

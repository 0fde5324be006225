package io.rangeview.table.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.testing.ExpectedFailure;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A batch locks only its own rows, however long their partition key is. */
final class LongKeyLockTest {
    private static final Table TABLE = new Table(
            1,
            "freight",
            "files",
            List.of(new Column(0, "path", ScalarType.TEXT, ColumnKind.PARTITION_KEY, false)),
            List.of(new Column(1, "version", ScalarType.INT, ColumnKind.CLUSTERING, false)),
            List.of(),
            Map.of(),
            null);

    @Test
    void otherRowOfAShortPartitionKeyIsNotLocked() {
        assertThat(isOtherRowLocked(20)).isFalse();
    }

    @Test
    @ExpectedFailure(message = "[the other row is locked]")
    void otherRowOfALongPartitionKeyIsNotLocked() {
        assertThat(isOtherRowLocked(200)).as("the other row is locked").isFalse();
    }

    private static boolean isOtherRowLocked(int keyLength) {
        List<byte[]> partitionKey = List.of(Values.encodeText("p".repeat(keyLength)));
        RowOperation insert = new RowOperation.Upsert(List.of(Values.encodeInt(1)), true, List.of());
        var write = new PartitionWrite(TABLE.id(), 1, partitionKey, List.of(insert), WriteTimestamp.NONE, false);
        byte[] otherKey = RowKeys.encodeRowKey(TABLE, partitionKey, List.of(Values.encodeInt(2)));
        return LockSet.fromWrite(TABLE, write).overlapsRead(KeyRange.ofPrefix(otherKey));
    }
}

package io.rangeview.query.write;

import io.rangeview.coordinator.Database;
import io.rangeview.request.ReadRequest;
import io.rangeview.schema.Column;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A column of one row, which a check reads before a write is sent. */
record StoredCell(Column column, ReadRequest read) {
    static StoredCell locateCell(
            Table table, long schemaVersion, List<byte[]> partitionKey, List<byte[]> clustering, Column column) {
        KeyRange keys = KeyRange.ofPrefix(RowKeys.encodeRowKey(table, partitionKey, clustering));
        List<ReadRequest.Selector> selectors =
                List.of(new ReadRequest.Selector(column.id(), ReadRequest.Selector.Kind.VALUE, column.isStatic()));
        ReadRequest read = new ReadRequest(table.id(), schemaVersion, keys, false, selectors, 1, false);
        return new StoredCell(column, column.isStatic() ? read.withStaticOnlyRows() : read);
    }

    CompletableFuture<Optional<byte[]>> readValue(Database database) {
        return database.read(read).thenCompose(result -> {
            if (result.rowCount() > 0) {
                return CompletableFuture.completedFuture(
                        Optional.ofNullable(Values.decodeFields(result.rows()).getFirst()));
            }
            KeyRange remainingKeys = result.remainingKeys();
            return remainingKeys == null
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : new StoredCell(column, read.withKeys(remainingKeys)).readValue(database);
        });
    }
}

package io.rangeview.simulation.subscription;

import io.rangeview.coordinator.Database;
import io.rangeview.coordinator.subscription.PartitionChanges;
import io.rangeview.coordinator.subscription.SubscriptionCursor;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.model.Cargo;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A client's copy of depot 0 in the first view of {@link Cargo}. A row has its clustering values, and then its regular ones. */
public final class Subscriber {
    final Map<List<Long>, List<Long>> rowsByKey = new HashMap<>();

    @Nullable
    SubscriptionCursor cursor;

    int resetCount;
    int changeCount;

    private final int rowLimit;
    private int keyLength;

    Subscriber(int rowLimit) {
        this.rowLimit = rowLimit;
    }

    CompletableFuture<PartitionChanges> startQuery(Database database, boolean isSerial) {
        Schema schema = database.getMetadata().schema();
        Table view = Cargo.listAllViews(schema).getFirst();
        keyLength = view.clusteringKey().size();
        SubscriptionCursor parsedCursor =
                cursor == null ? null : SubscriptionCursor.parseText(Values.encodeText(cursor.formatText()));
        return startQuery(database, view, createRead(schema, rowLimit, isSerial), parsedCursor);
    }

    /** Waits and reads, as the query layer does. */
    public static CompletableFuture<PartitionChanges> startQuery(
            Database database, Table view, ReadRequest request, @Nullable SubscriptionCursor cursor) {
        return cursor == null || !cursor.isAtEnd()
                ? database.readPartitionChanges(view, request, cursor)
                : database.waitForPartitionChange(view, request, cursor)
                        .thenCompose(_ -> database.readPartitionChanges(view, request, cursor));
    }

    /** Returns whether {@code changes} reach the end. */
    boolean applyChanges(PartitionChanges changes) {
        if (changes.isReset()) {
            rowsByKey.clear();
            resetCount++;
        }
        changes.deletedKeys().forEach(key -> rowsByKey.remove(decodeValues(key)));
        for (List<byte[]> row : changes.upsertedRows()) {
            rowsByKey.put(decodeValues(row.subList(0, keyLength)), decodeValues(row));
        }
        changeCount += changes.deletedKeys().size() + changes.upsertedRows().size();
        cursor = changes.cursor();
        return cursor.isAtEnd();
    }

    static ReadRequest createRead(Schema schema, int rowLimit, boolean isSerial) {
        Table view = Cargo.listAllViews(schema).getFirst();
        List<ReadRequest.Selector> selectors = Stream.concat(
                        view.clusteringKey().stream(),
                        view.getColumns().stream().filter(column -> !column.isPrimaryKey()))
                .map(column -> new ReadRequest.Selector(column.id(), false))
                .toList();
        KeyRange keys = KeyRange.ofPrefix(RowKeys.encodeRowKey(view, List.of(Values.encodeInt(0)), List.of()));
        return new ReadRequest(view.id(), schema.version(), keys, false, selectors, rowLimit, isSerial);
    }

    static List<List<Long>> decodeRows(ReadResult result) {
        List<Long> values = decodeValues(Values.decodeFields(result.rows()));
        int rowLength = values.size() / Math.max(1, result.rowCount());
        return Stream.iterate(0, start -> start < values.size(), start -> start + rowLength)
                .map(start -> values.subList(start, start + rowLength))
                .toList();
    }

    private static List<Long> decodeValues(List<byte[]> values) {
        return values.stream()
                .map(value -> value == null ? null : (Long) new BigInteger(value).longValueExact())
                .toList();
    }
}

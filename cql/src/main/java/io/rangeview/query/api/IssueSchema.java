package io.rangeview.query.api;

import io.rangeview.schema.DroppedColumn;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Summarizes the schema that a node had when a late request was issued.
 *
 * @param nameBuckets the hash buckets of its table names
 * @param droppedColumns by table id, for the tables that have any
 */
public record IssueSchema(
        long version, int nextTableId, BitSet nameBuckets, Map<Integer, Map<String, DroppedColumn>> droppedColumns) {
    public static final IssueSchema NOT_LATE =
            new IssueSchema(Long.MAX_VALUE, Integer.MAX_VALUE, new BitSet(), Map.of());

    /** Of a request that is so late that a range may have forgotten its retry. */
    public static final IssueSchema EXPIRED = new IssueSchema(-1, 0, new BitSet(), Map.of());

    private static final int NAME_BUCKET_COUNT = 8192;

    /** Returns the summary of {@code schema}, which shares {@link #droppedColumns} with {@code previous} if they are equal. */
    public static IssueSchema summarizeSchema(Schema schema, IssueSchema previous) {
        BitSet nameBuckets = new BitSet(NAME_BUCKET_COUNT);
        Map<Integer, Map<String, DroppedColumn>> droppedColumns = new HashMap<>();
        for (Table table : schema.listNamedTables()) {
            nameBuckets.set(getNameBucket(table));
            if (!table.droppedColumns().isEmpty()) {
                droppedColumns.put(table.id(), table.droppedColumns());
            }
        }
        return new IssueSchema(
                schema.version(),
                schema.nextTableId(),
                nameBuckets,
                droppedColumns.equals(previous.droppedColumns) ? previous.droppedColumns : Map.copyOf(droppedColumns));
    }

    /** Returns whether a write to {@code table} of {@code schema} may restore values that a truncation or drop has removed since. */
    public boolean precedesChange(Schema schema, Table table) {
        return schema.version() > version
                && (schema.getDropVersion(table) > version
                        || mayBeTruncated(schema, table)
                        || hasReplacedColumn(table));
    }

    /** A truncation gives the table a new id. If the table was also created since, its first id is no longer in use. */
    private boolean mayBeTruncated(Schema schema, Table table) {
        return table.id() >= nextTableId
                && (nameBuckets.get(getNameBucket(table))
                        || IntStream.range(nextTableId, table.id()).anyMatch(id -> schema.findTable(id) == null));
    }

    private boolean hasReplacedColumn(Table table) {
        Map<String, DroppedColumn> earlierDrops = droppedColumns.getOrDefault(table.id(), Map.of());
        return table.droppedColumns().entrySet().stream()
                .anyMatch(drop -> !drop.getValue().equals(earlierDrops.get(drop.getKey()))
                        && table.findColumn(drop.getKey()) != null);
    }

    private static int getNameBucket(Table table) {
        return Math.floorMod(table.getQualifiedName().hashCode(), NAME_BUCKET_COUNT);
    }
}

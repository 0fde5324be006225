package io.rangeview.view.source;

import io.rangeview.schema.Column;
import io.rangeview.schema.KeyFormatter;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.Table;
import io.rangeview.table.replica.ShardContext;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.ViewFunction;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The base rows that one shard's rebuild tasks left out of a view because a key value is too long. Only a row that is
 * older than the view can have such a value. A later scan of the same keys replaces the findings; a restart loses them.
 */
public final class OmittedRows {
    private static final Logger LOGGER = LoggerFactory.getLogger(OmittedRows.class);
    private static final int MAX_ROWS_PER_VIEW = 100;

    private static final int MAX_LINES_PER_INTERVAL = 100;
    private static final long LOG_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final ShardContext context;
    private final Map<Integer, NavigableMap<byte[], String>> primaryKeysByViewId = new TreeMap<>();
    private long logIntervalStartNanos;
    private int loggedLineCount;

    /** A base row that has no row in {@code view}. */
    record Row(Table view, byte[] baseKey, BaseRow baseRow) {}

    OmittedRows(ShardContext context) {
        this.context = context;
        this.logIntervalStartNanos = context.getNowNanos();
    }

    /** Returns the base primary keys of the first omitted rows of a view, such as {@code id = 7 AND stop = 0}. */
    public List<String> listPrimaryKeys(int viewId) {
        NavigableMap<byte[], String> primaryKeys = primaryKeysByViewId.get(viewId);
        return primaryKeys == null ? List.of() : List.copyOf(primaryKeys.values());
    }

    /** Replaces what is known of {@code scannedKeys} in {@code views} with {@code rows}. */
    void recordScan(Table baseTable, List<ViewFunction> views, KeyRange scannedKeys, List<Row> rows) {
        primaryKeysByViewId
                .keySet()
                .removeIf(viewId -> context.getMetadata().schema().findTable(viewId) == null);
        for (ViewFunction view : views) {
            getPrimaryKeys(view.getView())
                    .subMap(scannedKeys.start(), scannedKeys.end())
                    .clear();
        }
        for (Row row : rows) {
            String primaryKey = formatPrimaryKey(baseTable, row.baseRow());
            if (getPrimaryKeys(row.view()).size() < MAX_ROWS_PER_VIEW) {
                getPrimaryKeys(row.view()).put(row.baseKey(), primaryKey);
            }
            logRow(baseTable, row.view(), primaryKey);
        }
    }

    private NavigableMap<byte[], String> getPrimaryKeys(Table view) {
        return primaryKeysByViewId.computeIfAbsent(view.id(), _ -> new TreeMap<>(Arrays::compareUnsigned));
    }

    private void logRow(Table baseTable, Table view, String primaryKey) {
        if (context.getNowNanos() - logIntervalStartNanos >= LOG_INTERVAL_NANOS) {
            logIntervalStartNanos = context.getNowNanos();
            loggedLineCount = 0;
        }
        if (loggedLineCount < MAX_LINES_PER_INTERVAL) {
            loggedLineCount++;
            LOGGER.warn(
                    "View {} omits the row of {} with {}: a value in the view's key exceeds {} bytes{}",
                    view.getQualifiedName(),
                    baseTable.getQualifiedName(),
                    primaryKey,
                    ViewFunction.MAX_KEY_VALUE_BYTES,
                    loggedLineCount == MAX_LINES_PER_INTERVAL ? ". Further rows are not logged for a minute" : "");
        }
    }

    private static String formatPrimaryKey(Table table, BaseRow row) {
        StringJoiner restrictions = new StringJoiner(" AND ");
        for (Column column : table.getPrimaryKey()) {
            Cell cell = Cell.find(row.cells(), column.id());
            restrictions.add(KeyFormatter.formatRestriction(column, cell == null ? null : cell.payload()));
        }
        return restrictions.toString();
    }
}

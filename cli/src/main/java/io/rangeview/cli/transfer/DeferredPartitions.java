package io.rangeview.cli.transfer;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.CqlIdentifier;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.data.ByteUtils;
import com.datastax.oss.driver.api.core.metadata.Metadata;
import com.datastax.oss.driver.api.core.metadata.schema.ColumnMetadata;
import com.datastax.oss.driver.api.core.metadata.schema.TableMetadata;
import com.datastax.oss.driver.api.core.metadata.schema.ViewMetadata;
import io.rangeview.cli.transfer.TableLayout.ColumnKind;
import io.rangeview.cli.transfer.TableLayout.TableColumn;
import io.rangeview.schema.Tokens;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the rows of view partitions from the base table, whose rows never move. Those partitions are too busy to page within
 * {@code max_staleness}, or are all those of a view whose rows can move between them. Thread-safe.
 */
final class DeferredPartitions {
    /** Null for all partitions. */
    private final @Nullable Set<Long> tokens;

    private final List<TableColumn> primaryKey;
    private final List<ValueNormalizer> partitionKeyNormalizers;
    private final BaseScanFilter filter;
    private final List<TableColumn> filteredColumns;

    /** The expiries of the base row and of the values that the view filters, or empty if the export ignores that of the row. */
    private final List<TableColumn> expiryColumns;

    private final String query;

    DeferredPartitions(
            CqlSession session, TableLayout view, List<TableColumn> selectedColumns, @Nullable List<Long> tokens) {
        this.tokens = tokens == null ? null : Set.copyOf(tokens);
        this.primaryKey = view.getPrimaryKey();
        this.partitionKeyNormalizers = view.listColumns(ColumnKind.PARTITION_KEY).stream()
                .map(column -> new ValueNormalizer(column.type()))
                .toList();

        ViewMetadata definition = findDefinition(session.refreshSchema(), view);
        TableLayout baseTable = TableLayout.loadLayout(
                session,
                definition.getKeyspace().asInternal(),
                definition.getBaseTable().asInternal());
        this.filter = new BaseScanFilter(
                session, baseTable, definition.getWhereClause().orElse(""));
        String source = " FROM " + baseTable.name() + " WHERE " + baseTable.formatTokenRestriction()
                + filter.formatRestrictions() + " ALLOW FILTERING";

        this.filteredColumns = filter.listFilteredValueColumns();
        this.expiryColumns = selectedColumns.contains(TimeColumns.ROW_EXPIRY)
                ? Stream.concat(
                                Stream.of(TimeColumns.ROW_EXPIRY),
                                filteredColumns.stream().map(TimeColumns::createExpiryColumn))
                        .toList()
                : List.of();
        List<TableColumn> filterOnlyColumns = filter.listRequiredColumns().stream()
                .filter(column -> !selectedColumns.contains(column))
                .filter(column ->
                        primaryKey.stream().noneMatch(key -> key.name().equals(column.name())))
                .toList();
        List<TableColumn> columns = Stream.of(selectedColumns, filterOnlyColumns, expiryColumns, primaryKey)
                .flatMap(List::stream)
                .toList();
        this.query = "SELECT " + RowSelection.formatSelectors(columns) + source;
    }

    /** Returns whether an update can move a row of {@code view} to another partition. */
    static boolean hasMutablePartitionKey(CqlSession session, TableLayout view) {
        Metadata metadata = session.getMetadata();
        ViewMetadata definition = findDefinition(metadata, view);
        TableMetadata baseTable = metadata.getKeyspace(definition.getKeyspace())
                .flatMap(keyspace -> keyspace.getTable(definition.getBaseTable()))
                .orElseThrow();
        List<CqlIdentifier> baseKeyNames =
                baseTable.getPrimaryKey().stream().map(ColumnMetadata::getName).toList();
        return definition.getPartitionKey().stream().anyMatch(column -> !baseKeyNames.contains(column.getName()));
    }

    private static ViewMetadata findDefinition(Metadata metadata, TableLayout view) {
        return metadata.getKeyspaces().values().stream()
                .flatMap(keyspace -> keyspace.getViews().values().stream())
                .filter(candidate ->
                        view.id().equals(candidate.getId().map(Object::toString).orElse("")))
                .findFirst()
                .orElseThrow(() -> new TransferException(view.name() + " was dropped or truncated during the export"));
    }

    /** Returns the query of a token interval of the base table. Its rows start with the selected columns. */
    String getQuery() {
        return query;
    }

    /** {@code row} is a result of {@link #getQuery}. One that has only static values lacks a key value. */
    boolean containsRow(Row row) {
        int keyIndex = row.size() - primaryKey.size();
        if (IntStream.range(keyIndex, row.size()).anyMatch(row::isNull) || !filter.matchesRow(row)) {
            return false;
        }
        if (tokens == null) {
            return true;
        }
        List<byte[]> partitionKey = IntStream.range(0, partitionKeyNormalizers.size())
                .mapToObj(index -> partitionKeyNormalizers
                        .get(index)
                        .normalizeValue(requireNonNull(row.getBytesUnsafe(keyIndex + index))))
                .map(ByteUtils::getArray)
                .toList();
        return tokens.contains(Tokens.computeToken(Tokens.serializePartitionKey(partitionKey)));
    }

    /** As {@link RowSelection#convertRow}, but a view row also expires with each value that the view filters. */
    List<byte @Nullable []> convertRow(Row row, List<TableColumn> columns, long nowSeconds) {
        List<byte @Nullable []> values = RowSelection.convertRow(row, columns, nowSeconds);
        int startIndex = row.size() - primaryKey.size() - expiryColumns.size();
        long minTtlSeconds = Long.MAX_VALUE;
        for (int offset = 0; offset < expiryColumns.size(); offset++) {
            int index = startIndex + offset;
            if (!ExportCheck.hasTtl(row, index)) {
                continue;
            }
            long[] cellTtls =
                    TimeColumns.decodeTimes(RowSelection.copyBytes(row.getBytesUnsafe(index)), row.getType(index));
            long ttlSeconds = offset == 0
                    ? cellTtls[0]
                    : filter.computeTtlSeconds(row, filteredColumns.get(offset - 1), cellTtls);
            if (ttlSeconds == 0) {
                continue;
            }
            if (!columns.contains(TimeColumns.ROW_EXPIRY)) {
                throw new TransferException("a view row expires with "
                        + row.getColumnDefinitions().get(index).getName()
                        + ", which the file would lose; export the base table, or pass --drop-ttl");
            }
            minTtlSeconds = Math.min(minTtlSeconds, ttlSeconds);
            values.set(
                    columns.indexOf(TimeColumns.ROW_EXPIRY),
                    TimeColumns.encodeExpiries(new long[] {minTtlSeconds}, TimeColumns.ROW_EXPIRY.type(), nowSeconds));
        }
        return values;
    }
}

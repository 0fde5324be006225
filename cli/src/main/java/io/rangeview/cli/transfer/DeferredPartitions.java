package io.rangeview.cli.transfer;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.CqlIdentifier;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.data.ByteUtils;
import com.datastax.oss.driver.api.core.metadata.Metadata;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.metadata.schema.ColumnMetadata;
import com.datastax.oss.driver.api.core.metadata.schema.TableMetadata;
import com.datastax.oss.driver.api.core.metadata.schema.ViewMetadata;
import com.datastax.oss.driver.api.core.servererrors.InvalidQueryException;
import io.rangeview.cli.transfer.TableLayout.ColumnKind;
import io.rangeview.cli.transfer.TableLayout.TableColumn;
import io.rangeview.query.ddl.OptionText;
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

    private final List<ValueNormalizer> partitionKeyNormalizers;
    private final TableLayout view;
    private final CqlIdentifier viewName;

    /** Whether the export keeps or checks the expiry of each row. */
    private final boolean selectsRowExpiry;

    private final String query;

    DeferredPartitions(
            CqlSession session, TableLayout view, List<TableColumn> selectedColumns, @Nullable List<Long> tokens) {
        this.tokens = tokens == null ? null : Set.copyOf(tokens);
        List<TableColumn> partitionKey = view.listColumns(ColumnKind.PARTITION_KEY);
        this.partitionKeyNormalizers = partitionKey.stream()
                .map(column -> new ValueNormalizer(column.type()))
                .toList();

        ViewMetadata definition = findDefinition(session.refreshSchema(), view);
        TableLayout baseTable = TableLayout.loadLayout(
                session,
                definition.getKeyspace().asInternal(),
                definition.getBaseTable().asInternal());
        this.view = view;
        this.viewName = definition.getName();
        this.selectsRowExpiry = selectedColumns.contains(TimeColumns.ROW_EXPIRY);
        // The server ends no page before its first match, so a selective restriction would exceed the request timeout.
        this.query = "SELECT "
                + RowSelection.formatSelectors(Stream.concat(selectedColumns.stream(), partitionKey.stream())
                        .toList())
                + ", view_ttl(" + OptionText.quoteText(viewName.asInternal()) + ") FROM " + baseTable.name() + " WHERE "
                + baseTable.formatTokenRestriction();
    }

    /** Returns false if a node refuses the query, as one of release 0.5.0 does. Any node can get one of its pages. */
    boolean isQuerySupported(CqlSession session) {
        SimpleStatement emptyQuery = SimpleStatement.newInstance(query, 0L, 0L);
        for (Node node : session.getMetadata().getNodes().values()) {
            try {
                session.execute(emptyQuery.setNode(node));
            } catch (InvalidQueryException failure) {
                if (String.valueOf(failure.getMessage()).contains("view_ttl")) {
                    return false;
                }
            } catch (DriverException _) {
                // The export retries or reports other failures.
            }
        }
        return true;
    }

    /** The query has the view's name, so its rows are those of another view after a swap. */
    void checkViewName(CqlSession session) {
        if (!findDefinition(session.refreshSchema(), view).getName().equals(viewName)) {
            throw new TransferException(view.name() + " was renamed or swapped during the export");
        }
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

    /** Returns whether {@code view} has {@code GROUP BY}, so that no base row gives one of its rows. Older servers lack that column. */
    static boolean isAggregateView(CqlSession session, TableLayout view) {
        ViewMetadata definition = findDefinition(session.getMetadata(), view);
        Row row = session.execute(
                        "SELECT * FROM system_schema.views WHERE keyspace_name = ? AND view_name = ?",
                        definition.getKeyspace().asInternal(),
                        definition.getName().asInternal())
                .one();
        return row != null && row.getColumnDefinitions().contains("aggregates") && !row.isNull("aggregates");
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

    /** {@code row} is a result of {@link #getQuery}, which ends with the view's partition key and {@code view_ttl}. */
    boolean containsRow(Row row) {
        int keyIndex = row.size() - 1 - partitionKeyNormalizers.size();
        if (row.isNull(row.size() - 1)) {
            return false;
        }
        if (tokens == null) {
            return true;
        }
        List<byte[]> keyValues = IntStream.range(0, partitionKeyNormalizers.size())
                .mapToObj(index -> partitionKeyNormalizers
                        .get(index)
                        .normalizeValue(requireNonNull(row.getBytesUnsafe(keyIndex + index))))
                .map(ByteUtils::getArray)
                .toList();
        return tokens.contains(Tokens.computeToken(Tokens.serializePartitionKey(keyValues)));
    }

    /** As {@link RowSelection#convertRow}, but a view row also expires with each value that the view filters. */
    List<byte @Nullable []> convertRow(Row row, List<TableColumn> columns, long nowSeconds) {
        List<byte @Nullable []> values = RowSelection.convertRow(row, columns, nowSeconds);
        long ttlSeconds = row.getInt(row.size() - 1);
        if (selectsRowExpiry && ttlSeconds != 0) {
            if (!columns.contains(TimeColumns.ROW_EXPIRY)) {
                throw new TransferException("a view row expires with a value that the view filters,"
                        + " which the file would lose; export the base table, or pass --drop-ttl");
            }
            values.set(
                    columns.indexOf(TimeColumns.ROW_EXPIRY),
                    TimeColumns.encodeExpiries(new long[] {ttlSeconds}, TimeColumns.ROW_EXPIRY.type(), nowSeconds));
        }
        return values;
    }
}

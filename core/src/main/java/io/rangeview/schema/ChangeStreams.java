package io.rangeview.schema;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The table options of a change stream. A table has a stream if it has the option {@link #ID_OPTION}, which no client can see or set. So
 * {@code cdc = true}, which releases up to 0.3.0 stored without effect, changes the outcome of no old log entry.
 *
 * <p>A stream's id is drawn from the table ids. It outlasts a {@code TRUNCATE}, and no other replacement of the table's rows.
 */
public final class ChangeStreams {
    public static final String ID_OPTION = "cdc_stream_id";
    public static final String RETENTION_OPTION = "cdc_retention_seconds";
    public static final int NO_STREAM = 0;
    private static final long DEFAULT_RETENTION_SECONDS = TimeUnit.DAYS.toSeconds(1);

    private ChangeStreams() {}

    /** Returns the id of the stream of a table of {@code schema}, or {@link #NO_STREAM}. A table that clients cannot name has none, nor has a standby. */
    public static int getStreamId(Schema schema, Table table) {
        String text = schema.isStandby() ? null : table.options().get(ID_OPTION);
        Table namedTable = text == null ? null : schema.findTable(table.keyspace(), table.name());
        return text == null || namedTable == null || namedTable.id() != table.id() ? NO_STREAM : Integer.parseInt(text);
    }

    public static long getRetentionSeconds(Table table) {
        String text = table.options().get(RETENTION_OPTION);
        return text == null ? DEFAULT_RETENTION_SECONDS : Long.parseLong(text);
    }

    /** Returns whether {@code newSchema} starts the stream of a table of {@code oldSchema}, or makes it keep changes longer. */
    public static boolean extendsStream(Schema oldSchema, Schema newSchema) {
        return newSchema.tables().stream().anyMatch(table -> {
            Table oldTable = oldSchema.findTable(table.id());
            int streamId = getStreamId(newSchema, table);
            return oldTable != null
                    && streamId != NO_STREAM
                    && (streamId != getStreamId(oldSchema, oldTable)
                            || getRetentionSeconds(table) > getRetentionSeconds(oldTable));
        });
    }

    /** Returns the id of the image log that holds the stream's changes. */
    public static int getChangeLogId(int streamId) {
        return 2 * streamId;
    }

    /** Returns the id of the image log that lists the large values which the stream's changes have removed. */
    public static int getRemovalLogId(int streamId) {
        return 2 * streamId + 1;
    }

    /** Returns {@code table} with or without a stream. The next version of the schema assigns its id. */
    public static Table setEnabled(Table table, boolean isEnabled) {
        return withIdOption(
                table, isEnabled ? table.options().getOrDefault(ID_OPTION, String.valueOf(NO_STREAM)) : null);
    }

    /** Sets the stream ids in {@code newTables}, which succeed those of {@code oldSchema}, and returns the next unused id. */
    static int assignIds(Schema oldSchema, List<Table> newTables, int firstUnusedId) {
        int nextId = firstUnusedId;
        for (int index = 0; index < newTables.size(); index++) {
            Table table = newTables.get(index);
            if (table.options().containsKey(ID_OPTION) && !StagedTables.isStaged(table)) {
                Table oldTable = oldSchema.findTable(table.keyspace(), table.name());
                boolean isEmpty = table.id() >= oldSchema.nextTableId();
                int streamId = oldTable != null && (isEmpty || oldTable.id() == table.id())
                        ? getStreamId(oldSchema, oldTable)
                        : NO_STREAM;
                newTables.set(index, withIdOption(table, String.valueOf(streamId == NO_STREAM ? nextId++ : streamId)));
            }
        }
        return nextId;
    }

    private static Table withIdOption(Table table, @Nullable String text) {
        if (Objects.equals(text, table.options().get(ID_OPTION))) {
            return table;
        }
        Map<String, String> options = new TreeMap<>(table.options());
        options.compute(ID_OPTION, (_, _) -> text);
        return table.withOptions(options);
    }
}

package io.rangeview.client.stream;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.type.codec.TypeCodecs;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One change of a row or of a partition's static cells, or one truncation of the whole table. */
public final class Change {
    /** The {@link #getRangeIndex} of a truncation. */
    public static final int ALL_RANGES = -1;

    private final Operation operation;
    private final Row row;
    private final ChangeLayout layout;
    private final int rangeIndex;

    /** What has happened to the row. The expiry of only some of its values is an update. */
    public enum Operation {
        INSERT,
        UPDATE,
        DELETE,
        EXPIRE,
        TRUNCATE;

        private static final List<Operation> ALL = List.of(values());

        private final String text = name().toLowerCase(Locale.ROOT);

        static Operation parseText(String text) {
            for (Operation operation : ALL) {
                if (operation.text.equals(text)) {
                    return operation;
                }
            }
            throw new IllegalArgumentException("a change has the unknown operation " + text);
        }

        public String getText() {
            return text;
        }
    }

    Change(Operation operation, Row row, ChangeLayout layout, int rangeIndex) {
        this.rangeIndex = rangeIndex;
        this.operation = operation;
        this.row = row;
        this.layout = layout;
    }

    public Operation getOperation() {
        return operation;
    }

    /** Returns the result row, whose columns have names such as {@code key_id}, {@code old_status} and {@code new_status}. */
    public Row getRow() {
        return row;
    }

    /** With {@link #getCursor}, the arguments of {@link StreamPosition#withCursor} that pass this change, unless it is a truncation. */
    public int getRangeIndex() {
        return rangeIndex;
    }

    public String getCursor() {
        return requireNonNull(row.getString(ResultColumns.CURSOR));
    }

    public ChangeLayout getLayout() {
        return layout;
    }

    /** Returns the cluster time of the change. It is null only for a truncation whose records are no longer retained. */
    public @Nullable Instant getTime() {
        return row.get(ResultColumns.TIME, TypeCodecs.TIMESTAMP);
    }

    /** Returns a number that rises with each truncation. That has the number of the changes after it, and has removed the rows of all lower ones. */
    public long getGeneration() {
        return row.getLong(ResultColumns.GENERATION);
    }

    /** Returns the number that all changes of one logged batch of several partitions share, or null. */
    public @Nullable Long getBatchId() {
        return row.isNull(ResultColumns.BATCH_ID) ? null : row.getLong(ResultColumns.BATCH_ID);
    }

    public boolean hasOldRow() {
        return operation != Operation.INSERT && operation != Operation.TRUNCATE;
    }

    public boolean hasNewRow() {
        return operation == Operation.INSERT || operation == Operation.UPDATE;
    }

    /** Returns the key columns, and the static columns if the clustering columns are null, or else the regular ones. */
    public List<ChangeColumn> getRowColumns() {
        List<ChangeColumn> keyColumns = layout.getKeyColumns();
        return layout.getRowColumns(
                row.isNull(keyColumns.get(keyColumns.size() - 1).getOldIndex()));
    }

    /** Returns the columns that are null although they had a large value, which a later truncation has removed. */
    public Set<String> getOmittedColumnNames() {
        int index = row.size() - 1;
        return row.isNull(index) ? Set.of() : requireNonNull(row.getSet(index, String.class));
    }
}

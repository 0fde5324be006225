package io.rangeview.query.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The result of a statement. */
public sealed interface QueryResult {
    /** Returns text for the client. */
    default List<String> warnings() {
        return List.of();
    }

    /** The result of a write, or of a schema statement that changed nothing. */
    record Empty() implements QueryResult {
        public static final Empty INSTANCE = new Empty();
    }

    /**
     * One page of rows.
     *
     * @param columns the same list object for every execution of one plan. It can differ from the result columns that a
     *     client got by preparing, if the table was created again since
     * @param chunks concatenated, they hold a native protocol {@code [bytes]} for each row and column
     * @param pagingState null on the last page
     */
    record Rows(
            List<ColumnSpecification> columns,
            int rowCount,
            List<byte[]> chunks,
            byte @Nullable [] pagingState,
            List<String> warnings)
            implements QueryResult {}

    /**
     * The statement waits, and holds nothing meanwhile. Once {@code signal} completes, the caller executes it again with {@link ClientState#afterWait}.
     * Only a subscription has this result.
     */
    record Deferred(CompletableFuture<?> signal) implements QueryResult {}

    /** The result of {@code USE}. The caller stores {@code keyspace} in the connection's {@link ClientState}. */
    record SetKeyspace(String keyspace) implements QueryResult {}

    /** @param name the table, view or type, or null if the keyspace itself changed */
    record SchemaChange(
            ChangeKind kind,
            ChangeTarget target,
            String keyspace,
            @Nullable String name,
            List<String> warnings) implements QueryResult {}

    /** The constants have the names that the native protocol uses. A view is a table. */
    enum ChangeTarget {
        KEYSPACE,
        TABLE,
        TYPE
    }

    /** The constants have the names that the native protocol uses. */
    enum ChangeKind {
        CREATED,
        UPDATED,
        DROPPED
    }
}

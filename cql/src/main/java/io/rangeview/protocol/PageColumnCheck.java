package io.rangeview.protocol;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.rangeview.codec.ByteWriter;
import io.rangeview.query.api.ColumnSpecification;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.api.QueryResult;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Keeps the result columns of a paged read constant for a driver that decodes every page by the columns of the first, as the Java
 * driver 3 does. Its paging states have a prefix, which nodes understand from feature version 7:
 *
 * <pre>
 * tag (1 byte), hash of the columns' names and types (8)
 * </pre>
 */
final class PageColumnCheck {
    /** No paging state of the query layer starts with it. */
    private static final byte TAG = (byte) 0xC0;

    private static final int PREFIX_BYTES = 1 + Long.BYTES;

    private PageColumnCheck() {}

    /** @param needsConstantColumns otherwise a prefix, as in a state that was saved by another driver, is only removed */
    static CompletableFuture<QueryResult> readPage(
            QueryOptions options,
            boolean needsConstantColumns,
            Function<QueryOptions, CompletableFuture<QueryResult>> reader) {
        byte[] state = options.pagingState();
        byte[] expectedPrefix = state != null && state.length > PREFIX_BYTES && state[0] == TAG
                ? Arrays.copyOf(state, PREFIX_BYTES)
                : null;
        CompletableFuture<QueryResult> page = reader.apply(
                state == null || expectedPrefix == null
                        ? options
                        : options.withPage(options.pageSize(), Arrays.copyOfRange(state, PREFIX_BYTES, state.length)));
        if (!needsConstantColumns) {
            return page;
        }
        return page.thenApply(result -> {
            if (!(result instanceof QueryResult.Rows rows)) {
                return result;
            }
            if (expectedPrefix != null && !Arrays.equals(expectedPrefix, encodePrefix(rows))) {
                throw QueryException.createInvalid(
                        "the result columns have changed since the previous page; start from the first page");
            }
            byte[] nextState = rows.pagingState();
            return nextState == null
                    ? rows
                    : new QueryResult.Rows(
                            rows.columns(),
                            rows.rowCount(),
                            rows.chunks(),
                            new ByteWriter()
                                    .writeRaw(encodePrefix(rows))
                                    .writeRaw(nextState)
                                    .toByteArray(),
                            rows.warnings());
        });
    }

    private static byte[] encodePrefix(QueryResult.Rows rows) {
        HashStream64 hash = Hashing.komihash5_0().hashStream();
        for (ColumnSpecification column : rows.columns()) {
            hash.putString(column.name()).putString(column.type().getCqlName());
        }
        return new ByteWriter().writeByte(TAG).writeLong(hash.getAsLong()).toByteArray();
    }
}

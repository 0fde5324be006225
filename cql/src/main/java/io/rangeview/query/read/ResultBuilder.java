package io.rangeview.query.read;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.query.api.QueryResult;
import io.rangeview.query.plan.ResultMemory;
import io.rangeview.query.term.Scope;
import io.rangeview.query.term.Term;
import io.rangeview.schema.Values;
import io.rangeview.table.ReadResult;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies a {@link Selection} to the rows that were read, and accumulates one result. */
final class ResultBuilder {
    private static final int MAX_WARNING_COUNT = 8;

    private final Selection selection;
    private final Scope scope;
    private final List<byte[]> chunks = new ArrayList<>(1);
    private final List<String> warnings = new ArrayList<>(0);

    /** For an aggregate, the number of non-null values of each output. */
    private final long[] valueCounts;

    private int rowCount;
    private long byteCount;

    ResultBuilder(Selection selection, Scope scope) {
        this.selection = selection;
        this.scope = scope;
        this.valueCounts =
                new long[selection.isAggregate() ? selection.outputs().size() : 0];
    }

    static void checkResultSize(long byteCount) {
        if (byteCount > QueryLimits.MAX_RESULT_BYTES) {
            throw QueryException.createInvalid("the result is above the limit of " + QueryLimits.MAX_RESULT_BYTES
                    + " bytes; use paging, a smaller page or a LIMIT");
        }
    }

    static void checkMemory(ResultMemory.Reservation reservation) {
        if (reservation.isExhausted()) {
            throw new QueryException(
                    QueryException.Kind.OVERLOADED,
                    "the node has no memory left for a large result that cannot be paged");
        }
    }

    /** Adds rows that hold the selection's inputs. */
    void addResult(ReadResult result) {
        addWarnings(result.warnings());
        if (result.rowCount() == 0) {
            return;
        }
        if (selection.isPassThrough()) {
            addChunk(result.rows(), result.rowCount());
            return;
        }
        ByteReader reader = new ByteReader(result.rows());
        for (int index = 0; index < result.rowCount(); index++) {
            addRow(RowCodec.readRow(reader, selection.inputs().size()));
        }
    }

    /** Adds a row that starts with the selection's inputs. */
    void addRow(List<byte @Nullable []> row) {
        Scope rowScope = scope.withRow(row);
        List<Term> outputs = selection.outputs();
        if (selection.isAggregate()) {
            for (int index = 0; index < outputs.size(); index++) {
                valueCounts[index] += outputs.get(index).evaluate(rowScope) == null ? 0 : 1;
            }
            return;
        }
        ByteWriter writer = new ByteWriter();
        for (Term output : outputs) {
            RowCodec.writeValue(output.evaluate(rowScope), writer);
            checkResultSize(byteCount + writer.getLength());
        }
        addChunk(writer.toByteArray(), 1);
    }

    void addWarnings(List<String> newWarnings) {
        for (String warning : newWarnings) {
            if (warnings.size() < MAX_WARNING_COUNT && !warnings.contains(warning)) {
                warnings.add(warning);
            }
        }
    }

    long getByteCount() {
        return byteCount;
    }

    int getRowCount() {
        return rowCount;
    }

    QueryResult buildResult(byte @Nullable [] pagingState) {
        if (!selection.isAggregate()) {
            return new QueryResult.Rows(selection.columns(), rowCount, chunks, pagingState, warnings);
        }
        ByteWriter writer = new ByteWriter();
        for (long valueCount : valueCounts) {
            RowCodec.writeValue(Values.encodeBigint(valueCount), writer);
        }
        return new QueryResult.Rows(selection.columns(), 1, List.of(writer.toByteArray()), null, warnings);
    }

    private void addChunk(byte[] chunk, int chunkRowCount) {
        chunks.add(chunk);
        rowCount += chunkRowCount;
        byteCount += chunk.length;
        checkResultSize(byteCount);
    }
}

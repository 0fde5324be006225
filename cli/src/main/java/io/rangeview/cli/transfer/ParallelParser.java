package io.rangeview.cli.transfer;

import io.rangeview.cli.transfer.RowSource.UnparsedRow;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of a {@link RowSource} ahead, and parses their values on the common pool. It returns the rows, and throws each
 * {@link TransferException}, in file order. Not thread-safe.
 */
final class ParallelParser {
    private static final int CHUNK_CHARACTER_COUNT = 16 << 10;
    private static final int READ_AHEAD_CHARACTER_COUNT = 512 << 10;

    private final RowSource source;
    private final long firstLineNumber;
    private final boolean readsAhead;
    private final Queue<Chunk> chunks = new ArrayDeque<>();
    private ParsedRows currentRows = new ParsedRows(new ArrayDeque<>(), null);
    private long queuedCharacterCount;
    private boolean hasSourceEnded;

    private record Chunk(CompletableFuture<ParsedRows> result, long characterCount) {}

    /** @param failure follows {@code rows} */
    private record ParsedRows(
            Queue<InputRow> rows, @Nullable TransferException failure) {}

    /** @param readsAhead false for a pipe, whose rows must not wait for later ones */
    ParallelParser(RowSource source, long firstLineNumber, boolean readsAhead) {
        this.source = source;
        this.firstLineNumber = firstLineNumber;
        this.readsAhead = readsAhead;
    }

    /** Returns null at the end of the input. */
    @Nullable
    InputRow readRow() throws IOException {
        if (!readsAhead) {
            UnparsedRow row = source.readRow(firstLineNumber);
            return row == null ? null : row.parser().get();
        }
        while (currentRows.rows().isEmpty()) {
            if (currentRows.failure() != null) {
                throw currentRows.failure();
            }
            while (!hasSourceEnded && queuedCharacterCount < READ_AHEAD_CHARACTER_COUNT) {
                startChunk();
            }
            Chunk chunk = chunks.poll();
            if (chunk == null) {
                return null;
            }
            queuedCharacterCount -= chunk.characterCount();
            currentRows = chunk.result().join();
        }
        return currentRows.rows().remove();
    }

    private void startChunk() throws IOException {
        List<UnparsedRow> rows = new ArrayList<>();
        long characterCount = 0;
        while (!hasSourceEnded && characterCount < CHUNK_CHARACTER_COUNT) {
            UnparsedRow row = readUnparsedRow();
            if (row != null) {
                rows.add(row);
                characterCount += row.characterCount();
            }
        }
        chunks.add(new Chunk(CompletableFuture.supplyAsync(() -> parseRows(rows)), characterCount));
        queuedCharacterCount += characterCount;
    }

    /** Turns a failure of the source into a last row, whose parser throws it. */
    private @Nullable UnparsedRow readUnparsedRow() throws IOException {
        try {
            UnparsedRow row = source.readRow(firstLineNumber);
            hasSourceEnded = row == null;
            return row;
        } catch (TransferException failure) {
            hasSourceEnded = true;
            return new UnparsedRow(0, () -> {
                throw failure;
            });
        }
    }

    private static ParsedRows parseRows(List<UnparsedRow> unparsedRows) {
        Queue<InputRow> rows = new ArrayDeque<>(unparsedRows.size());
        try {
            unparsedRows.forEach(row -> rows.add(row.parser().get()));
            return new ParsedRows(rows, null);
        } catch (TransferException failure) {
            return new ParsedRows(rows, failure);
        }
    }
}

package io.rangeview.cli.transfer;

import java.util.concurrent.CompletableFuture;

/** Writes the records of an import file to a table. */
interface RowSink {
    /**
     * Starts the write of {@code row}, or rejects {@code row} if it is invalid.
     *
     * @throws TransferException if the import must stop
     */
    CompletableFuture<?> writeRow(InputRow row);
}

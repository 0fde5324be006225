package io.rangeview.query.read;

import io.rangeview.table.ReadResult;

/** Receives the results of a scan in order. Calls never overlap. */
@FunctionalInterface
interface RowSink {
    /** Takes the rows of {@code result}, and returns whether the scan should continue. */
    boolean addResult(ReadResult result);
}

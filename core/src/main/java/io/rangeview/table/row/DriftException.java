package io.rangeview.table.row;

/** Stored rows contradict each other, so this replica of them must be replaced. */
public sealed class DriftException extends RuntimeException permits MissingLoadException, OmittedRowException {
    private static final long serialVersionUID = 1;

    public DriftException(String message) {
        super(message);
    }
}

package io.rangeview.query.read;

import io.rangeview.request.RequestException;

/** A page of a base table cannot continue in the snapshot of one of its partitions, so it must start again. */
final class LostSnapshotException extends RuntimeException {
    private static final long serialVersionUID = 1;

    LostSnapshotException(RequestException cause) {
        super(cause.getMessage(), cause, false, false);
    }
}

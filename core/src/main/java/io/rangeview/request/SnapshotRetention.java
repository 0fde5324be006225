package io.rangeview.request;

/** After which results the caller of a view read may continue in the same snapshot. */
public enum SnapshotRetention {
    NEVER,
    /** If keys remain although the result has fewer rows than the limit. */
    IF_BELOW_ROW_LIMIT,
    IF_KEYS_REMAIN,
    ALWAYS;

    boolean appliesTo(ReadResult result, int rowLimit) {
        return switch (this) {
            case NEVER -> false;
            case IF_BELOW_ROW_LIMIT -> result.remainingKeys() != null && result.rowCount() < rowLimit;
            case IF_KEYS_REMAIN -> result.remainingKeys() != null;
            case ALWAYS -> true;
        };
    }
}

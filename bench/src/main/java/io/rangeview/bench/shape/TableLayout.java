package io.rangeview.bench.shape;

/**
 * A base table and its views. Regular column i is the {@code int} partition key of view i if {@code i < viewCount}, and
 * a {@code text} value otherwise. Every view selects all columns.
 */
record TableLayout(KeyLayout key, int viewCount, int valueColumnCount, int valueByteCount, int rowCount) {
    /** Rows of 304 bytes in nine columns, like those of {@code nilo} without the manifest. */
    static final TableLayout REFERENCE = new TableLayout(KeyLayout.BIGINT, 2, 6, 48, 30_000);

    int getColumnCount() {
        return viewCount + valueColumnCount;
    }

    TableLayout withKey(KeyLayout newKey) {
        return new TableLayout(newKey, viewCount, valueColumnCount, valueByteCount, rowCount);
    }

    TableLayout withViews(int newViewCount) {
        return new TableLayout(key, newViewCount, valueColumnCount, valueByteCount, rowCount);
    }

    TableLayout withValues(int columnCount, int byteCount) {
        return new TableLayout(key, viewCount, columnCount, byteCount, rowCount);
    }

    TableLayout withRows(int newRowCount) {
        return new TableLayout(key, viewCount, valueColumnCount, valueByteCount, newRowCount);
    }
}

package io.rangeview.cli.transfer;

/** Sizes the pages of a scan by bytes, which CQL cannot request. */
final class PageSizes {
    static final int FIRST_ROW_COUNT = 100;

    private static final int MAX_ROW_COUNT = 5000;
    private static final long TARGET_BYTES = 1 << 20;

    private PageSizes() {}

    /** Returns the row count to request after a page of {@code rowCount} rows and {@code byteCount} bytes. */
    static int getNextRowCount(int rowCount, long byteCount) {
        return Math.clamp(TARGET_BYTES * rowCount / Math.max(1, byteCount), 1, MAX_ROW_COUNT);
    }
}

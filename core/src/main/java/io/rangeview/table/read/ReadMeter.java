package io.rangeview.table.read;

/**
 * Counts the work of one run of a read, as a cost of {@link io.rangeview.flow.CostScheduler}. Deleted and expired rows count like the others.
 * One thread uses it at a time.
 */
final class ReadMeter {
    /** The messages, the snapshot and the seek. */
    static final long READ_COST = 20_000;
    /** A read that examines more records is a scan. A page of the drivers' default size, 5,000 rows, is not. */
    static final int MAX_SHORT_READ_RECORDS = 8192;

    /** A read that examines more records leaves the event loop. */
    static final int MAX_LOOP_RECORDS = 1024;

    private static final long RECORD_COST = 500;
    /** The further cost of a record that the store reads from its files. */
    private static final long DISK_RECORD_COST = 1000;

    /** Its seek, which reads a block of each sorted run. */
    private static final long DISK_SEEK_COST = 300_000;

    private static final long LOAD_COST = 10_000;
    private static final long RESULT_BYTES_PER_COST = 2;

    private final Listener listener;
    private final int recordBudget;
    private long diskRecordCount;
    private int recordCount;
    private int loadCount;
    private long resultBytes;

    /** Either method may throw, which ends the read. */
    interface Listener {
        Listener NONE = new Listener() {
            @Override
            public void handleExceededBudget() {}

            @Override
            public void reserveResultBytes(long byteCount) {}
        };

        /** Reports, once, that the read has examined more records than its budget. */
        void handleExceededBudget();

        /** Takes the size to which the result is about to grow by a large value. */
        void reserveResultBytes(long byteCount);
    }

    ReadMeter(Listener listener, int recordBudget) {
        this.recordBudget = recordBudget;
        this.listener = listener;
    }

    void countDiskRecords(long count) {
        diskRecordCount += count;
    }

    void countRecord() {
        if (recordCount++ == recordBudget) {
            listener.handleExceededBudget();
        }
    }

    /** Counts the lookup of a large cell or a static row. */
    void countLoad() {
        loadCount++;
    }

    void countResultBytes(int byteCount) {
        resultBytes += byteCount;
    }

    void reserveResultBytes(long byteCount) {
        listener.reserveResultBytes(byteCount);
    }

    boolean isLongRead() {
        return recordCount > MAX_SHORT_READ_RECORDS;
    }

    long computeCost() {
        return READ_COST
                + recordCount * RECORD_COST
                + (diskRecordCount == 0 ? 0 : DISK_SEEK_COST + diskRecordCount * DISK_RECORD_COST)
                + loadCount * LOAD_COST
                + resultBytes / RESULT_BYTES_PER_COST;
    }
}

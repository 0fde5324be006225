package io.rangeview.table.edit;

/** What the stored stamps that one write was compared with show of earlier writes, which their range may have evicted. */
public final class MetStamps {
    private long foreignMicros;
    private boolean hasOvertake;

    /** Returns the latest log time among the stamps of other writers, or 0. */
    public long getForeignMicros() {
        return foreignMicros;
    }

    /** Returns whether a stamp has the write's writer, and at least its timestamp. */
    public boolean hasOvertake() {
        return hasOvertake;
    }

    void addForeignStamp(long logMicros) {
        foreignMicros = Math.max(foreignMicros, logMicros);
    }

    void addOvertake() {
        hasOvertake = true;
    }
}

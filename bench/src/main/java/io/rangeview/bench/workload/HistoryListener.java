package io.rangeview.bench.workload;

import io.rangeview.bench.checker.Violations;

/** Receives the events of a history from {@link HistoryReplay}, in the order of the file. */
public interface HistoryListener {
    /**
     * One read, or one final scan, with the checker's verdict.
     *
     * @param isBuilding whether it read a view that was still building
     * @param isAnswered false if the read was refused or failed
     */
    record Read(
            boolean isView,
            boolean isScan,
            boolean isBuilding,
            boolean isAnswered,
            long rowCount,
            Violations violations) {}

    void handleWrite(boolean isAcknowledged);

    void handleRead(Read read);

    /** Receives a text that was passed to {@link Workload#recordNote}. */
    void handleNote(String text);
}

package io.rangeview.bench.report;

/** Accumulates statistics independently of other windows, so that a phase and a whole run can both be measured. */
public interface StatisticsWindow {
    /** Returns the statistics since the window was opened or this method was last called. */
    Statistics takeStatistics();
}

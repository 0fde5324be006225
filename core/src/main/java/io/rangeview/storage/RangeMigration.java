package io.rangeview.storage;

/**
 * The progress of moving a node's large base ranges from the shared store to stores of their own.
 *
 * @param isWaitingForSpace whether the next range waits for free disk space
 * @param sharedRangeCount the ranges that have not moved, including those that are too small to move
 */
public record RangeMigration(boolean isWaitingForSpace, int movedRangeCount, int sharedRangeCount) {}

package io.rangeview.storage;

/**
 * The state of a store's cache of scanned rows.
 *
 * @param hitCount the scans since the start that read no table file
 * @param missCount the other scans, apart from bulk scans
 */
public record ScanCacheUsage(long hitCount, long missCount, long usedBytes) {}

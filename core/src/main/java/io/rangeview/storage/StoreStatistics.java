package io.rangeview.storage;

/**
 * The state of a node's stores, together.
 *
 * @param flushBytesPerSecond the rate that flushes and compactions are limited to while writes arrive
 * @param blobBytes the size of the blob files
 * @param liveBlobBytes the part of them that had references at the latest count
 * @param relocatedBlobBytes what the garbage collection has copied since the start
 */
public record StoreStatistics(
        long flushBytesPerSecond,
        long pendingCompactionBytes,
        long blobBytes,
        long liveBlobBytes,
        long relocatedBlobBytes,
        CacheUsage rowCache,
        CacheUsage viewCache) {}

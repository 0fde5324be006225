package io.rangeview.cluster;

/**
 * The state of a node's data volume.
 *
 * @param usedBytes the size of this node's data, not of everything on the volume
 */
public record DiskUsage(long freeBytes, long usedBytes) {
    /** A volume that never fills. */
    public static final DiskUsage UNLIMITED = new DiskUsage(1L << 60, 0);
}

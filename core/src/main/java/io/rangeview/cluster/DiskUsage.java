package io.rangeview.cluster;

import io.rangeview.codec.protobuf.ProtobufMessage;
import java.util.Map;

/**
 * The state of a node's data volume.
 *
 * @param freeBytes what the node's {@link io.rangeview.storage.space.DiskReservations} leave to copies
 * @param usedBytes the size of this node's data, not of everything on the volume
 * @param extraBytesByHotRange by how much the views of the node's largest ranges exceed those of an ordinary range
 */
public record DiskUsage(long freeBytes, long usedBytes, Map<Integer, Long> extraBytesByHotRange)
        implements ProtobufMessage {
    /** A volume that never fills. */
    public static final DiskUsage UNLIMITED = new DiskUsage(1L << 60, 0);

    public DiskUsage(long freeBytes, long usedBytes) {
        this(freeBytes, usedBytes, Map.of());
    }

    public DiskUsage withHotRanges(Map<Integer, Long> extraBytesByRange) {
        return new DiskUsage(freeBytes, usedBytes, extraBytesByRange);
    }
}

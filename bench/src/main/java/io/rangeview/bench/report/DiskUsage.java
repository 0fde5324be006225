package io.rangeview.bench.report;

/** The bytes that a block device has read and written during an interval, for all processes of its machine. */
public record DiskUsage(long readBytes, long writtenBytes) {
    DiskUsage addUsage(DiskUsage other) {
        return new DiskUsage(readBytes + other.readBytes, writtenBytes + other.writtenBytes);
    }
}

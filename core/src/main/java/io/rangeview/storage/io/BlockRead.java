package io.rangeview.storage.io;

/** One read of {@link BlockDirectory#readBlocks}, into {@code output} from {@code outputOffset} on. */
@SuppressWarnings("ArrayRecordComponent")
public record BlockRead(BlockFile file, long offset, int length, byte[] output, int outputOffset) {}

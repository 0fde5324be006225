package io.rangeview.request;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A logged batch's position in the order that all its partitions follow. A batch starts at its driver timestamp, which keeps
 * its client's order. The check of each part then raises it above the batches that the partition has already applied, so
 * no clock makes it lose to an acknowledged batch.
 *
 * @param timestampMicros the driver timestamp, or 0
 * @param batchId unique among the batches in progress
 * @param logRange the range that logs the batch
 */
public record BatchRank(long position, long timestampMicros, long batchId, int logRange) implements Encodable {
    public static final Comparator<BatchRank> ORDER = Comparator.comparingLong(BatchRank::position)
            .thenComparingLong(BatchRank::timestampMicros)
            .thenComparingLong(BatchRank::batchId);

    /** Leaves room for raising. */
    private static final long MAX_INITIAL_POSITION = Long.MAX_VALUE / 2;

    /** Returns null for a batch with {@code USING TIMESTAMP}, which needs no other order. */
    public static @Nullable BatchRank createInitial(WriteTimestamp timestamp, long batchId, int logRange) {
        return timestamp.source() == WriteTimestamp.Source.EXPLICIT
                ? null
                : new BatchRank(
                        Math.min(timestamp.micros(), MAX_INITIAL_POSITION), timestamp.micros(), batchId, logRange);
    }

    public boolean isAbove(BatchRank other) {
        return ORDER.compare(this, other) > 0;
    }

    /** Returns the lowest rank of this batch that is above {@code other} and not below this rank. */
    public BatchRank raiseAbove(BatchRank other) {
        BatchRank raised = raiseTo(other.position);
        return raised.isAbove(other) ? raised : raiseTo(other.position + 1);
    }

    /** Returns the result of a check that requires at least this rank, and at most {@code maxPosition}. */
    public ReadResult toCheckResult(long maxPosition) {
        return new ReadResult(
                0, new ByteWriter().writeLong(position).writeLong(maxPosition).toByteArray(), null, List.of());
    }

    /** @param checkResult as in {@link #addCheckResult} */
    public boolean exceedsCheckResult(@Nullable ReadResult checkResult) {
        return checkResult != null && position > new ByteReader(checkResult.rows(), Long.BYTES, Long.BYTES).readLong();
    }

    /** Returns the refusal of a batch for which no rank keeps the order of its client. */
    public RequestException createRefusal() {
        return new RequestException(
                RequestException.Kind.INVALID,
                "The write was not applied: its batch with timestamp " + timestampMicros
                        + " was overtaken by a later batch of the same client and by a batch of another client."
                        + " Retry to replace their values");
    }

    /** @param checkResult from {@link #toCheckResult}, or null if the check has not raised the rank */
    public BatchRank addCheckResult(@Nullable ReadResult checkResult) {
        return checkResult == null ? this : raiseTo(new ByteReader(checkResult.rows()).readLong());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeLong(position).writeLong(timestampMicros).writeLong(batchId).writeVarLong(logRange);
    }

    public static BatchRank readFrom(ByteReader reader) {
        return new BatchRank(reader.readLong(), reader.readLong(), reader.readLong(), reader.readVarInt());
    }

    public BatchRank raiseTo(long minPosition) {
        return position >= minPosition ? this : new BatchRank(minPosition, timestampMicros, batchId, logRange);
    }
}

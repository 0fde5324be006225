package io.rangeview.request;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import java.util.Comparator;
import java.util.List;

/**
 * For a logged batch of release 0.3.0, its position in the order that all its partitions follow. A batch starts at its driver timestamp, which keeps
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

    /** Returns the refusal of a batch for which no rank keeps the order of its client. */
    public RequestException createRefusal() {
        return new RequestException(
                RequestException.Kind.INVALID,
                "The write was not applied: its batch with timestamp " + timestampMicros
                        + " was overtaken by a later batch of the same client and by a batch of another client."
                        + " Retry to replace their values");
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

package io.rangeview.table.changelog;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteSlice;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.table.migration.batchstate.BatchDecision;
import io.rangeview.table.row.Hashes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one log entry changed.
 *
 * @param chain the delta chain after the entry: a running hash of every digest delta of the range, of the rows
 *     that failed conditions have returned, and of the indexes of successful writes that changed no row
 * @param outcome the write that the entry finished, if any
 * @param recentWrite what the range retains of the entry's write, if anything
 * @param attemptMark null unless the entry decides the attempt of a driver
 * @param blocksResends whether no other attempt of the write may be applied, although this one was not
 * @param batchDecision null unless the entry logs or aborts a batch with a rank
 * @param omitsEdit whether the write rightly edits no row, because it is the check of a batch or was superseded
 * @param isMerged whether the write was merged with the stored rows, so that it lacks a row change only if the result equals them
 * @param intentChanges how the entry changed the range's intents and decisions, if at all, as that table encodes it
 */
public record EntryChanges(
        long chain,
        @Nullable WriteOutcome outcome,
        List<RowChange> rowChanges,
        @Nullable RecentWrite recentWrite,
        @Nullable AttemptMark attemptMark,
        boolean blocksResends,
        @Nullable BatchDecision batchDecision,
        boolean omitsEdit,
        boolean isMerged,
        byte @Nullable [] intentChanges)
        implements Encodable {
    private static final int OUTCOME_FLAG = 1;
    private static final int RECENT_WRITE_FLAG = 2;
    private static final int BLOCKS_RESENDS_FLAG = 4;
    private static final int BATCH_DECISION_FLAG = 8;
    private static final int OMITS_EDIT_FLAG = 16;
    private static final int ATTEMPT_MARK_FLAG = 32;
    private static final int INTENT_CHANGES_FLAG = 64;
    private static final int MERGED_FLAG = 128;

    /** @param hashesSuccess false up to entry format 3, whose chain is the same after a refusal and after a write without effect */
    public static EntryChanges create(
            long index,
            long previousChain,
            @Nullable WriteOutcome outcome,
            List<RowChange> rowChanges,
            boolean hashesSuccess) {
        long chain = previousChain;
        for (int rowIndex = 0; rowIndex < rowChanges.size(); rowIndex++) {
            RowChange rowChange = rowChanges.get(rowIndex);
            chain = Hashes.combine(chain + index, rowChange.digestDelta());
            List<SegmentChange> segmentChanges = rowChange.segmentChanges();
            for (int segmentIndex = 0; segmentIndex < segmentChanges.size(); segmentIndex++) {
                chain = Hashes.combine(chain, segmentChanges.get(segmentIndex).digestDelta());
            }
        }
        if (outcome != null && outcome.currentRows() != null) {
            chain = Hashes.combine(
                    chain + index, Hashes.hashBytes(outcome.currentRows().rows()));
        } else if (hashesSuccess && outcome != null && outcome.failure() == null && rowChanges.isEmpty()) {
            chain = Hashes.combine(chain + index, index);
        }
        return new EntryChanges(
                chain,
                outcome == null ? null : outcome.toRetained(),
                rowChanges,
                null,
                null,
                false,
                null,
                false,
                false,
                null);
    }

    public EntryChanges withWriteOrder(
            @Nullable RecentWrite newRecentWrite,
            @Nullable AttemptMark newAttemptMark,
            boolean nowBlocksResends,
            @Nullable BatchDecision newBatchDecision,
            boolean nowOmitsEdit,
            boolean isNowMerged,
            byte @Nullable [] newIntentChanges) {
        return new EntryChanges(
                chain,
                outcome,
                rowChanges,
                newRecentWrite,
                newAttemptMark,
                nowBlocksResends,
                newBatchDecision,
                nowOmitsEdit,
                isNowMerged,
                newIntentChanges);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writeTo(writer, new ByteSlice());
    }

    /** Also makes {@code recentWriteEncoding} refer to the encoding of {@link #recentWrite}, until the next use of {@code writer}. */
    void writeTo(ByteWriter writer, ByteSlice recentWriteEncoding) {
        writer.writeLong(chain)
                .writeByte((outcome == null ? 0 : OUTCOME_FLAG)
                        | (recentWrite == null ? 0 : RECENT_WRITE_FLAG)
                        | (attemptMark == null ? 0 : ATTEMPT_MARK_FLAG)
                        | (blocksResends ? BLOCKS_RESENDS_FLAG : 0)
                        | (omitsEdit ? OMITS_EDIT_FLAG : 0)
                        | (isMerged ? MERGED_FLAG : 0)
                        | (intentChanges == null ? 0 : INTENT_CHANGES_FLAG)
                        | (batchDecision == null ? 0 : BATCH_DECISION_FLAG));
        if (outcome != null) {
            outcome.writeTo(writer);
        }
        writer.writeVarLong(rowChanges.size());
        for (int index = 0; index < rowChanges.size(); index++) {
            rowChanges.get(index).writeTo(writer);
        }
        if (recentWrite != null) {
            int offset = writer.getLength();
            recentWrite.writeTo(writer);
            recentWriteEncoding.setBytes(writer.getArray(), offset, writer.getLength() - offset);
        }
        if (attemptMark != null) {
            attemptMark.writeTo(writer);
        }
        if (batchDecision != null) {
            batchDecision.writeTo(writer);
        }
        if (intentChanges != null) {
            writer.writeBytes(intentChanges);
        }
    }

    static EntryChanges readFrom(ByteReader reader, int formatVersion) {
        long chain = reader.readLong();
        int flags = reader.readByte();
        return new EntryChanges(
                chain,
                (flags & OUTCOME_FLAG) != 0 ? WriteOutcome.readFrom(reader, formatVersion) : null,
                reader.readList(input -> RowChange.readFrom(input, formatVersion)),
                (flags & RECENT_WRITE_FLAG) != 0 ? RecentWrite.readFrom(reader) : null,
                (flags & ATTEMPT_MARK_FLAG) != 0 ? AttemptMark.readFrom(reader) : null,
                (flags & BLOCKS_RESENDS_FLAG) != 0,
                (flags & BATCH_DECISION_FLAG) != 0 ? BatchDecision.readFrom(reader) : null,
                (flags & OMITS_EDIT_FLAG) != 0,
                (flags & MERGED_FLAG) != 0,
                (flags & INTENT_CHANGES_FLAG) != 0 ? reader.readBytes() : null);
    }
}

package io.rangeview.table.transaction;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;
import io.rangeview.request.transaction.Decision;
import io.rangeview.request.transaction.TransactionId;
import io.rangeview.request.transaction.WriterTimes;
import java.util.ArrayList;
import java.util.List;

/** One change of an {@link IntentTable}. The change log holds those of each entry, and a checkpoint those that rebuild the table. */
sealed interface IntentChange extends Encodable {
    int ADD_TAG = 0;
    int UPDATE_TAG = 1;
    int REMOVE_TAG = 2;
    int DECIDE_TAG = 3;
    int FORGET_TAG = 4;
    int FENCE_TAG = 5;
    int SET_APPLIED_RANKS_TAG = 6;
    int RESERVE_RANK_TAG = 7;
    int REPORT_FOREIGN_WRITE_TAG = 8;

    int ESTIMATED_ADD_BYTES = 384;
    int ESTIMATED_CHANGE_BYTES = 160;

    record Add(Intent intent) implements IntentChange {
        @Override
        public void writeTo(ByteWriter writer) {
            intent.writeTo(writer.writeByte(ADD_TAG));
        }
    }

    record Update(long index, Intent.Status status) implements IntentChange {
        @Override
        public void writeTo(ByteWriter writer) {
            status.writeTo(writer.writeByte(UPDATE_TAG).writeVarLong(index));
        }
    }

    record Remove(long index) implements IntentChange {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(REMOVE_TAG).writeVarLong(index);
        }
    }

    record Decide(Decision decision) implements IntentChange {
        @Override
        public void writeTo(ByteWriter writer) {
            decision.writeTo(writer.writeByte(DECIDE_TAG));
        }
    }

    record Forget(TransactionId transactionId) implements IntentChange {
        @Override
        public void writeTo(ByteWriter writer) {
            transactionId.writeTo(writer.writeByte(FORGET_TAG));
        }
    }

    record Fence(long minInitialRank) implements IntentChange {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(FENCE_TAG).writeVarLong(minInitialRank);
        }
    }

    record ReserveRank(long rank) implements IntentChange {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(RESERVE_RANK_TAG).writeLong(rank);
        }
    }

    record ReportForeignWrite(WriterTimes times) implements IntentChange {
        @Override
        public void writeTo(ByteWriter writer) {
            times.writeTo(writer.writeByte(REPORT_FOREIGN_WRITE_TAG));
        }
    }

    /** Only a checkpoint has it. */
    record SetAppliedRanks(AppliedRanks ranks) implements IntentChange {
        @Override
        public void writeTo(ByteWriter writer) {
            ranks.writeTo(writer.writeByte(SET_APPLIED_RANKS_TAG));
        }
    }

    /** @param changes not empty */
    static byte[] encodeChanges(List<IntentChange> changes) {
        ByteWriter writer =
                new ByteWriter(changes.get(0) instanceof Add ? ESTIMATED_ADD_BYTES : ESTIMATED_CHANGE_BYTES);
        for (int index = 0; index < changes.size(); index++) {
            changes.get(index).writeTo(writer);
        }
        return writer.toByteArray();
    }

    static List<IntentChange> decodeChanges(byte[] bytes) {
        List<IntentChange> changes = new ArrayList<>(2);
        for (ByteReader reader = new ByteReader(bytes); reader.hasRemaining(); ) {
            changes.add(readFrom(reader));
        }
        return changes;
    }

    private static IntentChange readFrom(ByteReader reader) {
        int tag = reader.readByte();
        return switch (tag) {
            case ADD_TAG -> new Add(Intent.readFrom(reader));
            case UPDATE_TAG -> new Update(reader.readVarLong(), Intent.Status.readFrom(reader));
            case REMOVE_TAG -> new Remove(reader.readVarLong());
            case DECIDE_TAG -> new Decide(Decision.readFrom(reader));
            case FORGET_TAG -> new Forget(TransactionId.readFrom(reader));
            case FENCE_TAG -> new Fence(reader.readVarLong());
            case SET_APPLIED_RANKS_TAG -> new SetAppliedRanks(AppliedRanks.readFrom(reader));
            case REPORT_FOREIGN_WRITE_TAG -> new ReportForeignWrite(WriterTimes.readFrom(reader));
            case RESERVE_RANK_TAG -> new ReserveRank(reader.readLong());
            default -> throw new DecodingException("unknown intent change tag " + tag);
        };
    }
}

package io.rangeview.storage.log;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;
import io.rangeview.raft.Entry;
import io.rangeview.raft.EntryType;
import java.util.ArrayList;
import java.util.List;

/** One change of the log's state. Its body is a tag byte followed by the components in order. */
sealed interface LogRecord extends Encodable {
    int APPEND_TAG = 1;
    int SAVE_HARD_STATE_TAG = 2;
    int RESET_TAG = 3;
    int SAVE_NODE_VALUE_TAG = 4;
    int REMOVE_NODE_VALUE_TAG = 5;
    int TRIM_TAG = 6;
    int CHECKPOINT_TAG = 7;
    int SAVE_GROUP_VALUE_TAG = 8;
    int ADOPT_SHADOW_TAG = 9;

    /**
     * Consecutive entries that replace the group's entries from the first one on.
     *
     * @param previousTerm the term before the first entry, which recovery cannot look up once its segment is deleted
     */
    record Append(int groupId, long previousTerm, List<Entry> entries) implements LogRecord {
        private static final EntryType[] ENTRY_TYPES = EntryType.values();

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(APPEND_TAG).writeInt(groupId).writeVarLong(previousTerm);
            writer.writeVarLong(entries.getFirst().index()).writeVarLong(entries.size());
            for (Entry entry : entries) {
                writer.writeVarLong(entry.term()).writeEnum(entry.type()).writeBytes(entry.payload());
            }
        }

        static Append readFields(ByteReader reader) {
            int groupId = reader.readInt();
            long previousTerm = reader.readVarLong();
            long firstIndex = reader.readVarLong();
            int entryCount = reader.readCount();
            if (firstIndex < 1 || entryCount < 1) {
                throw new DecodingException(
                        "firstIndex " + firstIndex + " and entryCount " + entryCount + " must be positive");
            }
            List<Entry> entries = new ArrayList<>(entryCount);
            for (int offset = 0; offset < entryCount; offset++) {
                entries.add(new Entry(
                        firstIndex + offset, reader.readVarLong(), reader.readEnum(ENTRY_TYPES), reader.readBytes()));
            }
            return new Append(groupId, previousTerm, entries);
        }
    }

    record SaveHardState(int groupId, StoredHardState hardState) implements LogRecord {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(SAVE_HARD_STATE_TAG).writeInt(groupId).writeVarLong(hardState.epoch());
            writer.writeVarLong(hardState.term()).writeLong(hardState.votedFor());
        }
    }

    record Reset(int groupId, long index, long term) implements LogRecord {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(RESET_TAG).writeInt(groupId).writeVarLong(index).writeVarLong(term);
        }
    }

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record SaveGroupValue(int groupId, byte[] value) implements LogRecord {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(SAVE_GROUP_VALUE_TAG).writeInt(groupId).writeBytes(value);
        }
    }

    /** Replaces the group's entries with their copies in the shadow group, which becomes empty; see {@link ChunkedRelocator}. */
    record AdoptShadow(int groupId) implements LogRecord {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(ADOPT_SHADOW_TAG).writeInt(groupId);
        }
    }

    record SaveNodeValue(long key, long value) implements LogRecord {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(SAVE_NODE_VALUE_TAG).writeLong(key).writeLong(value);
        }
    }

    record RemoveNodeValue(long key) implements LogRecord {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(REMOVE_NODE_VALUE_TAG).writeLong(key);
        }
    }

    /** Segments below {@code firstSequence} are no longer needed. Their files go once this record is durable. */
    record Trim(long firstSequence) implements LogRecord {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TRIM_TAG).writeVarLong(firstSequence);
        }
    }

    /** Records that recreate everything before this segment except the entries. Checkpoints do not nest. */
    record Checkpoint(List<LogRecord> records) implements LogRecord {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(CHECKPOINT_TAG).writeList(records, LogRecord::writeTo);
        }
    }

    static LogRecord readFrom(ByteReader reader) {
        int tag = reader.readByte();
        if (tag == CHECKPOINT_TAG) {
            return new Checkpoint(reader.readList(element -> readChange(element.readByte(), element)));
        }
        return readChange(tag, reader);
    }

    private static LogRecord readChange(int tag, ByteReader reader) {
        return switch (tag) {
            case APPEND_TAG -> Append.readFields(reader);
            case SAVE_HARD_STATE_TAG ->
                new SaveHardState(
                        reader.readInt(),
                        new StoredHardState(reader.readVarInt(), reader.readVarLong(), reader.readLong()));
            case RESET_TAG -> new Reset(reader.readInt(), reader.readVarLong(), reader.readVarLong());
            case SAVE_GROUP_VALUE_TAG -> new SaveGroupValue(reader.readInt(), reader.readBytes());
            case SAVE_NODE_VALUE_TAG -> new SaveNodeValue(reader.readLong(), reader.readLong());
            case REMOVE_NODE_VALUE_TAG -> new RemoveNodeValue(reader.readLong());
            case ADOPT_SHADOW_TAG -> new AdoptShadow(reader.readInt());
            case TRIM_TAG -> new Trim(reader.readVarLong());
            default -> throw new DecodingException("unexpected log record tag " + tag);
        };
    }
}

package io.rangeview.table.changelog;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;
import java.util.ArrayList;
import java.util.List;

/**
 * The changes of consecutive log entries that were applied in one store write. The last record of a range is also its
 * applied index.
 *
 * <p>A record starts with a zero byte and its format version. One of format 1 starts with {@code firstIndex}, which is never
 * zero, and does not say which changes wrote large cells or inserted view rows.
 *
 * @param previousChain the delta chain at {@code firstIndex - 1}
 * @param leaderTimeMicros the leader's time in the latest command up to this record's end
 * @param byteOffset the size of all earlier records, trimmed ones included
 * @param entries one for each index from {@code firstIndex}; not empty
 * @param lastTimestampMicros the range's {@linkplain io.rangeview.table.state.RangeState#getEntryTimestampMicros entry timestamp} at this
 *     record's end. It follows the entries unless it is 0
 */
public record ChangeLogRecord(
        long firstIndex,
        long previousChain,
        long lastTerm,
        long leaderTimeMicros,
        long byteOffset,
        List<EntryChanges> entries,
        long lastTimestampMicros)
        implements Encodable {
    private static final int FORMAT_VERSION = 3;

    /** Creates a record without an entry timestamp. */
    public ChangeLogRecord(
            long firstIndex,
            long previousChain,
            long lastTerm,
            long leaderTimeMicros,
            long byteOffset,
            List<EntryChanges> entries) {
        this(firstIndex, previousChain, lastTerm, leaderTimeMicros, byteOffset, entries, 0);
    }

    public long getLastIndex() {
        return firstIndex + entries.size() - 1;
    }

    public long getLastChain() {
        return entries.getLast().chain();
    }

    public EntryChanges getEntry(long index) {
        return entries.get(Math.toIntExact(index - firstIndex));
    }

    /** Returns the {@link EntryChanges#intentChanges} of the entries that have any. */
    public List<byte[]> listIntentChanges() {
        List<byte[]> intentChanges = List.of();
        for (int index = 0; index < entries.size(); index++) {
            byte[] changes = entries.get(index).intentChanges();
            if (changes != null) {
                intentChanges = intentChanges.isEmpty() ? new ArrayList<>() : intentChanges;
                intentChanges.add(changes);
            }
        }
        return intentChanges;
    }

    /** Returns the delta chain at {@code index}, from {@code firstIndex - 1} to the last index. */
    public long getChain(long index) {
        return index == firstIndex - 1 ? previousChain : getEntry(index).chain();
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writeHeader(writer);
        entries.forEach(entry -> entry.writeTo(writer));
        writeTrailer(writer);
    }

    /** Writes all that follows the last entry. */
    void writeTrailer(ByteWriter writer) {
        if (lastTimestampMicros != 0) {
            writer.writeLong(lastTimestampMicros);
        }
    }

    /** Writes all that precedes the first entry. */
    void writeHeader(ByteWriter writer) {
        writer.writeByte(0).writeByte(FORMAT_VERSION);
        writer.writeVarLong(firstIndex).writeLong(previousChain).writeVarLong(lastTerm);
        writer.writeLong(leaderTimeMicros).writeVarLong(byteOffset).writeVarLong(entries.size());
    }

    public static ChangeLogRecord decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        int formatVersion = bytes.length > 0 && bytes[0] == 0 ? readFormatVersion(reader) : 1;
        return new ChangeLogRecord(
                reader.readVarLong(),
                reader.readLong(),
                reader.readVarLong(),
                reader.readLong(),
                reader.readVarLong(),
                reader.readList(input -> EntryChanges.readFrom(input, formatVersion)),
                reader.hasRemaining() ? reader.readLong() : 0);
    }

    private static int readFormatVersion(ByteReader reader) {
        reader.readByte();
        int formatVersion = reader.readByte();
        if (formatVersion < 2 || formatVersion > FORMAT_VERSION) {
            throw new DecodingException(
                    "a change log record must have a format from 1 to " + FORMAT_VERSION + ", got " + formatVersion);
        }
        return formatVersion;
    }
}

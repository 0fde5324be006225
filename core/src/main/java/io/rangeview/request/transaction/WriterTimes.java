package io.rangeview.request.transaction;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;

/** For some writers, the time of the last foreign write that their batches may follow. Writers with equal low bits share a slot. Immutable. */
public record WriterTimes(SortedMap<Integer, Long> microsBySlot) {
    public static final WriterTimes NONE = new WriterTimes(Collections.emptySortedMap());

    private static final int SLOT_COUNT = 1024;

    public static WriterTimes ofWriter(long writerId, long micros) {
        SortedMap<Integer, Long> microsBySlot = new TreeMap<>();
        microsBySlot.put(computeSlot(writerId), micros);
        return new WriterTimes(microsBySlot);
    }

    public boolean isEmpty() {
        return microsBySlot.isEmpty();
    }

    /** Returns 0 if the writer has no time. */
    public long getMicros(long writerId) {
        return microsBySlot.getOrDefault(computeSlot(writerId), 0L);
    }

    /** Returns the later time for each writer. */
    public WriterTimes mergeTimes(WriterTimes other) {
        if (other.isEmpty()) {
            return this;
        }
        SortedMap<Integer, Long> merged = new TreeMap<>(microsBySlot);
        other.microsBySlot.forEach((slot, micros) -> merged.merge(slot, micros, Math::max));
        return new WriterTimes(merged);
    }

    public WriterTimes mapTimes(LongUnaryOperator mapper) {
        SortedMap<Integer, Long> mapped = new TreeMap<>(microsBySlot);
        mapped.replaceAll((_, micros) -> mapper.applyAsLong(micros));
        return new WriterTimes(mapped);
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(microsBySlot.size());
        microsBySlot.forEach((slot, micros) -> writer.writeVarLong(slot).writeVarLong(micros));
    }

    public static WriterTimes readFrom(ByteReader reader) {
        int count = reader.readCount();
        if (count == 0) {
            return NONE;
        }
        SortedMap<Integer, Long> microsBySlot = new TreeMap<>();
        for (; count > 0; count--) {
            int slot = reader.readVarInt();
            if (slot >= SLOT_COUNT) {
                throw new DecodingException("the slot of a writer must be below " + SLOT_COUNT + ", got " + slot);
            }
            microsBySlot.put(slot, reader.readVarLong());
        }
        return new WriterTimes(microsBySlot);
    }

    private static int computeSlot(long writerId) {
        return (int) (writerId & (SLOT_COUNT - 1));
    }
}

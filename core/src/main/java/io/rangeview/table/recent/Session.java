package io.rangeview.table.recent;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.request.RequestException;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.changelog.WriteOutcome;
import java.util.List;
import java.util.TreeMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The finished writes of one coordinator that it may still retry. Nearly all were applied, so it keeps only their
 * sequences, in one array, and retains no object for each write.
 */
final class Session implements Encodable {
    private final long sessionId;

    /** A ring, in the order in which the writes finished. Its length is a power of two. */
    private long[] sequences = new long[2];

    private int firstIndex;
    private int count;
    private long lowWaterMark;
    private long highestSequence = -1;
    private long lastUse;

    /** The outcomes of those writes in {@code sequences} that were not applied; null until there is one. */
    private @Nullable Long2ObjectHashMap<WriteOutcome> unappliedOutcomes;

    Session(long sessionId) {
        this.sessionId = sessionId;
    }

    long getId() {
        return sessionId;
    }

    /** As {@link WriteId#isBatchPart}. */
    boolean isOfBatches() {
        return new WriteId(sessionId, 0, 0).isBatchPart();
    }

    /** Returns the number that the last {@link #addOutcome} got. */
    long getLastUse() {
        return lastUse;
    }

    /** Returns the outcome of an earlier entry with {@code id}, or null if the write must be applied now. */
    @Nullable
    WriteOutcome findOutcome(WriteId id) {
        if (id.sequence() > highestSequence) {
            return null;
        }
        if (id.sequence() < lowWaterMark) {
            // The sender of a batch abandons no part, so it has seen this one applied.
            RequestException failure = id.isBatchPart()
                    ? null
                    : new RequestException(RequestException.Kind.TIMEOUT, "the coordinator abandoned the write");
            return new WriteOutcome(id, failure);
        }
        for (int index = 0; index < count; index++) {
            if (getSequence(index) == id.sequence()) {
                WriteOutcome outcome = unappliedOutcomes == null ? null : unappliedOutcomes.get(id.sequence());
                return outcome == null ? new WriteOutcome(id, null) : outcome;
            }
        }
        return null;
    }

    /** Returns a meaningless value. */
    long prefetchSequences() {
        return getSequence(0);
    }

    void addOutcome(WriteOutcome outcome, long useNumber) {
        WriteId id = outcome.id();
        lastUse = useNumber;
        lowWaterMark = Math.max(lowWaterMark, id.lowWaterMark());
        if (highestSequence < lowWaterMark && unappliedOutcomes == null) {
            count = 0; // This spares the cache miss of reading the ring.
        }
        highestSequence = Math.max(highestSequence, id.sequence());
        while (count > 0 && getSequence(0) < lowWaterMark) {
            removeFirst();
        }
        addSequence(id.sequence());
        if (outcome.failure() != null || outcome.currentRows() != null) {
            addUnapplied(outcome);
        }
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeLong(sessionId)
                .writeVarLong(lastUse)
                .writeVarLong(lowWaterMark)
                .writeVarLong(highestSequence);
        writer.writeVarLong(count);
        for (int index = 0; index < count; index++) {
            writer.writeVarLong(getSequence(index));
        }
        writer.writeList(
                unappliedOutcomes == null ? List.of() : List.copyOf(new TreeMap<>(unappliedOutcomes).values()),
                WriteOutcome::writeTo);
    }

    static Session readFrom(ByteReader reader, int formatVersion) {
        Session session = new Session(reader.readLong());
        session.lastUse = reader.readVarLong();
        session.lowWaterMark = reader.readVarLong();
        session.highestSequence = reader.readVarLong();
        for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
            session.addSequence(reader.readVarLong());
        }
        reader.readList(input -> WriteOutcome.readFrom(input, formatVersion)).forEach(session::addUnapplied);
        return session;
    }

    private long getSequence(int index) {
        return sequences[(firstIndex + index) & (sequences.length - 1)];
    }

    private void addSequence(long sequence) {
        if (count == sequences.length) {
            long[] newSequences = new long[2 * count];
            for (int index = 0; index < count; index++) {
                newSequences[index] = getSequence(index);
            }
            sequences = newSequences;
            firstIndex = 0;
        }
        sequences[(firstIndex + count++) & (sequences.length - 1)] = sequence;
    }

    private void removeFirst() {
        if (unappliedOutcomes != null) {
            unappliedOutcomes.remove(getSequence(0));
        }
        firstIndex = (firstIndex + 1) & (sequences.length - 1);
        count--;
    }

    private void addUnapplied(WriteOutcome outcome) {
        if (unappliedOutcomes == null) {
            unappliedOutcomes = new Long2ObjectHashMap<>();
        }
        unappliedOutcomes.put(outcome.id().sequence(), outcome);
    }
}

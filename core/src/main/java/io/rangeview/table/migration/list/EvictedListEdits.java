package io.rangeview.table.migration.list;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.table.changelog.ListAccess;
import io.rangeview.table.changelog.RecentWrite;
import io.rangeview.table.changelog.RemovedValues;
import io.rangeview.table.changelog.RowAccess;
import io.rangeview.table.row.Hashes;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.IntArrayList;

/** When each writer last removed, prepended or indexed list elements of a partition, in the writes that {@code RecentWrites} has evicted. */
public final class EvictedListEdits implements Encodable {
    /** For each kind of edit. Older pairs of writer and partition share one time. */
    public static final int MAX_PARTITION_COUNT = 512;

    private static final int MAX_REMOVAL_BYTES = 64 << 10;
    private static final long MAX_REMOVAL_AGE_MICROS = TimeUnit.SECONDS.toMicros(30);

    private final ArrayDeque<ValueRemoval> valueRemovals = new ArrayDeque<>();

    /** The removals whose values {@link #valueRemovals} lacks. */
    private final ProposalTimes unknownRemovals = new ProposalTimes();

    private final ProposalTimes removals = new ProposalTimes();
    private final ProposalTimes prepends = new ProposalTimes();
    private final ProposalTimes indexWrites = new ProposalTimes();
    private int removalBytes;

    /** @param hashes as in {@link RemovedValues}, for all rows of one write */
    private record ValueRemoval(long key, long proposalMicros, IntArrayList hashes) implements Encodable {
        private static final int OVERHEAD_BYTES = 96;

        int estimateBytes() {
            return OVERHEAD_BYTES + Integer.BYTES * hashes.size();
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeLong(key).writeLong(proposalMicros).writeVarLong(hashes.size());
            hashes.forEachInt(writer::writeInt);
        }

        static ValueRemoval readFrom(ByteReader reader) {
            ValueRemoval removal = new ValueRemoval(reader.readLong(), reader.readLong(), new IntArrayList());
            reader.readList(ByteReader::readInt).forEach(removal.hashes::addInt);
            return removal;
        }
    }

    private static final class ProposalTimes {
        final SequencedMap<Long, Long> microsByKey = new LinkedHashMap<>();
        long sharedMicros;

        void addWrite(RecentWrite write, long listMask) {
            if (listMask != 0) {
                addTime(computeKey(write), write.proposalMicros());
            }
        }

        void addTime(long key, long proposalMicros) {
            microsByKey.putLast(key, Math.max(proposalMicros, microsByKey.getOrDefault(key, 0L)));
            if (microsByKey.size() > MAX_PARTITION_COUNT) {
                sharedMicros =
                        Math.max(sharedMicros, microsByKey.pollFirstEntry().getValue());
            }
        }

        boolean mayOvertakeSince(RecentWrite late, long startMicros) {
            long micros = Math.max(sharedMicros, microsByKey.getOrDefault(computeKey(late), 0L));
            return micros != 0 && micros >= startMicros;
        }
    }

    /** Returns whether {@link #addWrite} can change anything for a write without list accesses. */
    public boolean hasValueRemovals() {
        return removalBytes != 0;
    }

    public void addWrite(RecentWrite write) {
        if (write.writerId() == 0 || !write.isApplied() || (removalBytes == 0 && !write.hasListAccess())) {
            return;
        }
        IntArrayList hashes = new IntArrayList();
        for (int index = 0; index < write.rows().size(); index++) {
            RowAccess row = write.rows().get(index);
            if (row.lists().equals(ListAccess.NONE)) {
                continue;
            }
            RemovedValues values = row.lists().removedValues();
            values.streamHashes().forEach(hashes::addInt);
            if (values.isTruncated() || row.lists().indexedMask() != 0) {
                unknownRemovals.addWrite(write, row.lists().shrunkMask());
            }
            removals.addWrite(write, row.lists().shrunkMask());
            prepends.addWrite(write, row.lists().prependedMask());
            indexWrites.addWrite(write, row.lists().indexedMask());
        }
        if (!hashes.isEmpty()) {
            addRemoval(new ValueRemoval(computeKey(write), write.proposalMicros(), hashes));
        }
        while (removalBytes > MAX_REMOVAL_BYTES
                || (!valueRemovals.isEmpty()
                        && write.proposalMicros() - valueRemovals.getFirst().proposalMicros()
                                > MAX_REMOVAL_AGE_MICROS)) {
            ValueRemoval removal = valueRemovals.removeFirst();
            removalBytes -= removal.estimateBytes();
            unknownRemovals.addTime(removal.key(), removal.proposalMicros());
        }
    }

    /**
     * As {@link RecentWrite#mayDependOnListEditOf}, for the evicted edits of the writer of {@code late} since {@code startMicros}.
     *
     * @param storedHashes of the list elements that {@code late} stores
     */
    public boolean mayDependOnListEditOf(RecentWrite late, Set<Integer> storedHashes, long startMicros) {
        boolean hasIndex = late.rows().stream().anyMatch(row -> row.lists().indexedMask() != 0);
        boolean movesElements = late.rows().stream()
                .anyMatch(row -> (row.lists().prependedMask() | row.lists().shrunkMask()) != 0);
        return (!storedHashes.isEmpty() && mayRemoveAnyValue(late, storedHashes, startMicros))
                || (hasIndex && removals.mayOvertakeSince(late, startMicros))
                || (hasIndex && prepends.mayOvertakeSince(late, startMicros))
                || (movesElements && indexWrites.mayOvertakeSince(late, startMicros));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeList(List.copyOf(valueRemovals), ValueRemoval::writeTo);
        for (ProposalTimes times : List.of(unknownRemovals, removals, prepends, indexWrites)) {
            writer.writeVarLong(times.sharedMicros).writeVarLong(times.microsByKey.size());
            times.microsByKey.forEach((key, micros) -> writer.writeLong(key).writeLong(micros));
        }
    }

    public void readEdits(ByteReader reader) {
        reader.readList(ValueRemoval::readFrom).forEach(this::addRemoval);
        for (ProposalTimes times : List.of(unknownRemovals, removals, prepends, indexWrites)) {
            times.sharedMicros = reader.readVarLong();
            for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
                times.microsByKey.put(reader.readLong(), reader.readLong());
            }
        }
    }

    private boolean mayRemoveAnyValue(RecentWrite late, Set<Integer> storedHashes, long startMicros) {
        long key = computeKey(late);
        return unknownRemovals.mayOvertakeSince(late, startMicros)
                || valueRemovals.stream()
                        .anyMatch(removal -> removal.key() == key
                                && removal.proposalMicros() >= startMicros
                                && removal.hashes().intStream().anyMatch(storedHashes::contains));
    }

    private void addRemoval(ValueRemoval removal) {
        valueRemovals.addLast(removal);
        removalBytes += removal.estimateBytes();
    }

    private static long computeKey(RecentWrite write) {
        return Hashes.combine(write.writerId(), write.partitionHash());
    }
}

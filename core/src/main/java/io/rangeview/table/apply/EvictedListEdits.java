package io.rangeview.table.apply;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.table.changelog.RecentWrite;
import io.rangeview.table.changelog.RowAccess;
import io.rangeview.table.row.Hashes;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** When each writer last removed, prepended or indexed list elements of a partition, in the writes that {@link RecentWrites} has evicted. */
final class EvictedListEdits implements Encodable {
    /** For each kind of edit. Older pairs of writer and partition share one time. */
    static final int MAX_PARTITION_COUNT = 512;

    private final ProposalTimes removals = new ProposalTimes();
    private final ProposalTimes prepends = new ProposalTimes();
    private final ProposalTimes indexWrites = new ProposalTimes();

    private static final class ProposalTimes {
        final SequencedMap<Long, Long> microsByKey = new LinkedHashMap<>();
        long sharedMicros;

        void addWrite(RecentWrite write, long listMask) {
            if (listMask == 0) {
                return;
            }
            long key = computeKey(write);
            microsByKey.putLast(key, Math.max(write.proposalMicros(), microsByKey.getOrDefault(key, 0L)));
            if (microsByKey.size() > MAX_PARTITION_COUNT) {
                sharedMicros =
                        Math.max(sharedMicros, microsByKey.pollFirstEntry().getValue());
            }
        }

        boolean mayOvertakeSince(RecentWrite late, long startMicros) {
            long micros = Math.max(sharedMicros, microsByKey.getOrDefault(computeKey(late), 0L));
            return micros != 0 && micros >= startMicros;
        }

        private static long computeKey(RecentWrite write) {
            return Hashes.combine(write.writerId(), write.partitionHash());
        }
    }

    void addWrite(RecentWrite write) {
        if (write.writerId() == 0 || !write.isApplied()) {
            return;
        }
        for (RowAccess row : write.rows()) {
            removals.addWrite(write, row.lists().shrunkMask());
            prepends.addWrite(write, row.lists().prependedMask());
            indexWrites.addWrite(write, row.lists().indexedMask());
        }
    }

    /**
     * As {@link RecentWrite#mayDependOnListEditOf}, for the evicted edits of the writer of {@code late} since {@code startMicros}.
     *
     * @param storesElements whether {@code late} stores a list element
     */
    boolean mayDependOnListEditOf(RecentWrite late, boolean storesElements, long startMicros) {
        boolean hasIndex = late.rows().stream().anyMatch(row -> row.lists().indexedMask() != 0);
        boolean movesElements = late.rows().stream()
                .anyMatch(row -> (row.lists().prependedMask() | row.lists().shrunkMask()) != 0);
        return ((storesElements || hasIndex) && removals.mayOvertakeSince(late, startMicros))
                || (hasIndex && prepends.mayOvertakeSince(late, startMicros))
                || (movesElements && indexWrites.mayOvertakeSince(late, startMicros));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        for (ProposalTimes times : List.of(removals, prepends, indexWrites)) {
            writer.writeVarLong(times.sharedMicros).writeVarLong(times.microsByKey.size());
            times.microsByKey.forEach((key, micros) -> writer.writeLong(key).writeLong(micros));
        }
    }

    void readEdits(ByteReader reader) {
        for (ProposalTimes times : List.of(removals, prepends, indexWrites)) {
            times.sharedMicros = reader.readVarLong();
            for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
                times.microsByKey.put(reader.readLong(), reader.readLong());
            }
        }
    }
}

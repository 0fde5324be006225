package io.rangeview.table.recent;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.table.changelog.RecentWrite;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2ObjectHashMap;

/** The latest record of each part of a logged batch that a range has checked, and has neither applied nor cancelled. */
public final class UnfinishedParts implements Encodable {
    public static final int MAX_ROW_COUNT = 4096;

    /** The check of a dead coordinator remains until a write waits for it. */
    private static final long MAX_AGE_MICROS = TimeUnit.DAYS.toMicros(1);

    private final SequencedSet<RecentWrite> parts = new LinkedHashSet<>();
    private final Long2ObjectHashMap<Map<Long, RecentWrite>> partsByPartition = new Long2ObjectHashMap<>();
    private int rowCount;

    boolean isEmpty() {
        return rowCount == 0;
    }

    Collection<RecentWrite> listParts(long partitionHash) {
        Map<Long, RecentWrite> partsByBatchId = isEmpty() ? null : partsByPartition.get(partitionHash);
        return partsByBatchId == null ? List.of() : partsByBatchId.values();
    }

    /** Takes every record of the range, in log order. */
    void addWrite(RecentWrite write) {
        if (write.batchStep() != null) {
            removePart(write);
        }
        if (!write.isFinished()) {
            putPart(write);
        }
        while (rowCount > MAX_ROW_COUNT
                || (!isEmpty() && write.proposalMicros() - parts.getFirst().proposalMicros() > MAX_AGE_MICROS)) {
            removePart(parts.getFirst());
        }
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeList(List.copyOf(parts), RecentWrite::writeTo);
    }

    void readParts(ByteReader reader) {
        reader.readList(RecentWrite::readFrom).forEach(this::putPart);
    }

    private void putPart(RecentWrite part) {
        partsByPartition
                .computeIfAbsent(part.partitionHash(), _ -> new LinkedHashMap<>())
                .put(part.getRank().batchId(), part);
        parts.add(part);
        rowCount += part.countRows();
    }

    private void removePart(RecentWrite write) {
        Map<Long, RecentWrite> partsByBatchId = partsByPartition.get(write.partitionHash());
        RecentWrite part = partsByBatchId == null
                ? null
                : partsByBatchId.remove(write.getRank().batchId());
        if (partsByBatchId != null && part != null) {
            parts.remove(part);
            rowCount -= part.countRows();
            if (partsByBatchId.isEmpty()) {
                partsByPartition.remove(write.partitionHash());
            }
        }
    }
}

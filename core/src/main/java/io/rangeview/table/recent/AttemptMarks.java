package io.rangeview.table.recent;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.runtime.ClusterClock;
import io.rangeview.schema.Column;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.table.changelog.AttemptMark;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the attempts of which a range may have lost every other trace, through time or through a <em>removal</em>: a
 * truncation, a drop, or the replacement of a column. It is replicated state, which only entries of format 5 change.
 *
 * <p>A bound that is too high costs a challenge, and never an answer. So writers and table names may share one.
 */
public final class AttemptMarks implements Encodable {
    /** An attempt whose time is further from the cluster's has a deliberate timestamp, and is not a late one. */
    public static final long MAX_OFFSET_MICROS = TimeUnit.DAYS.toMicros(1);

    static final int MAX_WRITER_COUNT = 1024;

    private static final int NAME_BUCKET_COUNT = 4096;

    /** The key of the bound for all evicted writers. No writer has these bits. */
    private static final long SHARED_KEY = 0;

    /** The key under which marks hold the log time of the last resend hash that left no row. No writer has these bits. */
    public static final long CLAIM_KEY = 1L << Integer.SIZE;

    private static final long ABSENT = Long.MIN_VALUE;

    private final Long2LongHashMap sendMicrosByWriter = new Long2LongHashMap(ABSENT);

    /** The content of {@link #sendMicrosByWriter} at the last removal. */
    private final Long2LongHashMap removedMicrosByWriter = new Long2LongHashMap(ABSENT);

    private final Int2ObjectHashMap<Long> removalMicrosByNameBucket = new Int2ObjectHashMap<>();

    /** False only if {@link #removalMicrosByNameBucket} is empty, which spares each write a cache miss. */
    private boolean hasRemovals;

    /** Loads what a write of the writer needs, and returns a meaningless value. */
    public long prefetchWriter(long writerBits) {
        return sendMicrosByWriter.get(writerBits);
    }

    public void addMark(AttemptMark mark) {
        if (mark.sendMicros() > sendMicrosByWriter.get(mark.writerBits())) {
            sendMicrosByWriter.put(mark.writerBits(), mark.sendMicros());
            if (sendMicrosByWriter.size() > MAX_WRITER_COUNT) {
                evictOlderHalf();
            }
        }
    }

    /** Records the removals that lead from {@code oldSchema} to {@code newSchema}. */
    public void addRemovals(Schema oldSchema, Schema newSchema, long leaderTimeMicros) {
        List<Table> tables = oldSchema.tables().stream()
                .filter(table -> hasRemovedValues(table, newSchema))
                .toList();
        if (tables.isEmpty()) {
            return;
        }
        removalMicrosByNameBucket.values().removeIf(micros -> micros < leaderTimeMicros - 2 * MAX_OFFSET_MICROS);
        tables.forEach(table ->
                removalMicrosByNameBucket.merge(getNameBucket(table), Long.valueOf(leaderTimeMicros), Math::max));
        hasRemovals = true;
        removedMicrosByWriter.clear();
        removedMicrosByWriter.putAll(sendMicrosByWriter);
    }

    /** Returns false only if the range has decided no attempt that the writer of {@code mark} sent then or later. */
    public boolean mayHaveAttemptSince(AttemptMark mark) {
        return mark.sendMicros() <= getBound(sendMicrosByWriter, mark.writerBits());
    }

    /**
     * Returns whether {@code mark} may have been sent before a removal from {@code table}. Its writer's earlier attempts show
     * that for any clock. The removal's time covers a write whose other attempts are in other ranges, or were sent earlier.
     *
     * @param submissionMicros the time of the write's first attempt if that is known, otherwise that of {@code mark}
     */
    public boolean mayPrecedeRemoval(AttemptMark mark, long submissionMicros, Table table) {
        Long removalMicros = findRemovalMicros(table);
        if (removalMicros == null) {
            return false;
        }
        boolean isConcurrent = mark.sendMicros() < removalMicros + ClusterClock.TOLERANCE_MICROS;
        return mark.sendMicros() < removalMicros - ClusterClock.TOLERANCE_MICROS
                || (isConcurrent ? submissionMicros : mark.sendMicros())
                        <= getBound(removedMicrosByWriter, mark.writerBits());
    }

    /** Returns an upper bound of the log time of the last removal from {@code table}, or null without a recent one. */
    public @Nullable Long findRemovalMicros(Table table) {
        return hasRemovals ? removalMicrosByNameBucket.get(getNameBucket(table)) : null;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writeBounds(sendMicrosByWriter, writer);
        writeBounds(removedMicrosByWriter, writer);
        writer.writeVarLong(removalMicrosByNameBucket.size());
        new TreeMap<>(removalMicrosByNameBucket)
                .forEach((bucket, micros) -> writer.writeVarLong(bucket).writeLong(micros));
    }

    public void readMarks(ByteReader reader) {
        readBounds(reader, sendMicrosByWriter);
        readBounds(reader, removedMicrosByWriter);
        for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
            hasRemovals = true;
            removalMicrosByNameBucket.put(reader.readVarInt(), Long.valueOf(reader.readLong()));
        }
    }

    /** A late write to a dropped column is refused by its plan, until a column of that name is added. */
    private static boolean hasRemovedValues(Table oldTable, Schema newSchema) {
        Table newTable = newSchema.findTable(oldTable.id());
        return newTable == null
                || newTable.droppedColumns().keySet().stream().anyMatch(name -> {
                    Column successor = newTable.findColumn(name);
                    return successor != null && oldTable.findColumn(successor.id()) == null;
                });
    }

    private static int getNameBucket(Table table) {
        return Math.floorMod(31 * table.keyspace().hashCode() + table.name().hashCode(), NAME_BUCKET_COUNT);
    }

    private static long getBound(Long2LongHashMap boundsByWriter, long writerBits) {
        return Math.max(boundsByWriter.get(writerBits), boundsByWriter.get(SHARED_KEY));
    }

    private void evictOlderHalf() {
        long[] sortedMicros = sendMicrosByWriter.values().stream()
                .mapToLong(Long::longValue)
                .sorted()
                .toArray();
        long sharedMicros = Math.max(sortedMicros[sortedMicros.length / 2], sendMicrosByWriter.get(SHARED_KEY));
        for (long writerBits : listWriters(sendMicrosByWriter)) {
            if (sendMicrosByWriter.get(writerBits) <= sharedMicros) {
                sendMicrosByWriter.remove(writerBits);
            }
        }
        sendMicrosByWriter.put(SHARED_KEY, sharedMicros);
    }

    /** Sorts the keys, because the order of the map depends on its history. */
    private static long[] listWriters(Long2LongHashMap boundsByWriter) {
        long[] writers =
                boundsByWriter.keySet().stream().mapToLong(Long::longValue).toArray();
        Arrays.sort(writers);
        return writers;
    }

    private static void writeBounds(Long2LongHashMap boundsByWriter, ByteWriter writer) {
        writer.writeVarLong(boundsByWriter.size());
        for (long writerBits : listWriters(boundsByWriter)) {
            writer.writeVarLong(writerBits).writeLong(boundsByWriter.get(writerBits));
        }
    }

    private static void readBounds(ByteReader reader, Long2LongHashMap boundsByWriter) {
        for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
            boundsByWriter.put(reader.readVarLong(), reader.readLong());
        }
    }
}

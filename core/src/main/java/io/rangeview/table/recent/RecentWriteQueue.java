package io.rangeview.table.recent;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.request.SessionSequence;
import io.rangeview.table.changelog.RecentWrite;
import io.rangeview.table.row.Hashes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A queue of encoded writes in one array. A write stays for seconds, so as objects each young collection would copy all of them.
 *
 * <p>The <em>address</em> of a write is the size of all that were added before it. The fields that searches test precede its encoding:
 *
 * <pre>
 * size with these fields (4 bytes), distance to the previous write of its writer or 0 (4), the same for its partition's bucket (4),
 * value hash (4), partition hash (8), an upper bound of the timestamps of this and all earlier writes of its writer (8),
 * proposal time minus timestamp (8), proposal time (8)
 * </pre>
 */
final class RecentWriteQueue implements Encodable {
    static final long NO_ADDRESS = -1;

    private static final int SIZE_OFFSET = 0;
    private static final int WRITER_LINK_OFFSET = 4;
    private static final int BUCKET_LINK_OFFSET = 8;
    private static final int VALUE_HASH_OFFSET = 12;
    private static final int PARTITION_HASH_OFFSET = 16;
    private static final int MAX_TIMESTAMP_OFFSET = 24;
    private static final int LAG_OFFSET = 32;
    private static final int PROPOSAL_OFFSET = 40;
    private static final int HEADER_BYTES = 48;

    private static final int BUCKET_COUNT = 128;

    /** The array is compacted when the removed writes reach this fraction of the others, and shrunk if it is used less than this. */
    private static final int COMPACTION_DIVISOR = 4;

    private final Long2LongHashMap lastAddressByWriter = new Long2LongHashMap(NO_ADDRESS);
    private final Long2LongHashMap lastAddressBySessionAndPartition = new Long2LongHashMap(NO_ADDRESS);
    /** For each bucket, the address of its last write, and then the highest timestamp that was ever added to it. */
    private final long[] buckets = new long[2 * BUCKET_COUNT];

    private ByteWriter buffer = new ByteWriter(0);

    /** The address of index 0 of {@link #buffer}. */
    private long bufferAddress;

    private long firstAddress;
    private int writeCount;

    /** That of the write at {@link #firstAddress}. */
    private long firstProposalMicros;

    /** The results of {@link #decodeWrite}. Concurrent writes to one row all search the same few writes. */
    private @Nullable Long2ObjectHashMap<RecentWrite> decodedWritesByAddress;

    RecentWriteQueue() {
        Arrays.setAll(buckets, index -> index % 2 == 0 ? NO_ADDRESS : Long.MIN_VALUE);
    }

    void addLast(RecentWrite write) {
        long address = getEndAddress();
        long previousAddress = lastAddressByWriter.put(write.writerId(), address);
        long earlierMicros =
                previousAddress == NO_ADDRESS ? Long.MIN_VALUE : getLong(previousAddress, MAX_TIMESTAMP_OFFSET);
        SessionSequence sequence = write.findSequence();
        if (sequence != null) {
            lastAddressBySessionAndPartition.put(computeKey(sequence, write.partitionHash()), address);
        }
        int bucketOffset = getBucketOffset(write.partitionHash());
        buffer.writeInt(0).writeInt(computeLink(address, previousAddress));
        buffer.writeInt(computeLink(address, buckets[bucketOffset]));
        buckets[bucketOffset] = address;
        buckets[bucketOffset + 1] = Math.max(buckets[bucketOffset + 1], write.timestampMicros());
        buffer.writeInt(write.valueHash()).writeLong(write.partitionHash());
        buffer.writeLong(Math.max(earlierMicros, write.timestampMicros()));
        write.writeTo(buffer.writeLong(write.proposalMicros() - write.timestampMicros())
                .writeLong(write.proposalMicros()));
        buffer.setInt(toIndex(address) + SIZE_OFFSET, (int) (getEndAddress() - address));
        if (writeCount++ == 0) {
            firstProposalMicros = write.proposalMicros();
        }
    }

    /** Requires a write. */
    long getFirstProposalMicros() {
        return firstProposalMicros;
    }

    /** Returns an upper bound of the timestamps of the partition's writes. */
    long getMaxTimestampMicros(long partitionHash) {
        return buckets[getBucketOffset(partitionHash) + 1];
    }

    RecentWrite removeFirst() {
        RecentWrite write = readWrite(firstAddress);
        if (lastAddressByWriter.get(write.writerId()) == firstAddress) {
            lastAddressByWriter.remove(write.writerId());
        }
        SessionSequence sequence = write.findSequence();
        if (sequence != null) {
            lastAddressBySessionAndPartition.remove(computeKey(sequence, write.partitionHash()), firstAddress);
        }
        firstAddress += getSize(firstAddress);
        if (--writeCount > 0) {
            firstProposalMicros = getLong(firstAddress, PROPOSAL_OFFSET);
        }
        compactIfDue();
        return write;
    }

    long getFirstAddress() {
        return firstAddress;
    }

    /**
     * Returns the lowest address of a write of {@code writerId} that satisfies {@code addressPredicate}, or {@link #NO_ADDRESS}. The
     * predicate must be false for timestamps below {@code minTimestampMicros}.
     */
    long findFirstAddress(long writerId, long minTimestampMicros, LongPredicate addressPredicate) {
        long foundAddress = NO_ADDRESS;
        long address = lastAddressByWriter.get(writerId);
        while (address >= firstAddress && getLong(address, MAX_TIMESTAMP_OFFSET) >= minTimestampMicros) {
            if (addressPredicate.test(address)) {
                foundAddress = address;
            }
            address = followLink(address, WRITER_LINK_OFFSET);
        }
        return foundAddress;
    }

    /** Returns the writes to a partition from {@code startAddress} on. */
    List<RecentWrite> listWrites(long partitionHash, long startAddress) {
        List<RecentWrite> writes = new ArrayList<>();
        long lastAddress = buckets[getBucketOffset(partitionHash)];
        for (long address = lastAddress; address >= startAddress; address = followLink(address, BUCKET_LINK_OFFSET)) {
            if (getPartitionHash(address) == partitionHash) {
                writes.add(decodeWrite(address));
            }
        }
        return writes.reversed();
    }

    /** Returns that of the partition's last write from the session of {@code sequence}. */
    @Nullable
    SessionSequence findLastSequence(SessionSequence sequence, long partitionHash) {
        long address = lastAddressBySessionAndPartition.get(computeKey(sequence, partitionHash));
        return address == NO_ADDRESS ? null : decodeWrite(address).findSequence();
    }

    long getLagMicros(long address) {
        return getLong(address, LAG_OFFSET);
    }

    long getPartitionHash(long address) {
        return getLong(address, PARTITION_HASH_OFFSET);
    }

    int getValueHash(long address) {
        return getInt(address, VALUE_HASH_OFFSET);
    }

    /** Retains the result until {@link #discardDecodedWrites}. */
    RecentWrite decodeWrite(long address) {
        if (decodedWritesByAddress == null) {
            decodedWritesByAddress = new Long2ObjectHashMap<>();
        }
        RecentWrite write = decodedWritesByAddress.get(address);
        if (write == null) {
            write = readWrite(address);
            decodedWritesByAddress.put(address, write);
        }
        return write;
    }

    void discardDecodedWrites() {
        decodedWritesByAddress = null;
    }

    private RecentWrite readWrite(long address) {
        return RecentWrite.readFrom(
                new ByteReader(buffer.getArray(), toIndex(address) + HEADER_BYTES, getSize(address) - HEADER_BYTES));
    }

    /** Writes a list of {@link RecentWrite}s. */
    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(writeCount).ensureCapacity((int) (getEndAddress() - firstAddress));
        for (long address = firstAddress; address < getEndAddress(); address += getSize(address)) {
            writer.writeRaw(buffer.getArray(), toIndex(address) + HEADER_BYTES, getSize(address) - HEADER_BYTES);
        }
    }

    private void compactIfDue() {
        int removedBytes = toIndex(firstAddress);
        int liveBytes = buffer.getLength() - removedBytes;
        if (removedBytes < liveBytes / COMPACTION_DIVISOR) {
            return;
        }
        byte[] array = buffer.getArray();
        if (liveBytes < array.length / COMPACTION_DIVISOR) {
            buffer = new ByteWriter(2 * liveBytes);
        }
        buffer.truncate(0);
        buffer.writeRaw(array, removedBytes, liveBytes);
        bufferAddress = firstAddress;
    }

    private int computeLink(long address, long previousAddress) {
        return previousAddress < firstAddress ? 0 : (int) (address - previousAddress);
    }

    /** The result is below {@link #firstAddress} if the queue holds no previous write. */
    private long followLink(long address, int linkOffset) {
        int distance = getInt(address, linkOffset);
        return distance == 0 ? NO_ADDRESS : address - distance;
    }

    private static long computeKey(SessionSequence sequence, long partitionHash) {
        return Hashes.combine(sequence.sessionId(), partitionHash);
    }

    private static int getBucketOffset(long partitionHash) {
        return 2 * Math.floorMod(partitionHash, BUCKET_COUNT);
    }

    private long getEndAddress() {
        return bufferAddress + buffer.getLength();
    }

    private int getSize(long address) {
        return getInt(address, SIZE_OFFSET);
    }

    private int getInt(long address, int fieldOffset) {
        return ByteReader.getInt(buffer.getArray(), toIndex(address) + fieldOffset);
    }

    private long getLong(long address, int fieldOffset) {
        return ByteReader.getLong(buffer.getArray(), toIndex(address) + fieldOffset);
    }

    private int toIndex(long address) {
        return (int) (address - bufferAddress);
    }
}

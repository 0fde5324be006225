package io.rangeview.table.recent;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteSlice;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.request.SessionSequence;
import io.rangeview.table.changelog.RecentWrite;
import io.rangeview.table.row.Hashes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.LongPredicate;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A queue of encoded writes in two arrays. A write stays for seconds, so as objects each young collection would copy all of them.
 *
 * <p>The <em>address</em> of a write is the number of writes that were added before it. A ring of headers holds the fields that
 * searches test, and all that the eviction of a {@linkplain RecentWrite#isPlain plain} write needs, so most writes are never decoded.
 */
final class RecentWriteQueue implements Encodable {
    static final long NO_ADDRESS = -1;

    // The fields of a header.
    private static final int WRITER_ID = 0;
    private static final int PARTITION_HASH = 1;
    private static final int TIMESTAMP = 2;
    private static final int PROPOSAL = 3;

    /** An upper bound of the timestamps of this and all earlier writes of its writer. */
    private static final int MAX_TIMESTAMP = 4;

    /** {@link LogPosition#foreignMicros}, or {@link #NOT_PLAIN}. */
    private static final int FOREIGN_TIME = 5;

    /** The size of all earlier encodings. */
    private static final int ENCODING_ADDRESS = 6;

    /** The value hash in the high half, and the row count in the low half. */
    private static final int VALUE_HASH_AND_ROW_COUNT = 7;

    /** The distance to the previous write of its writer in the high half, and of its partition's bucket in the low half; or 0. */
    private static final int LINKS = 8;

    /** An upper bound of the proposal times of this and all earlier writes. */
    private static final int MAX_PROPOSAL = 9;

    private static final int FIELD_COUNT = 10;
    private static final long NOT_PLAIN = Long.MIN_VALUE;
    private static final int BUCKET_COUNT = 1024;

    /** An array is shrunk if it is used less than this fraction. */
    private static final int SHRINK_DIVISOR = 4;

    private static final long[] NO_LONGS = {};
    private static final byte[] NO_BYTES = {};

    private final Long2LongHashMap lastAddressByWriter = new Long2LongHashMap(NO_ADDRESS);
    private final Long2LongHashMap lastAddressBySessionAndPartition = new Long2LongHashMap(NO_ADDRESS);

    private long[] headers = NO_LONGS;

    /** The index in {@link #headers} of the write at {@link #firstAddress}. */
    private int firstOffset;

    private long firstAddress;
    private int writeCount;
    private long maxProposalMicros = Long.MIN_VALUE;

    private byte[] encodings = NO_BYTES;
    private int encodingsLength;

    /** The encoding address of index 0 of {@link #encodings}. */
    private long encodingsAddress;

    /** For each bucket, the address of its last write before {@link #linkedAddress}. Only {@link #listWrites} advances that. */
    private long[] buckets = NO_LONGS;

    private long linkedAddress;

    /** The results of {@link #decodeWrite}. Concurrent writes to one row all search the same few writes. */
    private @Nullable Long2ObjectHashMap<RecentWrite> decodedWritesByAddress;

    void addLast(RecentWrite write) {
        addLast(write, new ByteSlice(write.toBytes()));
    }

    /** @param encoding that of {@code write} */
    void addLast(RecentWrite write, ByteSlice encoding) {
        if (writeCount * FIELD_COUNT == headers.length || encodings.length - encodingsLength < encoding.getLength()) {
            makeRoom(encoding.getLength());
        }
        long address = getEndAddress();
        long previousAddress = lastAddressByWriter.put(write.writerId(), address);
        long maxMicros = write.timestampMicros();
        long links = 0;
        if (previousAddress != NO_ADDRESS) {
            maxMicros = Math.max(maxMicros, getField(previousAddress, MAX_TIMESTAMP));
            links = (address - previousAddress) << Integer.SIZE;
        }
        SessionSequence sequence = write.findSequence();
        if (sequence != null) {
            lastAddressBySessionAndPartition.put(computeKey(sequence, write.partitionHash()), address);
        }
        int offset = getOffset(address);
        long[] fields = headers;
        fields[offset + LINKS] = links;
        fields[offset + WRITER_ID] = write.writerId();
        fields[offset + PARTITION_HASH] = write.partitionHash();
        fields[offset + TIMESTAMP] = write.timestampMicros();
        fields[offset + PROPOSAL] = write.proposalMicros();
        maxProposalMicros = Math.max(maxProposalMicros, write.proposalMicros());
        fields[offset + MAX_PROPOSAL] = maxProposalMicros;
        fields[offset + MAX_TIMESTAMP] = maxMicros;
        fields[offset + FOREIGN_TIME] =
                write.isPlain() ? requireNonNull(write.position()).foreignMicros() : NOT_PLAIN;
        fields[offset + ENCODING_ADDRESS] = encodingsAddress + encodingsLength;
        fields[offset + VALUE_HASH_AND_ROW_COUNT] = (long) write.valueHash() << Integer.SIZE | write.countRows();
        System.arraycopy(encoding.getArray(), encoding.getOffset(), encodings, encodingsLength, encoding.getLength());
        encodingsLength += encoding.getLength();
        writeCount++;
    }

    RecentWrite removeFirst() {
        RecentWrite write = readWrite(firstAddress);
        SessionSequence sequence = write.findSequence();
        if (sequence != null) {
            lastAddressBySessionAndPartition.remove(computeKey(sequence, write.partitionHash()), firstAddress);
        }
        discardFirst();
        return write;
    }

    /** If the first write is plain, this moves it to {@code evictedWrites} without decoding it, and returns true. */
    boolean tryEvictPlainWrite(EvictedWrites evictedWrites, long nowMicros) {
        long[] fields = headers;
        int offset = firstOffset;
        if (fields[offset + FOREIGN_TIME] == NOT_PLAIN || evictedWrites.needsDecodedWrites()) {
            return false;
        }
        evictedWrites.addPlainWrite(
                fields[offset + WRITER_ID],
                fields[offset + PARTITION_HASH],
                fields[offset + TIMESTAMP],
                fields[offset + PROPOSAL],
                fields[offset + FOREIGN_TIME],
                nowMicros);
        discardFirst();
        return true;
    }

    /** Loads the last header of the writer, and the space of the next write. Returns a meaningless value. */
    long prefetchWriter(long writerId) {
        if (writeCount == 0 || encodingsLength == encodings.length) {
            return 0;
        }
        long sum = encodings[encodingsLength] + getField(getEndAddress(), LINKS);
        return sum + getField(Math.max(firstAddress, lastAddressByWriter.get(writerId)), MAX_TIMESTAMP);
    }

    long getFirstAddress() {
        return firstAddress;
    }

    long getEndAddress() {
        return firstAddress + writeCount;
    }

    /** Returns whether the queue has a write of {@code writerId} to the partition with at least {@code minTimestampMicros}. */
    boolean hasWriteSince(long writerId, long partitionHash, long minTimestampMicros) {
        long address = lastAddressByWriter.get(writerId);
        while (address >= firstAddress && getField(address, MAX_TIMESTAMP) >= minTimestampMicros) {
            if (getPartitionHash(address) == partitionHash && getTimestampMicros(address) >= minTimestampMicros) {
                return true;
            }
            address = followWriterLink(address);
        }
        return false;
    }

    /**
     * Returns the lowest address of a write of {@code writerId} that satisfies {@code addressPredicate}, or {@link #NO_ADDRESS}.
     * The predicate must be false for timestamps below {@code minTimestampMicros}.
     */
    long findFirstAddress(long writerId, long minTimestampMicros, LongPredicate addressPredicate) {
        long foundAddress = NO_ADDRESS;
        long address = lastAddressByWriter.get(writerId);
        while (address >= firstAddress && getField(address, MAX_TIMESTAMP) >= minTimestampMicros) {
            if (addressPredicate.test(address)) {
                foundAddress = address;
            }
            address = followWriterLink(address);
        }
        return foundAddress;
    }

    /** Returns the writes to a partition from {@code startAddress} on. */
    List<RecentWrite> listWrites(long partitionHash, long startAddress) {
        return listWrites(partitionHash, startAddress, Long.MIN_VALUE, _ -> true);
    }

    /** As {@link #listWrites(long, long)}, for those from {@code minProposalMicros} on that satisfy {@code addressPredicate}. */
    List<RecentWrite> listWrites(
            long partitionHash, long startAddress, long minProposalMicros, LongPredicate addressPredicate) {
        linkBuckets();
        List<RecentWrite> writes = new ArrayList<>();
        long address = buckets[getBucketIndex(partitionHash)];
        while (address >= startAddress && getField(address, MAX_PROPOSAL) >= minProposalMicros) {
            if (getPartitionHash(address) == partitionHash
                    && getProposalMicros(address) >= minProposalMicros
                    && addressPredicate.test(address)) {
                writes.add(decodeWrite(address));
            }
            address = followLink(address, (int) getField(address, LINKS));
        }
        Collections.reverse(writes);
        return writes;
    }

    /** Returns that of the partition's last write from the session of {@code sequence}. */
    @Nullable
    SessionSequence findLastSequence(SessionSequence sequence, long partitionHash) {
        long address = lastAddressBySessionAndPartition.get(computeKey(sequence, partitionHash));
        return address == NO_ADDRESS ? null : decodeWrite(address).findSequence();
    }

    boolean isPlainWriteOf(long address, long writerId) {
        return getField(address, WRITER_ID) == writerId && getField(address, FOREIGN_TIME) != NOT_PLAIN;
    }

    long getTimestampMicros(long address) {
        return getField(address, TIMESTAMP);
    }

    long getProposalMicros(long address) {
        return getField(address, PROPOSAL);
    }

    long getLagMicros(long address) {
        return getProposalMicros(address) - getTimestampMicros(address);
    }

    long getPartitionHash(long address) {
        return getField(address, PARTITION_HASH);
    }

    int getValueHash(long address) {
        return (int) (getField(address, VALUE_HASH_AND_ROW_COUNT) >> Integer.SIZE);
    }

    /** As {@link RecentWrite#countRows}. */
    int getRowCount(long address) {
        return (int) getField(address, VALUE_HASH_AND_ROW_COUNT);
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

    /** Frees the space of removed writes if it is most of an array. */
    void shrinkArrays() {
        if (writeCount * FIELD_COUNT < headers.length / SHRINK_DIVISOR) {
            resizeHeaders(2 * writeCount);
            moveEncodings(new byte[2 * (encodingsLength - getEncodingOffset(firstAddress))]);
        }
    }

    /** Writes a list of {@link RecentWrite}s. */
    @Override
    public void writeTo(ByteWriter writer) {
        int startOffset = getEncodingOffset(firstAddress);
        writer.writeVarLong(writeCount).writeRaw(encodings, startOffset, encodingsLength - startOffset);
    }

    private RecentWrite readWrite(long address) {
        int offset = getEncodingOffset(address);
        return RecentWrite.readFrom(new ByteReader(encodings, offset, encodingsLength - offset));
    }

    private void discardFirst() {
        long writerId = headers[firstOffset + WRITER_ID];
        if (lastAddressByWriter.get(writerId) == firstAddress) {
            lastAddressByWriter.remove(writerId);
        }
        firstOffset = getOffset(firstAddress + 1);
        firstAddress++;
        writeCount--;
    }

    private void linkBuckets() {
        if (buckets.length == 0) {
            buckets = new long[BUCKET_COUNT];
            Arrays.fill(buckets, NO_ADDRESS);
        }
        for (long address = Math.max(linkedAddress, firstAddress); address < getEndAddress(); address++) {
            int bucketIndex = getBucketIndex(getPartitionHash(address));
            if (buckets[bucketIndex] >= firstAddress) {
                headers[getOffset(address) + LINKS] |= address - buckets[bucketIndex];
            }
            buckets[bucketIndex] = address;
        }
        linkedAddress = getEndAddress();
    }

    /** Makes room for one header and {@code encodingBytes}. */
    private void makeRoom(int encodingBytes) {
        if (writeCount * FIELD_COUNT == headers.length) {
            resizeHeaders(writeCount + writeCount / 4 + 2);
        }
        if (encodings.length - encodingsLength < encodingBytes) {
            int usedBytes = encodingsLength - getEncodingOffset(firstAddress) + encodingBytes;
            moveEncodings(
                    usedBytes + usedBytes / 4 <= encodings.length ? encodings : new byte[usedBytes + usedBytes / 2]);
        }
    }

    private void resizeHeaders(int capacity) {
        long[] newHeaders = new long[capacity * FIELD_COUNT];
        int unwrappedLength = Math.min(writeCount * FIELD_COUNT, headers.length - firstOffset);
        System.arraycopy(headers, firstOffset, newHeaders, 0, unwrappedLength);
        System.arraycopy(headers, 0, newHeaders, unwrappedLength, writeCount * FIELD_COUNT - unwrappedLength);
        headers = newHeaders;
        firstOffset = 0;
    }

    /** Copies the encodings of the queued writes to the start of {@code target}, which may be their array. */
    private void moveEncodings(byte[] target) {
        int startOffset = getEncodingOffset(firstAddress);
        encodingsLength -= startOffset;
        encodingsAddress += startOffset;
        System.arraycopy(encodings, startOffset, target, 0, encodingsLength);
        encodings = target;
    }

    private int getEncodingOffset(long address) {
        return address == getEndAddress()
                ? encodingsLength
                : (int) (getField(address, ENCODING_ADDRESS) - encodingsAddress);
    }

    private long followWriterLink(long address) {
        return followLink(address, (int) (getField(address, LINKS) >> Integer.SIZE));
    }

    /** The result is below {@link #firstAddress} if the queue holds no previous write. */
    private static long followLink(long address, int distance) {
        return distance == 0 ? NO_ADDRESS : address - distance;
    }

    private static long computeKey(SessionSequence sequence, long partitionHash) {
        return Hashes.combine(sequence.sessionId(), partitionHash);
    }

    private static int getBucketIndex(long partitionHash) {
        return (int) partitionHash & (BUCKET_COUNT - 1);
    }

    private long getField(long address, int field) {
        return headers[getOffset(address) + field];
    }

    private int getOffset(long address) {
        int offset = firstOffset + (int) (address - firstAddress) * FIELD_COUNT;
        return offset < headers.length ? offset : offset - headers.length;
    }
}

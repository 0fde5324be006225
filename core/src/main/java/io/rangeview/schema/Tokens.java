package io.rangeview.schema;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/**
 * The tokens of Cassandra's {@code Murmur3Partitioner}, which drivers compute to route requests.
 *
 * <p>A token is the first half of MurmurHash3 x64 128 with seed 0, with two deviations: the bytes after the last full
 * block are sign-extended, so no library's MurmurHash3 gives the same value, and the minimum becomes the maximum.
 */
public final class Tokens {
    private static final VarHandle BLOCK_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int BLOCK_BYTES = 16;
    private static final long LOW_BIT_OF_EACH_BYTE = 0x0101_0101_0101_0101L;
    private static final long FIRST_MULTIPLIER = 0x87c37b91114253d5L;
    private static final long SECOND_MULTIPLIER = 0x4cf5ad432745937fL;

    private Tokens() {}

    /** Returns the only value unchanged, or each of several as a 2-byte length, the value and a zero byte. */
    public static byte[] serializePartitionKey(List<byte[]> partitionKey) {
        if (partitionKey.size() == 1) {
            return partitionKey.getFirst();
        }
        ByteWriter writer = new ByteWriter();
        for (byte[] value : partitionKey) {
            writer.writeByte(value.length >> Byte.SIZE).writeByte(value.length);
            writer.writeRaw(value).writeByte(0);
        }
        return writer.toByteArray();
    }

    /** The inverse of {@link #serializePartitionKey}, for a key of {@code valueCount} values. */
    public static List<byte[]> deserializePartitionKey(byte[] serializedKey, int valueCount) {
        if (valueCount == 1) {
            return List.of(serializedKey);
        }
        ByteReader reader = new ByteReader(serializedKey);
        List<byte[]> values = new ArrayList<>(valueCount);
        while (values.size() < valueCount) {
            values.add(reader.readRaw(reader.readByte() << Byte.SIZE | reader.readByte()));
            reader.skip(1);
        }
        return values;
    }

    public static long computeToken(byte[] serializedPartitionKey) {
        return computeToken(serializedPartitionKey, 0, serializedPartitionKey.length);
    }

    /** Returns the token of the serialized partition key that is a part of {@code array}. */
    public static long computeToken(byte[] array, int startOffset, int length) {
        int endOffset = startOffset + length;
        long firstHash = 0;
        long secondHash = 0;
        int offset = startOffset;
        for (; offset + BLOCK_BYTES <= endOffset; offset += BLOCK_BYTES) {
            firstHash ^= mixFirstWord((long) BLOCK_VIEW.get(array, offset));
            firstHash = (Long.rotateLeft(firstHash, 27) + secondHash) * 5 + 0x52dce729;
            secondHash ^= mixSecondWord((long) BLOCK_VIEW.get(array, offset + Long.BYTES));
            secondHash = (Long.rotateLeft(secondHash, 31) + firstHash) * 5 + 0x38495ab5;
        }
        firstHash ^= mixFirstWord(readTailWord(array, offset, endOffset)) ^ length;
        secondHash ^= mixSecondWord(readTailWord(array, offset + Long.BYTES, endOffset)) ^ length;
        firstHash += secondHash;
        secondHash += firstHash;
        long token = finalizeHash(firstHash) + finalizeHash(secondHash);
        return token == Long.MIN_VALUE ? Long.MAX_VALUE : token;
    }

    /** Returns the exclusive or of up to eight bytes, each sign-extended and shifted to its position. */
    private static long readTailWord(byte[] bytes, int offset, int endOffset) {
        int byteCount = Math.min(Long.BYTES, endOffset - offset);
        if (byteCount <= 0) {
            return 0;
        }
        long word = 0;
        if (bytes.length - offset >= Long.BYTES) {
            word = (long) BLOCK_VIEW.get(bytes, offset) & (-1L >>> (Long.SIZE - Byte.SIZE * byteCount));
        } else {
            for (int index = 0; index < byteCount; index++) {
                word |= (bytes[offset + index] & 0xFFL) << (Byte.SIZE * index);
            }
        }
        // Each negative byte inverts all higher ones. The product counts them for each position.
        long negativeCounts = ((word << 1) & LOW_BIT_OF_EACH_BYTE) * LOW_BIT_OF_EACH_BYTE;
        return word ^ ((negativeCounts & LOW_BIT_OF_EACH_BYTE) * 0xFF);
    }

    private static long mixFirstWord(long word) {
        return Long.rotateLeft(word * FIRST_MULTIPLIER, 31) * SECOND_MULTIPLIER;
    }

    private static long mixSecondWord(long word) {
        return Long.rotateLeft(word * SECOND_MULTIPLIER, 33) * FIRST_MULTIPLIER;
    }

    private static long finalizeHash(long hash) {
        long mixedHash = (hash ^ (hash >>> 33)) * 0xff51afd7ed558ccdL;
        mixedHash = (mixedHash ^ (mixedHash >>> 33)) * 0xc4ceb9fe1a85ec53L;
        return mixedHash ^ (mixedHash >>> 33);
    }
}

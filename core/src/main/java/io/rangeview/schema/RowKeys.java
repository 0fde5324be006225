package io.rangeview.schema;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * The keys of rows, whose unsigned byte order is CQL's order: by table, token, partition and clustering.
 *
 * <pre>
 * partition prefix   table id (4 bytes), token with the sign bit inverted (8), length (varint), serialized partition key
 * partition header   partition prefix, 0x00
 * static cells       partition prefix, 0x01
 * row                partition prefix, 0x01, the comparable encoding of each clustering value
 * </pre>
 *
 * No row key is a prefix of another. A table without clustering columns has no static cells.
 */
public final class RowKeys {
    /** The length of the table id and the token. */
    public static final int TOKEN_PREFIX_BYTES = Integer.BYTES + Long.BYTES;

    private static final int HEADER_TAG = 0;
    private static final int ROW_TAG = 1;
    private static final int ESTIMATED_VALUE_OVERHEAD_BYTES = 2;
    private static final byte[] NULL_VALUE = {};

    private RowKeys() {}

    /** Returns the array that stands for null among the values of {@linkplain Column#isNullableKey nullable} clustering columns. */
    public static byte[] getNullValue() {
        return NULL_VALUE;
    }

    @SuppressWarnings("ReferenceEquality") // The zero-length value has the same content.
    public static boolean isNullValue(byte[] value) {
        return value == NULL_VALUE;
    }

    public static byte[] encodePartitionPrefix(Table table, List<byte[]> partitionKey) {
        return startKey(table, partitionKey, 0).finishArray();
    }

    /** Returns a row's key, or with fewer {@code clustering} values the common prefix of the rows that have them. */
    public static byte[] encodeRowKey(Table table, List<byte[]> partitionKey, List<byte[]> clustering) {
        return finishRowKey(table, clustering, startKey(table, partitionKey, estimateSuffixSize(clustering)));
    }

    /** Returns a row's key, or with fewer {@code clustering} values the common prefix of the rows that have them. */
    public static byte[] encodeRowKey(Table table, byte[] partitionPrefix, List<byte[]> clustering) {
        ByteWriter writer = new ByteWriter(partitionPrefix.length + estimateSuffixSize(clustering));
        return finishRowKey(table, clustering, writer.writeRaw(partitionPrefix));
    }

    /** Returns a writer that holds the partition prefix, and has space for {@code suffixBytes} more. */
    private static ByteWriter startKey(Table table, List<byte[]> partitionKey, int suffixBytes) {
        byte[] serializedKey = Tokens.serializePartitionKey(partitionKey);
        int prefixBytes = TOKEN_PREFIX_BYTES + ByteWriter.getVarLongSize(serializedKey.length) + serializedKey.length;
        ByteWriter writer = new ByteWriter(prefixBytes + suffixBytes);
        writePartitionPrefix(table, serializedKey, 0, serializedKey.length, writer);
        return writer;
    }

    public static void writePartitionPrefix(Table table, List<byte[]> partitionKey, ByteWriter writer) {
        byte[] serializedKey = Tokens.serializePartitionKey(partitionKey);
        writePartitionPrefix(table, serializedKey, 0, serializedKey.length, writer);
    }

    /** Writes the prefix of the partition whose {@linkplain Tokens#serializePartitionKey serialized key} is a part of {@code array}. */
    public static void writePartitionPrefix(Table table, byte[] array, int offset, int length, ByteWriter writer) {
        writer.writeInt(table.id()).writeLong(Tokens.computeToken(array, offset, length) ^ Long.MIN_VALUE);
        writer.writeVarLong(length).writeRaw(array, offset, length);
    }

    /** Returns the size of the tag and the clustering. Values of up to 8 bytes mostly have a fixed length, and so no terminator. */
    private static int estimateSuffixSize(List<byte[]> clustering) {
        int size = 1;
        for (int index = 0; index < clustering.size(); index++) {
            int length = clustering.get(index).length;
            size += length <= Long.BYTES ? length : length + ESTIMATED_VALUE_OVERHEAD_BYTES;
        }
        return size;
    }

    private static byte[] finishRowKey(Table table, List<byte[]> clustering, ByteWriter writer) {
        writeRowSuffix(table, clustering, writer);
        return writer.finishArray();
    }

    /** Writes what follows the partition prefix in a row's key. */
    public static void writeRowSuffix(Table table, List<byte[]> clustering, ByteWriter writer) {
        writer.writeByte(ROW_TAG);
        for (int index = 0; index < clustering.size(); index++) {
            table.clusteringKey().get(index).writeComparable(clustering.get(index), writer);
        }
    }

    /** Writes what follows the partition prefix in the key of its header. */
    public static void writeHeaderSuffix(ByteWriter writer) {
        writer.writeByte(HEADER_TAG);
    }

    public static byte[] getPartitionHeaderKey(byte[] partitionPrefix) {
        return appendTag(partitionPrefix, HEADER_TAG);
    }

    /** Returns the key of the static cells of the partition whose prefix {@code key} starts with. */
    public static byte[] getStaticRowKey(byte[] key) {
        return appendTag(getPartitionPrefix(key), ROW_TAG);
    }

    /** Returns the keys of the rows, without the static cells, of the partition whose prefix {@code key} starts with. */
    public static KeyRange getClusteredRowKeys(byte[] key) {
        byte[] staticRowKey = getStaticRowKey(key);
        return KeyRange.ofPrefix(staticRowKey).withStart(KeyRange.getSuccessor(staticRowKey));
    }

    /** Returns whether {@code key}, a row key or the key of a partition header or of one of its pages, is not a row key. */
    public static boolean isPartitionHeaderKey(byte[] key) {
        return key[getPartitionPrefixLength(key)] == HEADER_TAG;
    }

    /** Returns the length of the partition prefix that {@code key} starts with. */
    public static int getPartitionPrefixLength(byte[] key) {
        ByteReader reader = new ByteReader(key, TOKEN_PREFIX_BYTES, key.length - TOKEN_PREFIX_BYTES);
        int serializedKeyLength = reader.readVarInt();
        return reader.getPosition() + serializedKeyLength;
    }

    /** Returns the partition prefix that {@code key} starts with. */
    public static byte[] getPartitionPrefix(byte[] key) {
        return Arrays.copyOf(key, getPartitionPrefixLength(key));
    }

    /** Returns the key of the static cells if {@code bound} is among a partition's rows, otherwise {@code bound}. A paging state can give any bytes. */
    public static byte[] findPartitionStart(byte[] bound) {
        try {
            int tagOffset = bound.length <= TOKEN_PREFIX_BYTES ? 0 : getPartitionPrefixLength(bound);
            return tagOffset > 0 && tagOffset < bound.length && bound[tagOffset] == ROW_TAG
                    ? getStaticRowKey(bound)
                    : bound;
        } catch (DecodingException _) {
            return bound;
        }
    }

    /** Returns a copy of {@code key} in the table with {@code tableId}. */
    public static byte[] replaceTableId(byte[] key, int tableId) {
        return ByteBuffer.wrap(key.clone()).putInt(tableId).array();
    }

    public static int getTableId(byte[] key) {
        return key.length >= Integer.BYTES ? ByteReader.getInt(key, 0) : new ByteReader(key).readInt();
    }

    /** Returns the token of a key or of the start of a key range. Missing bytes count as zero. */
    public static long getToken(byte[] key) {
        byte[] paddedKey = key.length < TOKEN_PREFIX_BYTES ? Arrays.copyOf(key, TOKEN_PREFIX_BYTES) : key;
        return ByteReader.getLong(paddedKey, Integer.BYTES) ^ Long.MIN_VALUE;
    }

    /** Returns the keys of a table from {@code firstToken} to {@code lastToken}, both inclusive. */
    public static KeyRange getTokenKeyRange(int tableId, long firstToken, long lastToken) {
        byte[] end =
                lastToken == Long.MAX_VALUE ? Values.encodeInt(tableId + 1) : encodeTokenPrefix(tableId, lastToken + 1);
        return new KeyRange(encodeTokenPrefix(tableId, firstToken), end);
    }

    public static KeyRange getKeyRange(int tableId, RangeLayout layout, int range) {
        return getTokenKeyRange(tableId, layout.getFirstToken(range), layout.getLastToken(range));
    }

    private static byte[] encodeTokenPrefix(int tableId, long token) {
        return new ByteWriter(TOKEN_PREFIX_BYTES)
                .writeInt(tableId)
                .writeLong(token ^ Long.MIN_VALUE)
                .toByteArray();
    }

    private static byte[] appendTag(byte[] partitionPrefix, int tag) {
        byte[] key = Arrays.copyOf(partitionPrefix, partitionPrefix.length + 1);
        key[partitionPrefix.length] = (byte) tag;
        return key;
    }
}

package io.rangeview.schema;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.rangeview.codec.ByteWriter;
import java.util.Arrays;
import java.util.List;

/**
 * The keys of index entries. A <em>term</em> is an indexed value, collection element or map entry. An entry has the form of a
 * {@linkplain RowKeys row key} whose token is the hash of its term, so the entries of a term are in the order of their base rows:
 *
 * <pre>
 * key      index id (4 bytes), term token with the sign bit inverted (8), 0x00, 0x01, base key after its table id
 * record   a view row with one cell, which repeats that part of the base key
 * </pre>
 *
 * Terms are not stored, so their length has no limit. Two can share a token, and a lookup tests each base row again.
 */
public final class IndexKeys {
    /** The token of the one entry of a row that has too many terms. Every lookup of a collection's elements includes it. */
    public static final long OVERFLOW_TOKEN = 0;

    public static final int BASE_KEY_COLUMN_ID = 0;

    private static final Hasher64 XXH3 = Hashing.xxh3_64();
    private static final int TABLE_ID_BYTES = Integer.BYTES;
    private static final int PREFIX_BYTES = RowKeys.TOKEN_PREFIX_BYTES + 2;

    private IndexKeys() {}

    /** Returns the token of the term with one of {@code values} for each of {@code types}. Terms that compare equal have equal tokens. */
    public static long computeToken(List<CqlType> types, List<byte[]> values) {
        ByteWriter writer = new ByteWriter();
        for (int index = 0; index < types.size(); index++) {
            types.get(index).writeComparable(values.get(index), KeyEncoding.V2, writer);
        }
        return XXH3.hashBytesToLong(writer.getArray(), 0, writer.getLength());
    }

    /** {@code baseKey} may also be a bound of a key range within the base table. */
    public static byte[] encodeKey(int indexId, long token, byte[] baseKey) {
        return new ByteWriter(PREFIX_BYTES + baseKey.length - TABLE_ID_BYTES)
                .writeInt(indexId)
                .writeLong(token ^ Long.MIN_VALUE)
                .writeByte(0)
                .writeByte(1)
                .writeRaw(baseKey, TABLE_ID_BYTES, baseKey.length - TABLE_ID_BYTES)
                .finishArray();
    }

    /** Returns the keys of the entries of {@code token} whose base rows are in {@code baseKeys}. */
    public static KeyRange getEntryKeys(int indexId, long token, KeyRange baseKeys) {
        byte[] start = encodeKey(indexId, token, baseKeys.start());
        return RowKeys.getTableId(baseKeys.end()) == RowKeys.getTableId(baseKeys.start())
                ? new KeyRange(start, encodeKey(indexId, token, baseKeys.end()))
                : KeyRange.ofPrefix(Arrays.copyOf(start, PREFIX_BYTES)).withStart(start);
    }

    /** The inverse of {@link #encodeKey}. */
    public static byte[] decodeKey(int baseTableId, byte[] entryKey) {
        return decodeCell(baseTableId, Arrays.copyOfRange(entryKey, PREFIX_BYTES, entryKey.length));
    }

    public static byte[] encodeCell(byte[] baseKey) {
        return Arrays.copyOfRange(baseKey, TABLE_ID_BYTES, baseKey.length);
    }

    /** Returns the base key of the entry whose cell has {@code value}. */
    public static byte[] decodeCell(int baseTableId, byte[] value) {
        return new ByteWriter(TABLE_ID_BYTES + value.length)
                .writeInt(baseTableId)
                .writeRaw(value)
                .finishArray();
    }
}

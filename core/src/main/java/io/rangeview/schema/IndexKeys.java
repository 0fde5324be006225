package io.rangeview.schema;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Sha256;
import java.util.Arrays;
import java.util.List;

/**
 * The keys of one index's entries. A <em>term</em> is an indexed value, collection element or map entry. An entry has the form of a
 * {@linkplain RowKeys row key} whose partition key is the hash of its term, so the entries of a term are in the order of their base rows:
 *
 * <pre>
 * key      index id (4 bytes), token with the sign bit inverted (8), 0x08, term hash (8), 0x01, cell, SHA-256 of the base key if the cell lacks a part
 * record   a view row with one cell: the base key after its table id, truncated
 * </pre>
 *
 * So an entry is small, however long its term and key are. It may stand for further rows, and a lookup tests each base row again.
 *
 * <p>The terms of a collection fall into <em>groups</em>, each of which has one token. A row with too many terms has an <em>overflow entry</em> in every group
 * instead, whose term hash is the group's number. A lookup reads both kinds from one snapshot, because a write can replace one by the other.
 *
 * @param isMultiValued whether the terms are parts of a collection
 */
public record IndexKeys(int indexId, boolean isMultiValued) {
    public static final int GROUP_COUNT = 1024;
    public static final int BASE_KEY_COLUMN_ID = 0;

    private static final Hasher64 XXH3 = Hashing.xxh3_64();
    private static final int TABLE_ID_BYTES = Integer.BYTES;
    private static final int PREFIX_BYTES = RowKeys.TOKEN_PREFIX_BYTES + Long.BYTES + 2;
    private static final int MAX_BASE_KEY_BYTES = 512;

    /** Its multiples are spread evenly, and without a period that a range map could share. */
    private static final long GROUP_TOKEN_MULTIPLIER = 0x9E3779B97F4A7C15L;

    public IndexKeys(Table index) {
        this(index.id(), index.getIndex().target() != IndexDefinition.Target.WHOLE_VALUE);
    }

    /** Hashes the term with one of {@code values} for each of {@code types}. Terms that compare equal have equal hashes. */
    public static long hashTerm(List<CqlType> types, List<byte[]> values) {
        ByteWriter writer = new ByteWriter();
        for (int index = 0; index < types.size(); index++) {
            types.get(index).writeComparable(values.get(index), KeyEncoding.V2, writer);
        }
        return XXH3.hashBytesToLong(writer.getArray(), 0, writer.getLength());
    }

    public byte[] encodeKey(long termHash, byte[] baseKey) {
        ByteWriter key = startKey(termHash, baseKey);
        return (baseKey.length > MAX_BASE_KEY_BYTES ? key.writeRaw(Sha256.computeDigest(baseKey)) : key).finishArray();
    }

    /** Returns the keys of the entries that can stand for rows in {@code baseKeys} with a term: any overflow entries, and then its own. */
    public List<KeyRange> listEntryKeys(long termHash, KeyRange baseKeys) {
        KeyRange termKeys = getEntryKeys(termHash, baseKeys);
        return isMultiValued && getGroup(termHash) != termHash
                ? List.of(getEntryKeys(getGroup(termHash), baseKeys), termKeys)
                : List.of(termKeys);
    }

    /** Returns the bound of base keys that corresponds to a bound among the entries of one term hash. */
    public static byte[] decodeBound(int baseTableId, byte[] entryBound) {
        int endOffset = Math.min(entryBound.length, PREFIX_BYTES + MAX_BASE_KEY_BYTES - TABLE_ID_BYTES);
        return decodeCell(baseTableId, Arrays.copyOfRange(entryBound, PREFIX_BYTES, endOffset));
    }

    public static byte[] encodeCell(byte[] baseKey) {
        return Arrays.copyOfRange(baseKey, TABLE_ID_BYTES, Math.min(baseKey.length, MAX_BASE_KEY_BYTES));
    }

    /** Returns the base key, or its prefix, of the entry whose cell has {@code value}. */
    public static byte[] decodeCell(int baseTableId, byte[] value) {
        return new ByteWriter(TABLE_ID_BYTES + value.length)
                .writeInt(baseTableId)
                .writeRaw(value)
                .finishArray();
    }

    /** The end of {@code baseKeys} must need no truncation. */
    private KeyRange getEntryKeys(long termHash, KeyRange baseKeys) {
        byte[] start = startKey(termHash, baseKeys.start()).finishArray();
        return RowKeys.getTableId(baseKeys.end()) == RowKeys.getTableId(baseKeys.start())
                ? new KeyRange(start, startKey(termHash, baseKeys.end()).finishArray())
                : KeyRange.ofPrefix(Arrays.copyOf(start, PREFIX_BYTES)).withStart(start);
    }

    private ByteWriter startKey(long termHash, byte[] baseKey) {
        int cellBytes = Math.min(baseKey.length, MAX_BASE_KEY_BYTES) - TABLE_ID_BYTES;
        long token = isMultiValued ? getGroup(termHash) * GROUP_TOKEN_MULTIPLIER : termHash;
        return new ByteWriter(PREFIX_BYTES + cellBytes)
                .writeInt(indexId)
                .writeLong(token ^ Long.MIN_VALUE)
                .writeByte(Long.BYTES)
                .writeLong(termHash)
                .writeByte(1)
                .writeRaw(baseKey, TABLE_ID_BYTES, cellBytes);
    }

    private static long getGroup(long termHash) {
        return Math.floorMod(termHash, GROUP_COUNT);
    }
}

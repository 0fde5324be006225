package io.rangeview.table.changelog;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;

/**
 * How a write changes the lists of one row. The masks have the column bits of {@link RowAccess}.
 *
 * @param unorderedMask a superset of the lists in which it stores an element by index, or to which it both appends and prepends
 * @param indexedMask the lists in which it sets or deletes an element by index
 * @param shrunkMask the lists from which it removes elements, by value or index
 * @param storedValues a Bloom filter of the elements that it stores
 * @param removedValues a Bloom filter of the elements that it removes by value
 */
public record ListAccess(
        long prependedMask,
        long unorderedMask,
        long indexedMask,
        long shrunkMask,
        long storedValues,
        long removedValues)
        implements Encodable {
    public static final ListAccess NONE = new ListAccess(0, 0, 0, 0, 0, 0);

    /** A value sets one bit in each group of so many bits of a filter. */
    private static final int GROUP_BITS = 16;

    public static long createFilter(long valueHash) {
        long filter = 0;
        for (int shift = 0; shift < Long.SIZE; shift += GROUP_BITS) {
            filter |= 1L << (shift + Math.floorMod(valueHash >>> shift, GROUP_BITS));
        }
        return filter;
    }

    /** @param commonMask the columns that both accesses write */
    public ListAccess addAccess(ListAccess other, long commonMask) {
        if (equals(NONE) && other.equals(NONE)) {
            return NONE;
        }
        return new ListAccess(
                prependedMask | other.prependedMask,
                unorderedMask | other.unorderedMask | ((prependedMask ^ other.prependedMask) & commonMask),
                indexedMask | other.indexedMask,
                shrunkMask | other.shrunkMask,
                storedValues | other.storedValues,
                removedValues | other.removedValues);
    }

    /** Returns the lists whose earlier writes cannot always be merged afterwards. */
    public long getOrderDependentMask() {
        return unorderedMask | shrunkMask;
    }

    /**
     * Returns whether an index or removal of this access or of {@code earlier} may name other elements if the two are reversed.
     *
     * @param overwrittenMask the columns that the earlier write replaces whole
     */
    boolean mayDependOn(ListAccess earlier, long overwrittenMask) {
        return (indexedMask & (earlier.prependedMask | earlier.shrunkMask | overwrittenMask)) != 0
                || (earlier.indexedMask & (prependedMask | shrunkMask)) != 0
                || containsValue(removedValues & earlier.storedValues);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeBoolean(!equals(NONE));
        if (!equals(NONE)) {
            writer.writeVarLong(prependedMask).writeVarLong(unorderedMask).writeVarLong(indexedMask);
            writer.writeVarLong(shrunkMask).writeVarLong(storedValues).writeVarLong(removedValues);
        }
    }

    static ListAccess readFrom(ByteReader reader) {
        return reader.readBoolean()
                ? new ListAccess(
                        reader.readVarLong(),
                        reader.readVarLong(),
                        reader.readVarLong(),
                        reader.readVarLong(),
                        reader.readVarLong(),
                        reader.readVarLong())
                : NONE;
    }

    private static boolean containsValue(long filter) {
        for (int shift = 0; shift < Long.SIZE; shift += GROUP_BITS) {
            if (((filter >>> shift) & ((1L << GROUP_BITS) - 1)) == 0) {
                return false;
            }
        }
        return true;
    }
}

package io.rangeview.table.changelog;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import java.util.Set;

/**
 * How a write changes the lists of one row. The masks have the column bits of {@link RowAccess}.
 *
 * @param unorderedMask a superset of the lists in which it stores an element by index, or to which it both appends and prepends
 * @param indexedMask the lists in which it sets or deletes an element by index
 * @param shrunkMask the lists from which it removes elements, by value or index
 */
public record ListAccess(
        long prependedMask, long unorderedMask, long indexedMask, long shrunkMask, RemovedValues removedValues)
        implements Encodable {
    public static final ListAccess NONE = new ListAccess(0, 0, 0, 0, RemovedValues.NONE);

    @SuppressWarnings("ReferenceEquality") // Nearly all are this instance.
    boolean isEmpty() {
        return this == NONE || equals(NONE);
    }

    /** @param commonMask the columns that both accesses write */
    public ListAccess addAccess(ListAccess other, long commonMask) {
        if (isEmpty() && other.isEmpty()) {
            return NONE;
        }
        return new ListAccess(
                prependedMask | other.prependedMask,
                unorderedMask | other.unorderedMask | ((prependedMask ^ other.prependedMask) & commonMask),
                indexedMask | other.indexedMask,
                shrunkMask | other.shrunkMask,
                removedValues.addValues(other.removedValues));
    }

    /** Returns the lists whose earlier writes cannot always be merged afterwards. */
    public long getOrderDependentMask() {
        return unorderedMask | shrunkMask;
    }

    /**
     * Returns whether an index or removal of this access or of {@code earlier} may name other elements if the two are reversed.
     *
     * @param overwrittenMask the columns that the earlier write replaces whole
     * @param storedHashes of the list elements that the earlier write stores
     */
    boolean mayDependOn(ListAccess earlier, long overwrittenMask, Set<Integer> storedHashes) {
        return (indexedMask & (earlier.prependedMask | earlier.shrunkMask | overwrittenMask)) != 0
                || (earlier.indexedMask & (prependedMask | shrunkMask)) != 0
                || removedValues.mayContainAny(storedHashes);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeBoolean(!isEmpty());
        if (!isEmpty()) {
            writer.writeVarLong(prependedMask).writeVarLong(unorderedMask).writeVarLong(indexedMask);
            writer.writeVarLong(shrunkMask);
            removedValues.writeTo(writer);
        }
    }

    static ListAccess readFrom(ByteReader reader) {
        return reader.readBoolean()
                ? new ListAccess(
                        reader.readVarLong(),
                        reader.readVarLong(),
                        reader.readVarLong(),
                        reader.readVarLong(),
                        RemovedValues.readFrom(reader))
                : NONE;
    }
}

package io.rangeview.table.edit;

import static io.rangeview.table.row.ListEdit.ASSIGNS;
import static io.rangeview.table.row.ListEdit.DELETES_INDEX;
import static io.rangeview.table.row.ListEdit.IS_IDEMPOTENT;
import static io.rangeview.table.row.ListEdit.IS_SUMMARY;
import static io.rangeview.table.row.ListEdit.REMOVES_VALUES;
import static io.rangeview.table.row.ListEdit.SETS_INDEX;
import static io.rangeview.table.row.ListEdit.USES_INDEX;
import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteWriter;
import io.rangeview.request.ElementUpdate;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.KeyEncoding;
import io.rangeview.table.row.Hashes;
import io.rangeview.table.row.ListEdit;
import io.rangeview.table.row.Stamp;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects what the statements of the current write do to one list, and compares that with the later edits of its client. */
final class ListWrite {
    /** A removal of more values counts as naming every value. */
    static final int MAX_REMOVED_VALUE_COUNT = 256;

    private final CollectionType type;
    private final List<Long> removedHashes = new ArrayList<>(0);
    private int flags;
    private long hash;
    private boolean appends;
    private boolean prepends;
    private boolean clears;

    ListWrite(CollectionType type) {
        this.type = type;
    }

    /** Hashes the key encoding, in which equal values, such as 1.0 and 1.00, have equal bytes. */
    static long hashValue(CollectionType type, byte[] value) {
        ByteWriter writer = new ByteWriter(value.length + 2);
        type.getValueType().writeComparable(value, KeyEncoding.V2, writer);
        return Hashes.hashBytes(writer.toByteArray());
    }

    /** A null {@code list} deletes the column. */
    void addAssignment(byte @Nullable [] list) {
        clears = true;
        // An empty list consists of its element count. Its repetition restores nothing, so it needs no record.
        if (list != null && list.length > Integer.BYTES) {
            flags |= ASSIGNS;
            addToHash(ASSIGNS, list);
        }
    }

    void addUpdate(ElementUpdate update) {
        byte[] value = update.value();
        switch (update.kind()) {
            case ADD -> appends = true;
            case INCREMENT ->
                throw new IllegalArgumentException("list column " + update.columnId() + " got an increment");
            case PREPEND, COPY -> {
                prepends = true;
                addToHash(0, value);
            }
            case REMOVE -> {
                addRemovedValues(type.decodeElements(requireNonNull(value)));
                addToHash(REMOVES_VALUES, value);
            }
            case SET -> {
                flags |= value == null ? DELETES_INDEX : SETS_INDEX;
                addToHash(USES_INDEX, update.key());
                addToHash(USES_INDEX, value);
            }
        }
    }

    boolean appends() {
        return appends || (flags & ASSIGNS) != 0;
    }

    boolean prepends() {
        return prepends;
    }

    boolean clears() {
        return clears;
    }

    /** Returns null if the write only inserts or clears, which the list shows without a record. */
    @Nullable
    ListEdit createEdit(Stamp stamp, long barrierMicros) {
        if (flags == 0) {
            return null;
        }
        return new ListEdit(
                stamp,
                flags | (isIdempotent() ? IS_IDEMPOTENT : 0),
                Long.hashCode(hash),
                barrierMicros,
                removedHashes.size() > MAX_REMOVED_VALUE_COUNT ? List.of() : removedHashes);
    }

    /** Returns whether {@code later} is a summary that may include another attempt of this write. */
    boolean mayBeSummarizedBy(ListEdit later) {
        return later.hasAnyFlag(IS_SUMMARY) && isIdempotent() && later.hasAnyFlag(flags & (ASSIGNS | SETS_INDEX));
    }

    /**
     * Returns whether this write, with {@code timestampMicros}, cannot be merged as if it had preceded {@code later}.
     *
     * @param hasLaterPrepend whether its client has prepended an element since
     */
    boolean conflictsWith(ListEdit later, long timestampMicros, boolean hasLaterPrepend) {
        if (mayStoreValueRemovedBy(later) || (appends && timestampMicros < later.barrierMicros())) {
            return true;
        }
        if (!hasLaterPrepend && commutesWith(later)) {
            return false;
        }
        boolean shiftsIndexes = prepends || clears || (flags & (REMOVES_VALUES | DELETES_INDEX)) != 0;
        return (shiftsIndexes && later.hasAnyFlag(USES_INDEX))
                || ((flags & USES_INDEX) != 0 && later.hasAnyFlag(REMOVES_VALUES | DELETES_INDEX));
    }

    /** As {@link #conflictsWith}, for an edit of another client. That keeps its effect on the elements that it found, unless this write replaces those. */
    boolean conflictsWithOtherEdit(ListEdit later) {
        return mayStoreValueRemovedBy(later) || (clears && later.hasAnyFlag(DELETES_INDEX));
    }

    private boolean mayStoreValueRemovedBy(ListEdit later) {
        boolean storesValues = appends() || prepends || (flags & SETS_INDEX) != 0;
        return storesValues
                && later.hasAnyFlag(REMOVES_VALUES)
                && later.removedHashes().isEmpty();
    }

    /** Equal deletions, as of the first element of a queue, remove the same elements in either order. */
    private boolean commutesWith(ListEdit later) {
        boolean appendsRemovableValue = appends && (flags & REMOVES_VALUES) != 0;
        return !prepends
                && !clears
                && !appendsRemovableValue
                && !later.hasAnyFlag(IS_SUMMARY)
                && later.hash() == Long.hashCode(hash);
    }

    private boolean isIdempotent() {
        return clears || !(appends || prepends || (flags & DELETES_INDEX) != 0);
    }

    private void addRemovedValues(List<byte[]> values) {
        for (byte[] value : values) {
            flags |= REMOVES_VALUES;
            if (removedHashes.size() <= MAX_REMOVED_VALUE_COUNT) {
                removedHashes.add(hashValue(type, value));
            }
        }
    }

    private void addToHash(int tag, byte @Nullable [] bytes) {
        hash = Hashes.combine(hash + tag, bytes == null ? 0 : Hashes.hashBytes(bytes));
    }
}

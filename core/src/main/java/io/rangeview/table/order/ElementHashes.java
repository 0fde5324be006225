package io.rangeview.table.order;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteWriter;
import io.rangeview.request.ElementUpdate;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Column;
import io.rangeview.schema.KeyEncoding;
import io.rangeview.table.changelog.LogPosition;
import io.rangeview.table.changelog.RowAccess;
import io.rangeview.table.entry.BaseTable;
import io.rangeview.table.row.Hashes;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Derives {@link LogPosition#elementHashes}. The bits of {@link RowAccess#elementMask} collide too often to decide a refusal. */
final class ElementHashes {
    private static final int MAX_HASH_COUNT = 16;

    /** The order of two edits of a list is visible, so they all have this hash. */
    private static final int UNKEYED_HASH = 0;

    private ElementHashes() {}

    /** Omits the operations with their own timestamp, whose rows have {@link RowAccess#ANY_ELEMENT}. */
    static List<Integer> hashElementKeys(BaseTable table, PartitionWrite write) {
        List<Integer> hashes = new ArrayList<>(0);
        for (RowOperation operation : write.operations()) {
            if (operation instanceof RowOperation.Upsert upsert) {
                for (ElementUpdate update : upsert.elementUpdates()) {
                    hashKeys(table, update).limit(MAX_HASH_COUNT + 1).forEach(hashes::add);
                    if (hashes.size() > MAX_HASH_COUNT) {
                        return List.of();
                    }
                }
            }
        }
        return List.copyOf(hashes);
    }

    /** Returns the keys that {@code update} names in a map or set. It is no {@link ElementUpdate.Kind#COPY}. */
    static List<byte[]> listKeys(CollectionType type, ElementUpdate update) {
        if (update.key() != null) {
            return List.of(update.key());
        }
        boolean hasValues = type.kind() == CollectionType.Kind.MAP && update.kind() == ElementUpdate.Kind.ADD;
        CollectionType valueType = hasValues ? type : CollectionType.ofSet(type.getKeyType());
        List<byte[]> elements = valueType.decodeElements(requireNonNull(update.value()));
        return hasValues
                ? IntStream.range(0, elements.size() / 2)
                        .mapToObj(index -> elements.get(2 * index))
                        .toList()
                : elements;
    }

    private static IntStream hashKeys(BaseTable table, ElementUpdate update) {
        Column column = table.findColumn(update.columnId());
        if (column == null || update.kind() == ElementUpdate.Kind.COPY) {
            // Its keys are unknown, so this exceeds the limit.
            return IntStream.rangeClosed(0, MAX_HASH_COUNT);
        }
        if (!(column.type() instanceof CollectionType type)) {
            return IntStream.of(update.key() == null ? UNKEYED_HASH : hashBytes(update.key()));
        }
        return type.kind() == CollectionType.Kind.LIST
                ? IntStream.of(UNKEYED_HASH)
                : listKeys(type, update).stream().mapToInt(key -> hashKey(type, key));
    }

    /** Hashes the key encoding, in which equal values, such as 1.0 and 1.00, have equal bytes. */
    static int hashKey(CollectionType type, byte[] key) {
        ByteWriter writer = new ByteWriter(key.length + 2);
        type.getKeyType().writeComparable(key, KeyEncoding.V2, writer);
        return hashBytes(writer.toByteArray());
    }

    private static int hashBytes(byte[] bytes) {
        return Long.hashCode(Hashes.hashBytes(bytes));
    }
}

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
        List<Integer> hashes = List.of();
        for (int index = 0; index < write.operations().size(); index++) {
            if (write.operations().get(index) instanceof RowOperation.Upsert upsert
                    && !upsert.elementUpdates().isEmpty()) {
                hashes = hashes.isEmpty() ? new ArrayList<>(1) : hashes;
                for (ElementUpdate update : upsert.elementUpdates()) {
                    if (!tryAddHashes(table, update, hashes)) {
                        return List.of();
                    }
                }
            }
        }
        return hashes;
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

    /** Returns false if the keys of {@code update} are unknown, or exceed the limit. */
    private static boolean tryAddHashes(BaseTable table, ElementUpdate update, List<Integer> hashes) {
        Column column = table.findColumn(update.columnId());
        if (column == null || update.kind() == ElementUpdate.Kind.COPY) {
            return false;
        }
        if (!(column.type() instanceof CollectionType type)) {
            hashes.add(update.key() == null ? UNKEYED_HASH : hashBytes(update.key()));
        } else if (type.kind() == CollectionType.Kind.LIST) {
            hashes.add(UNKEYED_HASH);
        } else {
            List<byte[]> keys = listKeys(type, update);
            for (int index = 0; index < keys.size() && hashes.size() <= MAX_HASH_COUNT; index++) {
                hashes.add(hashKey(type, keys.get(index)));
            }
        }
        return hashes.size() <= MAX_HASH_COUNT;
    }

    /** Hashes the key encoding, in which equal values, such as 1.0 and 1.00, have equal bytes. */
    static int hashKey(CollectionType type, byte[] key) {
        ByteWriter writer = new ByteWriter(key.length + 2);
        type.getKeyType().writeComparable(key, KeyEncoding.V2, writer);
        return Long.hashCode(Hashes.hashBytes(writer.getArray(), 0, writer.getLength()));
    }

    private static int hashBytes(byte[] bytes) {
        return Long.hashCode(Hashes.hashBytes(bytes));
    }
}

package io.rangeview.schema;

import io.rangeview.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The canonical bytes of partition keys. A tuple or user type value may omit null fields at its end, as one does that was
 * written before its type gained a field. A partition is identified by bytes, so its key always encodes every field, as
 * drivers do when they compute a token. A type in a partition key cannot gain a field.
 */
public final class PartitionKeys {
    private PartitionKeys() {}

    /** Returns whether a value of {@code type} can omit fields. */
    public static boolean hasFields(CqlType type) {
        return !(type instanceof ScalarType) && type.containsType(CompositeType.class::isInstance);
    }

    public static boolean hasFields(Table table) {
        for (int index = 0; index < table.partitionKey().size(); index++) {
            if (hasFields(table.partitionKey().get(index).type())) {
                return true;
            }
        }
        return false;
    }

    /** Returns the values under which {@code table} stores the partition. Format 1 stores them as they were written. */
    public static List<byte[]> toCanonicalKey(Table table, List<byte[]> partitionKey) {
        if (!table.hasCurrentFormat() || !hasFields(table)) {
            return partitionKey;
        }
        List<byte[]> values = new ArrayList<>(partitionKey.size());
        for (Column column : table.partitionKey()) {
            values.add(addOmittedFields(column.type(), partitionKey.get(values.size())));
        }
        return values;
    }

    /** Returns a valid {@code value} with every field of each tuple and user type in it. */
    public static byte[] addOmittedFields(CqlType type, byte[] value) {
        if (type instanceof ScalarType) {
            return value;
        }
        List<byte @Nullable []> parts = decodeParts(type, value);
        for (int index = 0; index < parts.size(); index++) {
            byte[] part = parts.get(index);
            parts.set(index, part == null ? null : addOmittedFields(getPartType(type, index), part));
        }
        byte[] encodedParts = Values.encodeFields(parts);
        if (type instanceof CompositeType) {
            return encodedParts;
        }
        // A collection has its entry count before the parts.
        return new ByteWriter()
                .writeRaw(value, 0, Integer.BYTES)
                .writeRaw(encodedParts)
                .toByteArray();
    }

    /** Returns whether a valid {@code value} has an equal one with another number of encoded fields. */
    public static boolean hasTrailingNullField(CqlType type, byte[] value) {
        if (type instanceof ScalarType) {
            return false;
        }
        List<byte @Nullable []> parts = decodeParts(type, value);
        for (int index = 0; index < parts.size(); index++) {
            byte[] part = parts.get(index);
            if (part == null ? index == parts.size() - 1 : hasTrailingNullField(getPartType(type, index), part)) {
                return true;
            }
        }
        return false;
    }

    static List<byte @Nullable []> decodeParts(CqlType type, byte[] value) {
        if (type instanceof CompositeType composite) {
            return composite.decodeFields(value);
        }
        return ((CollectionType) type).decodeNullableElements(value);
    }

    static CqlType getPartType(CqlType type, int index) {
        return type.getSubtypes().get(index % type.getSubtypes().size());
    }
}

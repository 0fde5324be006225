package io.rangeview.schema;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A tuple or user type. A value is each field as an int length, or -1 for null, and its bytes.
 *
 * <p>Fields missing at the end are null. They affect neither the order nor the comparable encoding, so stored values
 * and keys stay valid when a user type gains a field.
 */
public sealed interface CompositeType extends CqlType permits TupleType, UserType {
    List<CqlType> fieldTypes();

    /** Returns a new list with one value or null for each field. Throws {@link InvalidValueException}. */
    default List<byte @Nullable []> decodeFields(byte[] value) {
        ByteReader reader = new ByteReader(value);
        List<byte @Nullable []> fields = new ArrayList<>(fieldTypes().size());
        try {
            while (fields.size() < fieldTypes().size()) {
                int length = reader.hasRemaining() ? reader.readInt() : -1;
                fields.add(length < 0 ? null : reader.readRaw(length));
            }
        } catch (DecodingException exception) {
            throw new InvalidValueException("a " + getCqlName() + " value is truncated");
        }
        if (reader.hasRemaining()) {
            throw new InvalidValueException("a " + getCqlName() + " value has more than " + fields.size() + " fields");
        }
        return fields;
    }

    @Override
    default List<CqlType> getSubtypes() {
        return fieldTypes();
    }

    @Override
    default void validate(byte[] value) {
        List<byte @Nullable []> fields = decodeFields(value);
        for (int index = 0; index < fields.size(); index++) {
            byte[] field = fields.get(index);
            if (field != null) {
                fieldTypes().get(index).validate(field);
            }
        }
    }

    /** Keeps the number of encoded fields, which matters only to {@link PartitionKeys}. */
    @Override
    default byte[] normalize(byte[] value) {
        List<byte @Nullable []> fields = decodeFields(value);
        List<byte @Nullable []> normalizedFields = new ArrayList<>(fields.size());
        int offset = 0;
        for (int index = 0; offset < value.length; index++) {
            byte[] field = fields.get(index);
            offset += Integer.BYTES + (field == null ? 0 : field.length);
            normalizedFields.add(field == null ? null : fieldTypes().get(index).normalize(field));
        }
        return Values.encodeFields(normalizedFields);
    }

    /** A null field is lower than any value. */
    @Override
    default int compare(byte[] left, byte[] right) {
        List<byte @Nullable []> leftFields = decodeFields(left);
        List<byte @Nullable []> rightFields = decodeFields(right);
        for (int index = 0; index < leftFields.size(); index++) {
            int order = fieldTypes().get(index).compareNullable(leftFields.get(index), rightFields.get(index));
            if (order != 0) {
                return order;
            }
        }
        return 0;
    }

    /** Writes 0x01 for a null field, 0x02 before any other, and 0x00 after the last field that is not null. */
    @Override
    default void writeComparable(byte[] value, KeyEncoding encoding, ByteWriter writer) {
        List<byte @Nullable []> fields = decodeFields(value);
        while (!fields.isEmpty() && fields.getLast() == null) {
            fields.removeLast();
        }
        for (int index = 0; index < fields.size(); index++) {
            byte[] field = fields.get(index);
            writer.writeByte(field == null ? 1 : 2);
            if (field != null) {
                fieldTypes().get(index).writeComparable(field, encoding, writer);
            }
        }
        writer.writeByte(0);
    }

    @Override
    default boolean hasEquivalentValues() {
        return true;
    }
}

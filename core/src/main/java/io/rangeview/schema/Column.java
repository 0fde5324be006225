package io.rangeview.schema;

import io.rangeview.codec.ByteWriter;
import java.util.Objects;

/**
 * A column of a table or view.
 *
 * @param id unique in its base table, counted from 0; a view column has the id of its base column
 * @param isDescending whether a clustering column is stored in descending order
 * @param keyEncoding how a clustering column is stored; the JSON of release 0.1.0 has none
 */
public record Column(
        int id, String name, CqlType type, ColumnKind kind, boolean isDescending, KeyEncoding keyEncoding) {
    public Column {
        keyEncoding = Objects.requireNonNullElse(keyEncoding, KeyEncoding.V1);
    }

    /** Creates a column of a new table. */
    public Column(int id, String name, CqlType type, ColumnKind kind, boolean isDescending) {
        this(id, name, type, kind, isDescending, KeyEncoding.V2);
    }

    public boolean isPrimaryKey() {
        return kind == ColumnKind.PARTITION_KEY || kind == ColumnKind.CLUSTERING;
    }

    public boolean isCounter() {
        return type == ScalarType.COUNTER;
    }

    public boolean isStatic() {
        return kind == ColumnKind.STATIC;
    }

    /** Returns whether this is a clustering column that cannot store {@link ZeroLengthValues}. */
    public boolean refusesZeroLength() {
        return kind == ColumnKind.CLUSTERING && keyEncoding == KeyEncoding.V1;
    }

    /** Returns whether the column can store {@code value}, which is valid for its type. */
    public boolean canStoreValue(byte[] value) {
        return !refusesZeroLength() || !ZeroLengthValues.containsZeroLength(type, value);
    }

    /** Returns whether this is a clustering column of a view that also has the base rows in which it is null. */
    public boolean isNullableKey() {
        return keyEncoding == KeyEncoding.NULLABLE;
    }

    /** Writes {@code value}, which may be {@link RowKeys#getNullValue}, as this clustering column's part of a row key. */
    public void writeComparable(byte[] value, ByteWriter writer) {
        int offset = writer.getLength();
        if (!isNullableKey()) {
            type.writeComparable(value, keyEncoding, writer);
        } else if (RowKeys.isNullValue(value)) {
            writer.writeByte(0);
        } else {
            type.writeComparable(value, KeyEncoding.V2, writer.writeByte(1));
        }
        if (isDescending) {
            ComparableEncoding.invertFrom(offset, writer);
        }
    }

    /** Compares in ascending order, in which {@link RowKeys#getNullValue} is the lowest value. */
    public int compareValues(byte[] left, byte[] right) {
        return RowKeys.isNullValue(left) || RowKeys.isNullValue(right)
                ? Boolean.compare(RowKeys.isNullValue(right), RowKeys.isNullValue(left))
                : type.compare(left, right);
    }

    public Column withId(int newId) {
        return new Column(newId, name, type, kind, isDescending, keyEncoding);
    }

    public Column withName(String newName) {
        return new Column(id, newName, type, kind, isDescending, keyEncoding);
    }

    public Column withKeyEncoding(KeyEncoding newEncoding) {
        return new Column(id, name, type, kind, isDescending, newEncoding);
    }

    public Column withType(CqlType newType) {
        return new Column(id, name, newType, kind, isDescending, keyEncoding);
    }
}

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

    /** Writes {@code value} as this clustering column's part of a row key. */
    public void writeComparable(byte[] value, ByteWriter writer) {
        int offset = writer.getLength();
        type.writeComparable(value, keyEncoding, writer);
        if (isDescending) {
            ComparableEncoding.invertFrom(offset, writer);
        }
    }

    public Column withId(int newId) {
        return new Column(newId, name, type, kind, isDescending, keyEncoding);
    }

    public Column withName(String newName) {
        return new Column(id, newName, type, kind, isDescending, keyEncoding);
    }

    public Column withType(CqlType newType) {
        return new Column(id, name, newType, kind, isDescending, keyEncoding);
    }
}

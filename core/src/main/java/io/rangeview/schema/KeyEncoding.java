package io.rangeview.schema;

/** The version of {@link ComparableEncoding} in which a clustering column is stored. It is fixed when its table is created. */
public enum KeyEncoding {
    /** That of release 0.1.0. It cannot encode {@link ZeroLengthValues}. */
    V1,
    V2,
    /** For a view's column that can be null: 0x00 for null, and otherwise 0x01 and {@link #V2}. It needs feature version 8. */
    NULLABLE
}

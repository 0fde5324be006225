package io.rangeview.schema;

/** The version of {@link ComparableEncoding} in which a clustering column is stored. It is fixed when its table is created. */
public enum KeyEncoding {
    /** That of release 0.1.0. It cannot encode {@link ZeroLengthValues}. */
    V1,
    V2
}

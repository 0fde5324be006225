package io.rangeview.schema;

/**
 * A column of a table or view.
 *
 * @param id unique in its base table, counted from 0; a view column has the id of its base column
 * @param isDescending whether a clustering column is stored in descending order
 */
public record Column(int id, String name, CqlType type, ColumnKind kind, boolean isDescending) {
    public boolean isPrimaryKey() {
        return kind == ColumnKind.PARTITION_KEY || kind == ColumnKind.CLUSTERING;
    }

    public boolean isStatic() {
        return kind == ColumnKind.STATIC;
    }

    public Column withName(String newName) {
        return new Column(id, newName, type, kind, isDescending);
    }

    public Column withType(CqlType newType) {
        return new Column(id, name, newType, kind, isDescending);
    }
}

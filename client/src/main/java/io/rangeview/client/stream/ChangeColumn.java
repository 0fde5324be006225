package io.rangeview.client.stream;

import com.datastax.oss.driver.api.core.type.DataType;

/** A column of the table, and the indexes of its values in {@link Change#getRow}. They are equal for a key column. */
public final class ChangeColumn {
    private final String name;
    private final DataType type;
    private final int oldIndex;
    private final int newIndex;

    ChangeColumn(String name, DataType type, int oldIndex, int newIndex) {
        this.name = name;
        this.type = type;
        this.oldIndex = oldIndex;
        this.newIndex = newIndex;
    }

    public String getName() {
        return name;
    }

    public DataType getType() {
        return type;
    }

    public int getOldIndex() {
        return oldIndex;
    }

    public int getNewIndex() {
        return newIndex;
    }
}

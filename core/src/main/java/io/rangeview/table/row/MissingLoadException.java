package io.rangeview.table.row;

import java.util.List;

/** A replica has reached the seal of a bulk load without its rows. Its other rows are intact, and it needs a snapshot from after that entry. */
public final class MissingLoadException extends DriftException {
    private static final long serialVersionUID = 1;

    public MissingLoadException(List<Integer> tableIds) {
        super("it has not loaded the sealed rows of the tables " + tableIds);
    }
}

package io.rangeview.table.row;

import static java.util.Objects.requireNonNull;

import io.rangeview.request.RequestException;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import java.util.List;

/** A read has reached an {@link OmittedRow}. Only a view has those, so a read of a base table treats it as drift. */
public final class OmittedRowException extends DriftException {
    private static final long serialVersionUID = 1;

    private final transient List<Cell> baseKeyCells;

    OmittedRowException(List<Cell> baseKeyCells) {
        super("a stored record has the header of an omitted view row");
        this.baseKeyCells = baseKeyCells;
    }

    /** Returns the error for the client. It is {@code INVALID}, because drivers discard the text of {@code UNAVAILABLE}. */
    public RequestException createRefusal(Schema schema, int viewId) {
        Table view = schema.findTable(viewId);
        if (view == null) {
            return RequestException.createStaleSchema(viewId);
        }
        Table baseTable =
                requireNonNull(schema.findTable(requireNonNull(view.view()).baseTableId()));
        return new RequestException(
                RequestException.Kind.INVALID,
                "View " + view.getQualifiedName() + " cannot answer this read: the row of "
                        + baseTable.getQualifiedName()
                        + " with " + OmittedRow.formatPrimaryKey(baseTable.getPrimaryKey(), baseKeyCells)
                        + " belongs to it, but has more than " + ViewFunction.MAX_KEY_VALUE_BYTES
                        + " bytes in a key column of the view. Shorten or delete that value; 'rangeview status' lists"
                        + " all such rows");
    }
}

package io.rangeview.table.row;

import io.rangeview.schema.RowKeys;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One version of a base row, as the argument of {@link ViewFunction}s. It remembers the latest view row, because views
 * that select the same columns differ only in their keys, and can share one record and its hash. Not thread-safe.
 */
public final class ViewInput {
    final byte[] baseKey;
    final BaseRow row;
    final ValueLoader loader;

    private @Nullable ViewRow lastRowWithoutExpiry;

    public ViewInput(byte[] baseKey, BaseRow row, ValueLoader loader) {
        this.baseKey = baseKey;
        this.row = row;
        this.loader = loader;
    }

    ViewRow createRow(byte[] key, List<Cell> cells, @Nullable RowExpiry expiry) {
        if (expiry != null) {
            return ViewRow.create(key, cells, expiry, RowKeys.getToken(baseKey));
        }
        if (lastRowWithoutExpiry != null && cells.equals(lastRowWithoutExpiry.cells())) {
            return lastRowWithoutExpiry.withKey(key);
        }
        lastRowWithoutExpiry = ViewRow.create(key, cells, null, RowKeys.getToken(baseKey));
        return lastRowWithoutExpiry;
    }
}

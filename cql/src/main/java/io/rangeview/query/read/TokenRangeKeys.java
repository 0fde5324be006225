package io.rangeview.query.read;

import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import java.util.AbstractList;
import java.util.Objects;

/** The parts of a key range in consecutive token ranges. Each is computed on demand, because an indexed read needs few of thousands. */
final class TokenRangeKeys extends AbstractList<KeyRange> {
    private final KeyRange keys;
    private final RangeLayout layout;
    private final int firstRange;
    private final int rangeCount;

    TokenRangeKeys(KeyRange keys, RangeLayout layout) {
        this.keys = keys;
        this.layout = layout;
        this.firstRange = layout.getRange(RowKeys.getToken(keys.start()));
        // The end is the start of a token. That of a table counts as the lowest token, so the subtraction wraps around.
        this.rangeCount = keys.isEmpty() ? 0 : layout.getRange(RowKeys.getToken(keys.end()) - 1) - firstRange + 1;
    }

    @Override
    public KeyRange get(int index) {
        int range = firstRange + Objects.checkIndex(index, rangeCount);
        return RowKeys.getKeyRange(RowKeys.getTableId(keys.start()), layout, range)
                .intersect(keys);
    }

    @Override
    public int size() {
        return rangeCount;
    }
}

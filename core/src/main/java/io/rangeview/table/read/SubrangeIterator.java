package io.rangeview.table.read;

import io.rangeview.codec.ByteReader;
import io.rangeview.request.ReadRequest;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Iterates forward over the rows of a request that are in its {@link ReadRequest#subranges}. */
final class SubrangeIterator implements StoreIterator {
    /** Within a partition, stepping over this many records costs about as much as a new iterator. */
    private static final int MAX_SKIPPED_RECORDS = 16;

    /** Fewer are probably far apart, as are a term's entries and the overflow entries. */
    private static final int MIN_SHARING_SUBRANGES = 3;

    private final StoreReader snapshot;
    private final List<KeyRange> subranges;
    private int subrangeIndex;

    /** The index after that of the last subrange that {@link #rows} covers. */
    private int openEndIndex;

    private @Nullable StoreIterator rows;

    SubrangeIterator(StoreReader snapshot, ReadRequest request) {
        this.snapshot = snapshot;

        this.subranges = request.subranges().stream()
                .map(request.keys()::intersect)
                .filter(keys -> !keys.isEmpty())
                .toList();
    }

    @Override
    public boolean next() {
        int skippedCount = 0;
        while (subrangeIndex < subranges.size()) {
            if (rows == null) {
                rows = openRows();
            } else if (!rows.next()) {
                subrangeIndex = openEndIndex;
                close();
            } else if (advanceToKey(rows)) {
                return true;
            } else if (++skippedCount == MAX_SKIPPED_RECORDS) {
                skippedCount = 0;
                close();
            }
        }
        return false;
    }

    @Override
    public byte[] getKey() {
        return Objects.requireNonNull(rows).getKey();
    }

    @Override
    public byte[] getValue() {
        return Objects.requireNonNull(rows).getValue();
    }

    @Override
    public ByteReader borrowValue() {
        return Objects.requireNonNull(rows).borrowValue();
    }

    @Override
    public void close() {
        if (rows != null) {
            rows.close();
            rows = null;
        }
    }

    /** Covers the current subrange, and the following ones that have its token. */
    private StoreIterator openRows() {
        byte[] start = subranges.get(subrangeIndex).start();
        openEndIndex = subrangeIndex + 1;
        while (openEndIndex < subranges.size()
                && RowKeys.getToken(subranges.get(openEndIndex).start()) == RowKeys.getToken(start)) {
            openEndIndex++;
        }
        if (openEndIndex - subrangeIndex < MIN_SHARING_SUBRANGES) {
            openEndIndex = subrangeIndex + 1;
        }
        return snapshot.openIterator(
                Family.ROWS, start, subranges.get(openEndIndex - 1).end(), false, false);
    }

    /** Passes the subranges that end before the current key of {@code iterator}, and returns whether the next one contains it. */
    private boolean advanceToKey(StoreIterator iterator) {
        byte[] key = iterator.getKey();
        while (Arrays.compareUnsigned(subranges.get(subrangeIndex).end(), key) <= 0) {
            subrangeIndex++;
        }
        return subranges.get(subrangeIndex).contains(key);
    }
}

package io.rangeview.table.read;

import io.rangeview.codec.ByteReader;
import io.rangeview.request.ReadRequest;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import java.util.Iterator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Iterates forward over the rows of a request that are in its {@link ReadRequest#subranges}. */
final class SubrangeIterator implements StoreIterator {
    private final StoreReader snapshot;
    private final KeyRange keys;
    private final Iterator<KeyRange> subranges;
    private @Nullable StoreIterator rows;

    SubrangeIterator(StoreReader snapshot, ReadRequest request) {
        this.snapshot = snapshot;
        this.keys = request.keys();
        this.subranges = request.subranges().iterator();
    }

    @Override
    public boolean next() {
        while (rows == null || !rows.next()) {
            close();
            if (!subranges.hasNext()) {
                return false;
            }
            KeyRange rowKeys = subranges.next().intersect(keys);
            if (!rowKeys.isEmpty()) {
                rows = snapshot.openIterator(Family.ROWS, rowKeys.start(), rowKeys.end(), false, false);
            }
        }
        return true;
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
}

package io.rangeview.storage.range;

import io.rangeview.codec.ByteReader;
import io.rangeview.storage.StoreIterator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Predicate;

/** Iterates over several stores that have no key in common. */
final class MergingIterator implements StoreIterator {
    private record Source(StoreIterator iterator, Predicate<byte[]> keyFilter) {}

    private record Position(Source source, byte[] key) {}

    private final List<Source> sources = new ArrayList<>();
    private final PriorityQueue<Position> positions;
    private boolean hasStarted;

    MergingIterator(boolean isReversed) {
        Comparator<Position> order = Comparator.comparing(Position::key, Arrays::compareUnsigned);
        positions = new PriorityQueue<>(isReversed ? order.reversed() : order);
    }

    /** Takes over {@code iterator}, of which it returns the keys that {@code keyFilter} accepts. Call it before {@link #next}. */
    void addSource(StoreIterator iterator, Predicate<byte[]> keyFilter) {
        sources.add(new Source(iterator, keyFilter));
    }

    @Override
    public boolean next() {
        if (!hasStarted) {
            hasStarted = true;
            sources.forEach(this::advanceSource);
        } else if (!positions.isEmpty()) {
            advanceSource(positions.remove().source());
        }
        return !positions.isEmpty();
    }

    @Override
    public byte[] getKey() {
        return positions.element().key();
    }

    @Override
    public byte[] getValue() {
        return getIterator().getValue();
    }

    @Override
    public ByteReader borrowValue() {
        return getIterator().borrowValue();
    }

    @Override
    public int getValueLength() {
        return getIterator().getValueLength();
    }

    @Override
    public ByteReader borrowValuePrefix(int minBytes) {
        return getIterator().borrowValuePrefix(minBytes);
    }

    @Override
    public void close() {
        sources.forEach(source -> source.iterator().close());
    }

    private StoreIterator getIterator() {
        return positions.element().source().iterator();
    }

    private void advanceSource(Source source) {
        while (source.iterator().next()) {
            byte[] key = source.iterator().getKey();
            if (source.keyFilter().test(key)) {
                positions.add(new Position(source, key));
                return;
            }
        }
    }
}

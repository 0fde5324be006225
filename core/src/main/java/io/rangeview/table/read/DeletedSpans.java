package io.rangeview.table.read;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.changelog.RangeKeyspace;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The long runs of deleted rows that reads of one base replica have scanned, so that later reads can seek past them. A deleted
 * row keeps its record for 10 days. Writes do not update this cache: a read checks a span against the change log. Thread-safe.
 */
public final class DeletedSpans {
    private static final int MAX_SPAN_COUNT = 64;
    private static final int MAX_KEY_BYTES = 4096;

    private final RangeKeyspace keyspace;

    /** The latest first. */
    private final ArrayDeque<Span> spans = new ArrayDeque<>(0);

    /** States that {@code keys} held no live row at log index {@code index}. */
    record Span(KeyRange keys, long index) {}

    public DeletedSpans(RangeKeyspace keyspace) {
        this.keyspace = keyspace;
    }

    /** Returns a reader of {@code snapshot} whose iterators may omit deleted rows and partition headers. */
    public StoreReader skipDeletedRows(StoreReader snapshot) {
        return new StoreReader() {
            @Override
            public byte @Nullable [] get(Family family, byte[] key) {
                return snapshot.get(family, key);
            }

            @Override
            public StoreIterator openIterator(
                    Family family, byte[] start, byte[] end, boolean isReversed, boolean isBulkScan) {
                return family == Family.ROWS && !isBulkScan
                        ? new SpanSkippingIterator(snapshot, DeletedSpans.this, new KeyRange(start, end), isReversed)
                        : snapshot.openIterator(family, start, end, isReversed, isBulkScan);
            }
        };
    }

    RangeKeyspace getKeyspace() {
        return keyspace;
    }

    synchronized @Nullable Span findSpan(byte[] key) {
        return spans.stream()
                .filter(span -> span.keys().contains(key))
                .findFirst()
                .orElse(null);
    }

    /** Adds {@code newSpan}, which replaces the spans that it contains. */
    synchronized void addSpan(Span newSpan) {
        KeyRange keys = newSpan.keys();
        if (keys.start().length + keys.end().length > MAX_KEY_BYTES) {
            return;
        }
        spans.removeIf(span -> span.keys().intersect(keys).equals(span.keys()));
        spans.addFirst(newSpan);
        if (spans.size() > MAX_SPAN_COUNT) {
            spans.removeLast();
        }
    }

    synchronized void removeSpan(Span span) {
        spans.remove(span);
    }
}

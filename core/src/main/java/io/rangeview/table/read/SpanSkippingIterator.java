package io.rangeview.table.read;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteReader;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.changelog.ChangeLog;
import io.rangeview.table.row.CellSection;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over base rows. Within a run of records without live cells, it samples a key at regular intervals, and seeks past the
 * known span that contains it. When a long run ends, the keys from its first sample to its last become a span.
 */
final class SpanSkippingIterator implements StoreIterator {
    private static final int RECORDS_PER_SAMPLE = 64;

    /** Scanning a shorter run costs no more than reading the change log and seeking. */
    private static final int MIN_SPAN_RECORDS = 1024;

    private final StoreReader snapshot;
    private final DeletedSpans spans;
    private final KeyRange keys;
    private final boolean isReversed;
    private StoreIterator rows;
    private @Nullable ByteReader record;
    private @Nullable SpanValidator validator;

    /** The keys of the current run that are sampled or skipped, and all between them. */
    private @Nullable KeyRange runKeys;

    private int runLength;
    private boolean hasSkipped;

    SpanSkippingIterator(StoreReader snapshot, DeletedSpans spans, KeyRange keys, boolean isReversed) {
        this.snapshot = snapshot;
        this.spans = spans;
        this.keys = keys;
        this.isReversed = isReversed;
        this.rows = openRows(keys);
    }

    @Override
    public boolean next() {
        boolean isSampleDue = runLength > 0 && runLength % RECORDS_PER_SAMPLE == 0;
        if ((isSampleDue && !skipSpan(rows.getKey())) || !rows.next()) {
            finishRun();
            return false;
        }
        record = rows.borrowValue();
        if (CellSection.isEmpty(record)) {
            runLength++;
        } else if (runLength > 0) {
            finishRun();
        }
        return true;
    }

    @Override
    public byte[] getKey() {
        return rows.getKey();
    }

    @Override
    public byte[] getValue() {
        ByteReader value = borrowValue();
        return value.readRaw(value.getRemaining());
    }

    @Override
    public ByteReader borrowValue() {
        ByteReader value = requireNonNull(record);
        return new ByteReader(value.getArray(), value.getPosition(), value.getRemaining());
    }

    @Override
    public void close() {
        rows.close();
        finishRun();
    }

    /** Seeks past the span that contains the current {@code key}, if any, and returns whether keys remain. */
    private boolean skipSpan(byte[] key) {
        KeyRange sample = new KeyRange(key, KeyRange.getSuccessor(key));
        KeyRange remainingKeys = extendRun(sample);
        DeletedSpans.Span span = spans.findSpan(key);
        if (span == null
                || span.keys().intersect(remainingKeys).isEmpty()
                || span.index() > getValidator().getSnapshotIndex()) {
            return true;
        }
        if (!getValidator().loadChanges(span.index())) {
            spans.removeSpan(span);
            return true;
        }
        hasSkipped = true;
        remainingKeys = extendRun(getValidator().limitToUnchanged(span.keys().intersect(remainingKeys), isReversed));
        if (remainingKeys.isEmpty()) {
            return false;
        }
        StoreIterator oldRows = rows;
        rows = openRows(remainingKeys);
        oldRows.close();
        return true;
    }

    /** Extends the run over {@code deletedKeys}, and returns the keys that follow it. */
    private KeyRange extendRun(KeyRange deletedKeys) {
        KeyRange oldKeys = runKeys == null ? deletedKeys : runKeys;
        runKeys = isReversed ? oldKeys.withStart(deletedKeys.start()) : oldKeys.withEnd(deletedKeys.end());
        return isReversed ? keys.withEnd(deletedKeys.start()) : keys.withStart(deletedKeys.end());
    }

    private void finishRun() {
        KeyRange deletedKeys = runKeys;
        if (deletedKeys != null
                && (hasSkipped || runLength >= MIN_SPAN_RECORDS)
                && getValidator().getSnapshotIndex() > 0) {
            spans.addSpan(new DeletedSpans.Span(deletedKeys, getValidator().getSnapshotIndex()));
        }
        runKeys = null;
        runLength = 0;
        hasSkipped = false;
    }

    private SpanValidator getValidator() {
        if (validator == null) {
            validator = new SpanValidator(new ChangeLog(snapshot, spans.getKeyspace()));
        }
        return validator;
    }

    private StoreIterator openRows(KeyRange rowKeys) {
        return snapshot.openIterator(Family.ROWS, rowKeys.start(), rowKeys.end(), isReversed, false);
    }
}

package io.rangeview.storage.resident;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteSlice;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.ResidentSnapshot.ResidentIterator;
import io.rangeview.storage.Scan;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.resident.TierCursor.Recording;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Returns a snapshot's resident records, and the tier's records in the unknown gaps between them. One thread uses it at a time.
 *
 * <p>The <em>head</em> of a scan is its keys up to its first row. In a queue or an expiring partition, the tier has a long run of tombstones or
 * deleted rows there. So a repeated scan caches its head whatever the admission policy, which takes two records.
 */
final class MergingIterator implements ResidentIterator {
    /** What the iterator does in an unknown gap. */
    enum Mode {
        STOP,
        READ,
        /** It also caches the head of a repeated scan. */
        READ_AND_CACHE_HEAD,
        /** It also offers the rows to the cache. */
        READ_AND_OFFER,
        /** It also caches the rows, whatever the admission policy. */
        READ_AND_CACHE
    }

    private enum Position {
        NONE,
        RESIDENT_RECORD,
        TIER_RECORD
    }

    /** A new seek of the tier costs about as much as stepping over this many of its records. */
    private static final int MAX_SKIPPED_RECORD_COUNT = 256;

    /** A loop must not search a long run of deletions. */
    private static final int MAX_LEAVES_PER_RESIDENT_RECORD = 32;

    private static final long MAX_RECORDED_BYTES = 512 << 10;

    private final SnapshotLayers layers;
    private final Family family;
    private final Scan scan;
    private final Mode mode;
    private final BatchCursor cursor;
    private final ByteSlice slice = new ByteSlice(RecordFormat.NO_BYTES);
    private @Nullable List<Recording> recordings;
    private @Nullable TierCursor tierCursor;
    private Position position = Position.NONE;
    private byte[] tierKey = RecordFormat.NO_BYTES;
    private byte @Nullable [] resolvedCell;
    private @Nullable Scan remainingScan;

    /** The rest of the scan from the first unknown gap of its head, while that head is still to be cached. */
    private @Nullable Scan headScan;

    private boolean isTierInGap;
    private boolean hasEnded;
    private boolean isClosed;
    private int knownGapCount;
    private long recordCount;
    private long expectedRecordCount;
    private long cachedRecordCount;
    private long tierRecordCount;
    private long recordedBytes;

    /** Takes over a reference of {@code layers}. */
    MergingIterator(SnapshotLayers layers, Family family, Scan scan, Mode mode, BatchCursor cursor) {
        this.layers = layers;
        this.family = family;
        this.scan = scan;
        this.mode = mode;
        this.cursor = cursor;
    }

    @Override
    public boolean next() {
        if (isClosed) {
            throw new IllegalStateException("the iterator is closed");
        }
        boolean hasRecord = moveToNextRecord();
        if (headScan != null) {
            cacheHead(headScan, hasRecord);
        }
        return hasRecord;
    }

    @Override
    public byte[] getKey() {
        return isAtTierRecord() ? tierKey : cursor.getKey(slice).toByteArray();
    }

    @Override
    public ByteSlice borrowKey(ByteSlice key) {
        return isAtTierRecord() ? key.setBytes(tierKey, 0, tierKey.length) : cursor.getKey(key);
    }

    @Override
    public byte[] getValue() {
        return isAtTierRecord()
                ? getTierIterator().getValue()
                : getResidentValue().toByteArray();
    }

    @Override
    public ByteReader borrowValue() {
        if (isAtTierRecord()) {
            return getTierIterator().borrowValue();
        }
        ByteSlice value = getResidentValue();
        return new ByteReader(value.getArray(), value.getOffset(), value.getLength());
    }

    @Override
    public int getValueLength() {
        return isAtTierRecord()
                ? getTierIterator().getValueLength()
                : getResidentValue().getLength();
    }

    @Override
    public ByteReader borrowValuePrefix(int minBytes) {
        return isAtTierRecord()
                ? getTierIterator().borrowValuePrefix(minBytes)
                : new ByteReader(SnapshotLayers.shareArray(getResidentValue()));
    }

    @Override
    public void setExpectedRecordCount(long count) {
        expectedRecordCount = recordCount + count;
    }

    @Override
    public long getDiskRecordCount() {
        return tierRecordCount;
    }

    @Override
    public @Nullable Scan findRemainingScan() {
        return remainingScan;
    }

    @Override
    public void close() {
        if (isClosed) {
            return;
        }
        isClosed = true;
        position = Position.NONE;
        try {
            closeTierCursor();
            if (!skipsAdmission() && remainingScan == null) {
                reportScan();
            }
        } finally {
            layers.releaseReference();
        }
    }

    private boolean moveToNextRecord() {
        position = Position.NONE;
        resolvedCell = null;
        int leafCount = 0;
        while (!hasEnded) {
            boolean isGapKnown = cursor.isGapKnown();
            if (!isGapKnown && readGap()) {
                return true;
            }
            if (tierCursor != null && isGapKnown && ++knownGapCount > MAX_SKIPPED_RECORD_COUNT) {
                closeTierCursor();
            }
            isTierInGap = false;
            if (hasEnded || !cursor.nextInBatch()) {
                hasEnded = hasEnded || !cursor.nextBatch();
                if (!hasEnded && mode == Mode.STOP && ++leafCount > MAX_LEAVES_PER_RESIDENT_RECORD) {
                    remainingScan = cursor.getRemainingScan();
                    hasEnded = true;
                }
            } else if (!cursor.isDeletion()) {
                position = Position.RESIDENT_RECORD;
                recordCount++;
                cachedRecordCount += isGapKnown ? 1 : 0;
                return true;
            }
        }
        return false;
    }

    /** Caches that {@code head} has no row before the current one. A scan uses a gap only up to a record, so that row is cached too. */
    private void cacheHead(Scan head, boolean hasRecord) {
        headScan = null;
        Scan emptyPart = hasRecord ? head.stopBefore(getKey()) : head;
        if (emptyPart.isEmpty() || (hasRecord && getValueLength() > MAX_RECORDED_BYTES)) {
            return;
        }
        var keys = new KeyRange(emptyPart.start(), emptyPart.end());
        var rows = new WriteSet();
        if (position == Position.TIER_RECORD) {
            rows.put(family, tierKey, getValue());
            keys = scan.isReversed() ? keys.withStart(tierKey) : keys;
        }
        layers.getLoader().installInterval(layers.getTier(), new Recording(keys, rows), scan.isReversed());
    }

    /** Moves to the tier's next record in the current gap, and returns whether there is one. */
    private boolean readGap() {
        if (tierCursor == null) {
            Scan gapScan = cursor.getRemainingScan();
            if (gapScan.isEmpty()) {
                return false;
            }
            if (mode == Mode.STOP) {
                remainingScan = gapScan;
                hasEnded = true;
                return false;
            }
            if (mode != Mode.READ
                    && recordCount == 0
                    && recordings == null
                    && layers.getLoader().recordHeadMiss(getFirstBound())) {
                headScan = gapScan;
            }
            tierCursor = new TierCursor(
                    layers.getTier(),
                    family,
                    gapScan,
                    layers.listDeletedRanges(family, new KeyRange(gapScan.start(), gapScan.end())),
                    skipsAdmission() ? 0 : MAX_RECORDED_BYTES - recordedBytes);
            tierCursor.setExpectedRecordCount(expectedRecordCount - recordCount);
        }
        byte[] key = tierCursor.peekKey();
        while (!isTierInGap && key != null && cursor.isBeforeGap(key)) {
            tierCursor.consumeRecord();
            key = tierCursor.peekKey();
        }
        isTierInGap = true;
        knownGapCount = 0;
        if (key == null || cursor.isAfterGap(key)) {
            return false;
        }
        tierCursor.consumeRecord();
        tierKey = key;
        position = Position.TIER_RECORD;
        recordCount++;
        tierRecordCount++;
        return true;
    }

    private void closeTierCursor() {
        TierCursor closedCursor = tierCursor;
        if (closedCursor == null) {
            return;
        }
        tierCursor = null;
        closedCursor.close();
        recordings = recordings == null ? new ArrayList<>(1) : recordings;
        Recording recording = closedCursor.findRecording();
        if (recording != null) {
            recordings.add(recording);
            recordedBytes += recording.rows().getByteCount();
        }
    }

    private void reportScan() {
        TierLoader loader = layers.getLoader();
        if (recordings == null) {
            loader.recordScanHit(scan);
            return;
        }
        long recordedCount = recordings.stream()
                .mapToLong(recording -> recording.rows().getOperationCount())
                .sum();
        // A recorded row that a deletion hides is not among the scan's records, and takes no memory.
        long byteCount = Math.min(recordedCount + cachedRecordCount, recordCount + 1)
                * recordedBytes
                / Math.max(1, recordedCount);
        var miss = new ScanAdmissionPolicy.Miss(getFirstBound(), recordCount, cachedRecordCount, byteCount);
        if (loader.recordScanMiss(miss) || mode == Mode.READ_AND_CACHE) {
            loader.installScan(layers.getTier(), miss, recordings, scan.isReversed());
        }
    }

    private boolean skipsAdmission() {
        return mode == Mode.READ || mode == Mode.READ_AND_CACHE_HEAD;
    }

    private byte[] getFirstBound() {
        return scan.isReversed() ? scan.end() : scan.start();
    }

    private ByteSlice getResidentValue() {
        if (family != Family.LARGE_CELLS) {
            return cursor.getValue(slice);
        }
        if (resolvedCell == null) {
            resolvedCell = layers.resolveLargeCell(getKey(), cursor.getValue(slice));
        }
        return slice.setBytes(resolvedCell, 0, resolvedCell.length);
    }

    private boolean isAtTierRecord() {
        if (position == Position.NONE) {
            throw new IllegalStateException("the iterator is not at a record");
        }
        return position == Position.TIER_RECORD;
    }

    private StoreIterator getTierIterator() {
        return requireNonNull(tierCursor).getIterator();
    }
}

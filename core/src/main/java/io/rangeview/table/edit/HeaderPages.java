package io.rangeview.table.edit;

import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.row.PartitionHeader;
import io.rangeview.table.row.PartitionHeader.RangeTombstone;
import io.rangeview.table.row.Stamp;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The range tombstones of one partition that do not fit its header, during one write of entry format 8. See journal/bugs/write-order/prefix-deletes-reach-limit.md.
 *
 * <p>Every key of a range starts with the bytes that both its bounds share. The <em>page</em> of a tombstone has the header's key, followed by those of the
 * bytes that follow the partition prefix. Its record is a {@link PartitionHeader} too, so scrubs, purges and backups need no other rule. A row's tombstones are
 * in the pages of the prefixes of its key.
 *
 * <p>Invariant: for each length of a prefix whose page has an unexpired tombstone, the header has a <em>marker</em> that expires no earlier. That is a tombstone with
 * an empty range, whose bounds are the header's key and the length. It covers no row, and no delete covers it.
 */
public final class HeaderPages {
    /** A header takes no further tombstone that a page can hold once it has this many. */
    static final int MIN_HEADER_TOMBSTONE_COUNT = 64;

    /** A marker's expiry is a multiple of this, so that few deletes rewrite the header. */
    private static final long MARKER_PERIOD_SECONDS = TimeUnit.DAYS.toSeconds(1);

    private final RowBuffer buffer;
    private final byte[] headerKey;
    private final int partitionPrefixLength;
    private final long leaderTimeMicros;
    private final NavigableMap<Integer, Long> markerExpirySecondsByLength = new TreeMap<>();
    private final NavigableMap<byte[], Page> editedPagesByKey = new TreeMap<>(Arrays::compareUnsigned);
    private long chargedBytes;

    private record Page(byte @Nullable [] oldRecord, RangeTombstoneSet tombstones) {}

    HeaderPages(RowBuffer buffer, byte[] partitionPrefix, PartitionHeader header, long leaderTimeMicros) {
        this.buffer = buffer;
        this.headerKey = RowKeys.getPartitionHeaderKey(partitionPrefix);
        this.partitionPrefixLength = partitionPrefix.length;
        this.leaderTimeMicros = leaderTimeMicros;
        for (RangeTombstone tombstone : header.tombstones()) {
            if (isMarker(tombstone) && !tombstone.stamp().isExpired(leaderTimeMicros)) {
                markerExpirySecondsByLength.put(
                        ByteBuffer.wrap(tombstone.keys().start()).getInt(headerKey.length),
                        tombstone.stamp().expiresAtSeconds());
            }
        }
    }

    /** Returns whether an upsert in the partition of {@code header} may read pages. */
    public static boolean hasMarker(PartitionHeader header) {
        return header.tombstones().stream().anyMatch(HeaderPages::isMarker);
    }

    private static boolean isMarker(RangeTombstone tombstone) {
        return tombstone.keys().isEmpty()
                && RowKeys.isPartitionHeaderKey(tombstone.keys().start());
    }

    int getMarkerCount() {
        return markerExpirySecondsByLength.size();
    }

    /** Returns the tombstones that must take a deletion of {@code keys} with {@code stamp}: {@code header}, or those of a page, for which it updates the marker. */
    RangeTombstoneSet selectTombstones(KeyRange keys, Stamp stamp, RangeTombstoneSet header) {
        int length = Arrays.mismatch(keys.start(), keys.end()) - partitionPrefixLength;
        if (length <= 0 || header.getCount() - getMarkerCount() < MIN_HEADER_TOMBSTONE_COUNT) {
            return header;
        }
        if (markerExpirySecondsByLength.getOrDefault(length, 0L) < stamp.expiresAtSeconds()) {
            long expirySeconds = Math.ceilDiv(stamp.expiresAtSeconds(), MARKER_PERIOD_SECONDS) * MARKER_PERIOD_SECONDS;
            markerExpirySecondsByLength.put(length, expirySeconds);
            byte[] bound = new ByteWriter().writeRaw(headerKey).writeInt(length).finishArray();
            header.putTombstone(
                    new KeyRange(bound, bound), new Stamp(stamp.micros(), stamp.origin(), expirySeconds, false));
        }
        return openPage(createPageKey(keys.start(), length));
    }

    /** Returns the unexpired tombstones of the page at {@code key}, which {@link #listChanges} stores. */
    RangeTombstoneSet openPage(byte[] key) {
        return editedPagesByKey
                .computeIfAbsent(key, _ -> {
                    byte[] record = buffer.getRecord(key);
                    long byteCount = MemoryCosts.estimateRecord(key, record);
                    chargedBytes += byteCount;
                    buffer.getBudget().chargeBytes(byteCount);
                    return new Page(
                            record,
                            new RangeTombstoneSet(PartitionHeader.decode(record).tombstones().stream()
                                    .filter(tombstone -> !tombstone.stamp().isExpired(leaderTimeMicros))
                                    .toList()));
                })
                .tombstones();
    }

    /** Adds the stamps of the pages' tombstones that cover {@code rowKey} to {@code headerStamps}. */
    List<Stamp> addCoveringStamps(byte[] rowKey, List<Stamp> headerStamps) {
        List<Stamp> stamps = new ArrayList<>(headerStamps);
        for (int length : markerExpirySecondsByLength
                .headMap(rowKey.length - partitionPrefixLength, true)
                .keySet()) {
            byte[] key = createPageKey(rowKey, length);
            Page page = editedPagesByKey.get(key);
            stamps.addAll(
                    page == null
                            ? PartitionHeader.decode(buffer.getRecord(key)).listCoveringStamps(rowKey)
                            : page.tombstones().listCoveringStamps(rowKey));
        }
        return stamps;
    }

    /** Returns the pages whose records differ. */
    List<PartitionEditor.HeaderChange> listChanges() {
        List<PartitionEditor.HeaderChange> changes = new ArrayList<>();
        for (Map.Entry<byte[], Page> page : editedPagesByKey.entrySet()) {
            byte[] record = page.getValue().tombstones().buildHeader().encode();
            if (!Arrays.equals(record, page.getValue().oldRecord())) {
                changes.add(new PartitionEditor.HeaderChange(
                        page.getKey(), page.getValue().oldRecord(), record));
            }
        }
        return changes;
    }

    /** Returns what it has charged to the {@link ApplyBudget}, which is at least the size of the opened pages. */
    long getChargedBytes() {
        return chargedBytes;
    }

    private byte[] createPageKey(byte[] rowKey, int length) {
        return new ByteWriter(headerKey.length + length)
                .writeRaw(headerKey)
                .writeRaw(rowKey, partitionPrefixLength, length)
                .finishArray();
    }
}

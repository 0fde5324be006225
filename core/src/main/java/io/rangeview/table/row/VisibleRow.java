package io.rangeview.table.row;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteWriter;
import io.rangeview.request.RequestException;
import io.rangeview.schema.Values;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.MutableInteger;
import org.agrona.collections.MutableLong;
import org.jspecify.annotations.Nullable;

/**
 * A stored base or view row as a read sees it at one time: without what has expired.
 *
 * <p>If the time is uncertain, a method whose result depends on it throws a {@link RequestException}.
 */
public final class VisibleRow {
    private static final int NULL_LENGTH = -1;

    private final byte @Nullable [] record;
    private final BaseRow row;
    private final @Nullable RowExpiry storedExpiry;
    private final ValueLoader loader;
    private final long nowSeconds;
    private final long uncertaintySeconds;
    private @Nullable BaseRow stampedRow;

    public VisibleRow(byte @Nullable [] record, ValueLoader loader, long nowSeconds) {
        this(record, loader, nowSeconds, 0);
    }

    /** Decodes {@code record}, which is null for a row that does not exist. The true time is up to {@code uncertaintySeconds} later. */
    public VisibleRow(byte @Nullable [] record, ValueLoader loader, long nowSeconds, long uncertaintySeconds) {
        BaseRow storedRow = BaseRow.decodeLiveCells(record);
        this.record = record;
        this.storedExpiry = storedRow.expiry();
        this.row = storedExpiry == null || storedExpiry.isRowVisible(nowSeconds) ? storedRow : BaseRow.ABSENT;
        this.loader = loader;
        this.nowSeconds = nowSeconds;
        this.uncertaintySeconds = uncertaintySeconds;
    }

    public boolean isLive() {
        if (storedExpiry != null) {
            checkIsCertain(storedExpiry.getRowStartSeconds());
            checkIsCertain(storedExpiry.getRowExpirySeconds());
        }
        return !row.cells().isEmpty();
    }

    /** Returns the cells of a live row, expired ones included. */
    public List<Cell> getStoredCells() {
        return row.cells();
    }

    public boolean hasExpiry() {
        return storedExpiry != null;
    }

    /** Requires that the column has the same value at every time that may be the true one. */
    public void checkExpiryIsCertain(int columnId) {
        CellExpiry expiry = uncertaintySeconds == 0 ? null : findExpiry(columnId);
        if (expiry != null) {
            checkIsCertain(expiry.expiresAtSeconds());
            Arrays.stream(expiry.elementExpirySeconds()).forEach(this::checkIsCertain);
        }
    }

    public byte @Nullable [] getValue(int columnId) {
        Cell cell = findLiveCell(columnId);
        if (cell == null) {
            return null;
        }
        byte[] value = loader.loadValue(cell);
        CellExpiry expiry = findExpiry(columnId);
        return expiry == null || expiry.layout() == null
                ? value
                : expiry.layout().removeElements(value, index -> expiry.isElementExpired(index, nowSeconds));
    }

    /** Returns the remaining seconds as an int, or for a multi-cell column as a list. Null if nothing in it expires. */
    public byte @Nullable [] getTtl(int columnId) {
        CellExpiry expiry = findLiveCell(columnId) == null ? null : findExpiry(columnId);
        if (expiry == null || expiry.layout() == null) {
            return expiry == null ? null : encodeTtl(expiry.expiresAtSeconds());
        }
        ByteWriter list = createList(expiry.elementExpirySeconds().length, Integer.BYTES);
        int entryCount = 0;
        for (long elementSeconds : expiry.elementExpirySeconds()) {
            if (!RowExpiry.isDue(elementSeconds, nowSeconds)) {
                appendEntry(encodeTtl(elementSeconds), list);
                entryCount++;
            } else if (expiry.layout() == ElementLayout.FIELDS) {
                appendEntry(null, list);
                entryCount++;
            }
        }
        list.setInt(0, entryCount);
        return list.finishArray();
    }

    /** Returns a base row's timestamp as a bigint, or for a multi-cell column without {@code isMaximum} as a list. */
    public byte @Nullable [] getWriteTime(int columnId, boolean isMaximum) {
        if (findLiveCell(columnId) == null) {
            return null;
        }
        Cell cell = requireNonNull(Cell.find(getStampedRow().cells(), columnId));
        if (cell.elementStamps() == null) {
            return Values.encodeBigint(cell.stamp().micros());
        }
        return isMaximum ? encodeMaxWriteTime(cell.elementStamps()) : encodeWriteTimes(cell.elementStamps());
    }

    /** Returns the number of stored elements of a base row's multi-cell column, expired ones included, or 0 for any other column. */
    public int countElements(int columnId) {
        Cell cell = Cell.find(getStampedRow().cells(), columnId);
        return cell == null || cell.elementStamps() == null ? 0 : ElementStamps.countValues(cell.elementStamps());
    }

    /** Returns the remaining seconds of the whole row as an int, or null if it does not expire. */
    public byte @Nullable [] getRowTtl() {
        return row.expiry() == null ? null : encodeTtl(row.expiry().getRowExpirySeconds());
    }

    /** Returns the timestamp of a base row's liveness marker as a bigint, or null without a marker. */
    public byte @Nullable [] getMarkerWriteTime() {
        Stamp marker = findLiveMarker();
        return marker == null ? null : Values.encodeBigint(marker.micros());
    }

    /** Returns the remaining seconds of a base row's liveness marker as an int, or null unless it has one that expires. */
    public byte @Nullable [] getMarkerTtl() {
        Stamp marker = findLiveMarker();
        return marker == null ? null : encodeTtl(marker.expiresAtSeconds());
    }

    /** Returns the cell of the column, unless it is absent or has expired. */
    public @Nullable Cell findLiveCell(int columnId) {
        checkExpiryIsCertain(columnId);
        CellExpiry expiry = findExpiry(columnId);
        return expiry != null && RowExpiry.isDue(expiry.expiresAtSeconds(), nowSeconds)
                ? null
                : Cell.find(row.cells(), columnId);
    }

    private @Nullable Stamp findLiveMarker() {
        Stamp marker = getStampedRow().liveness();
        if (marker == null) {
            return null;
        }
        checkIsCertain(marker.expiresAtSeconds());
        return isLiveStamp(marker) ? marker : null;
    }

    private BaseRow getStampedRow() {
        if (stampedRow == null) {
            stampedRow = BaseRow.decode(record);
        }
        return stampedRow;
    }

    private @Nullable CellExpiry findExpiry(int columnId) {
        return row.expiry() == null ? null : row.expiry().findCell(columnId);
    }

    private boolean isLiveStamp(Stamp stamp) {
        return !RowExpiry.isDue(stamp.expiresAtSeconds(), nowSeconds);
    }

    private byte[] encodeMaxWriteTime(byte[] elementStamps) {
        MutableLong maxMicros = new MutableLong(Long.MIN_VALUE);
        ElementStamps.visitValueStamps(elementStamps, stamp -> {
            if (stamp != null && isLiveStamp(stamp)) {
                maxMicros.set(Math.max(maxMicros.get(), stamp.micros()));
            }
        });
        return Values.encodeBigint(maxMicros.get());
    }

    private byte[] encodeWriteTimes(byte[] elementStamps) {
        boolean keepsNulls = ElementStamps.readLayout(elementStamps) == ElementLayout.FIELDS;
        ByteWriter list = createList(ElementStamps.countValues(elementStamps), Long.BYTES);
        MutableInteger entryCount = new MutableInteger();
        ElementStamps.visitValueStamps(elementStamps, stamp -> {
            if (stamp != null && isLiveStamp(stamp)) {
                list.writeInt(Long.BYTES).writeLong(stamp.micros());
                entryCount.increment();
            } else if (keepsNulls) {
                list.writeInt(NULL_LENGTH);
                entryCount.increment();
            }
        });
        list.setInt(0, entryCount.get());
        return list.finishArray();
    }

    private byte @Nullable [] encodeTtl(long expirySeconds) {
        if (expirySeconds == 0) {
            return null;
        }
        if (uncertaintySeconds != 0) {
            throw createRefusal("the remaining TTL of a value");
        }
        return Values.encodeInt(Math.clamp(expirySeconds - nowSeconds, 1, Integer.MAX_VALUE));
    }

    private void checkIsCertain(long expirySeconds) {
        if (expirySeconds > nowSeconds && expirySeconds <= nowSeconds + uncertaintySeconds) {
            throw createRefusal("whether a value has expired");
        }
    }

    private RequestException createRefusal(String subject) {
        return new RequestException(
                RequestException.Kind.UNAVAILABLE,
                "The nodes' clocks differ by " + uncertaintySeconds + " s, and no majority tells " + subject);
    }

    /** Returns a CQL list with room for {@code maxEntryCount} values of {@code valueBytes}, whose count remains to be set. */
    private static ByteWriter createList(int maxEntryCount, int valueBytes) {
        return new ByteWriter(Integer.BYTES + maxEntryCount * (Integer.BYTES + valueBytes)).writeInt(0);
    }

    private static void appendEntry(byte @Nullable [] value, ByteWriter list) {
        if (value == null) {
            list.writeInt(NULL_LENGTH);
        } else {
            list.writeInt(value.length).writeRaw(value);
        }
    }
}

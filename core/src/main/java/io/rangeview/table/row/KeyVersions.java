package io.rangeview.table.row;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteReader;
import io.rangeview.request.KeyPlacement;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.RequestException;
import io.rangeview.schema.Column;
import io.rangeview.schema.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The keys that a base row has in a view as the values of its nullable clustering columns expire. The view stores a row under each of them in advance, so that the
 * move needs no write. Immutable. See journal/design/nullable-clustering.md.
 *
 * <p>Invariant: the key intervals of one base row's view rows are disjoint, and together cover all times. So a read that tests one time finds the row once.
 */
public final class KeyVersions {
    private final int[] nullableColumnIds;

    KeyVersions(Table view) {
        this.nullableColumnIds = view.clusteringKey().stream()
                .filter(Column::isNullableKey)
                .mapToInt(Column::id)
                .toArray();
    }

    /** Returns whether a nullable clustering value of {@code row} expires before the whole row does. */
    boolean mayMoveByExpiry(BaseRow row) {
        RowExpiry expiry = row.expiry();
        for (int index = 0; expiry != null && index < nullableColumnIds.length; index++) {
            long seconds = getCellExpirySeconds(expiry, nullableColumnIds[index]);
            if (seconds != 0 && !RowExpiry.isDue(expiry.getRowExpirySeconds(), seconds)) {
                return true;
            }
        }
        return false;
    }

    int getMaxVersionCount() {
        return nullableColumnIds.length + 1;
    }

    /**
     * Returns {@code row} once for each key that it has while it satisfies {@code filter}, without the values that have expired by then.
     * Requires {@link #mayMoveByExpiry}.
     */
    List<BaseRow> listVersions(BaseRow row, ViewFilter filter, ValueLoader loader) {
        RowExpiry expiry = requireNonNull(row.expiry());
        RowExpiry viewExpiry = filter.deriveExpiry(row, _ -> false, loader);
        long rowStartSeconds = viewExpiry == null ? 0 : viewExpiry.getRowStartSeconds();
        long rowEndSeconds = viewExpiry == null ? 0 : viewExpiry.getRowExpirySeconds();
        long[] moveSeconds = Arrays.stream(nullableColumnIds)
                .mapToLong(columnId -> getCellExpirySeconds(expiry, columnId))
                .filter(seconds -> seconds > rowStartSeconds && !RowExpiry.isDue(rowEndSeconds, seconds))
                .distinct()
                .sorted()
                .toArray();
        List<BaseRow> versions = new ArrayList<>(moveSeconds.length + 1);
        for (int index = 0; index <= moveSeconds.length; index++) {
            long startSeconds = index == 0 ? 0 : moveSeconds[index - 1];
            long endSeconds = index == moveSeconds.length ? 0 : moveSeconds[index];
            List<Cell> cells = removeExpiredKeyCells(row.cells(), expiry, Math.max(rowStartSeconds, startSeconds));
            versions.add(new BaseRow(
                    false, null, null, RowImage.copyOf(cells), expiry.withKeyInterval(startSeconds, endSeconds)));
        }
        return versions;
    }

    /** Returns whether the base row of the view {@code record} has other view rows too. */
    public static boolean hasOtherVersions(ByteReader record) {
        RowExpiry expiry = readExpiry(record);
        return expiry != null && expiry.hasKeyInterval();
    }

    /** Returns whether two results of {@link ViewFunction#deriveRows} have the same key at each time. */
    public static boolean haveEqualKeys(List<ViewRow> first, List<ViewRow> second) {
        return first.size() == second.size()
                && IntStream.range(0, first.size())
                        .allMatch(index -> Arrays.equals(
                                        first.get(index).key(),
                                        second.get(index).key())
                                && getKeyEndSeconds(first.get(index)) == getKeyEndSeconds(second.get(index)));
    }

    /** Returns whether the base row of the view {@code record} has that record's key at {@code seconds}, visible or not. */
    public static boolean hasKeyAt(byte[] record, long seconds) {
        RowExpiry expiry = readExpiry(new ByteReader(record));
        return expiry == null || expiry.hasKeyAt(seconds);
    }

    /**
     * Returns the time at which {@code request} tests the view {@code record} for expiry.
     *
     * @throws RequestException if its {@link KeyPlacement} would hold the row back for too long
     */
    public static long computeReadSeconds(byte @Nullable [] record, ReadRequest request) {
        KeyPlacement placement = request.placement();
        RowExpiry expiry = placement == null || record == null ? null : readExpiry(new ByteReader(record));
        if (placement == null || expiry == null) {
            return request.nowSeconds();
        }
        long nowSeconds = Math.max(request.nowSeconds(), placement.seconds());
        boolean hasKey = expiry.hasKeyAt(placement.seconds());
        long moveSeconds = hasKey ? expiry.getKeyEndSeconds() : expiry.getKeyStartSeconds();
        if (moveSeconds <= placement.seconds()
                || moveSeconds > nowSeconds
                || RowExpiry.isDue(expiry.getRowExpirySeconds(), nowSeconds)) {
            return nowSeconds;
        }
        if (nowSeconds - moveSeconds >= placement.maxLagSeconds()) {
            throw RequestException.createExpiredPage();
        }
        return moveSeconds - 1;
    }

    private List<Cell> removeExpiredKeyCells(List<Cell> cells, RowExpiry expiry, long seconds) {
        return cells.stream()
                .filter(cell -> !RowExpiry.isDue(getCellExpirySeconds(expiry, cell.columnId()), seconds)
                        || Arrays.stream(nullableColumnIds).noneMatch(columnId -> columnId == cell.columnId()))
                .toList();
    }

    private static long getKeyEndSeconds(ViewRow row) {
        RowExpiry expiry = readExpiry(new ByteReader(row.record()));
        return expiry == null ? 0 : expiry.getKeyEndSeconds();
    }

    private static long getCellExpirySeconds(RowExpiry expiry, int columnId) {
        CellExpiry cell = expiry.findCell(columnId);
        return cell == null ? 0 : cell.expiresAtSeconds();
    }

    private static @Nullable RowExpiry readExpiry(ByteReader record) {
        return CellSection.readExpiry(record.readVarInt(), record);
    }
}

package io.rangeview.table.row;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * When a base or view row and its cells expire, so that a read hides them before a log entry removes them. Times are
 * Unix seconds, or 0 for never. A row in which nothing expires has no {@code RowExpiry}. Immutable.
 *
 * <pre>
 * expiry of the row (varint), count (varint) of the expiring cells, and for each:
 *     column id, expiry, element count (varints); unless that is 0, layout (1 byte) and each element's expiry (varint)
 * only for a view row that is hidden until a value expires: the start of the row (varint)
 * only for one of {@link KeyVersions}: that start or 0, then the start and the end of its key (varints)
 * </pre>
 */
public final class RowExpiry implements Encodable {
    /** When a view row starts to satisfy {@code IS NULL}, or 0 if it is visible from its creation. */
    private final long rowStartSeconds;

    private final long rowExpirySeconds;
    private final long firstExpirySeconds;
    private final List<CellExpiry> cells;

    /** When the base row moves to this view row's key, and from it, because nullable clustering values expire. Each is 0 if it does not. */
    private final long keyStartSeconds;

    private final long keyEndSeconds;

    private RowExpiry(
            long rowStartSeconds,
            long rowExpirySeconds,
            List<CellExpiry> cells,
            long keyStartSeconds,
            long keyEndSeconds) {
        this.keyStartSeconds = keyStartSeconds;
        this.keyEndSeconds = keyEndSeconds;
        this.rowStartSeconds = rowStartSeconds;
        this.rowExpirySeconds = rowExpirySeconds;
        this.cells = cells;
        long firstSeconds = rowExpirySeconds;
        for (int index = 0; index < cells.size(); index++) {
            firstSeconds = getEarlier(firstSeconds, cells.get(index).getFirstExpirySeconds());
        }
        this.firstExpirySeconds = firstSeconds;
    }

    /** Returns the expiry of a base row, which lives as long as its liveness marker or any of its values. */
    static @Nullable RowExpiry ofBaseRow(@Nullable Stamp liveness, RowImage rowCells) {
        boolean isPermanent = liveness != null && liveness.expiresAtSeconds() == 0;
        long lastSeconds = liveness == null ? 0 : liveness.expiresAtSeconds();
        List<CellExpiry> cells = List.of();
        if (lastSeconds == 0 && !rowCells.hasExpiringValue()) {
            return null;
        }
        for (int index = 0; index < rowCells.size(); index++) {
            Cell.Kind kind = rowCells.getKind(index);
            if (kind != Cell.Kind.INLINE && kind != Cell.Kind.LARGE) {
                continue;
            }
            if (rowCells.getStamp(index).expiresAtSeconds() == 0) {
                isPermanent = true;
                continue;
            }
            cells = cells.isEmpty() ? new ArrayList<>() : cells;
            cells.add(CellExpiry.ofCell(rowCells.get(index)));
            isPermanent |= cells.getLast().expiresAtSeconds() == 0;
            lastSeconds = Math.max(lastSeconds, cells.getLast().expiresAtSeconds());
        }
        return create(0, isPermanent ? 0 : lastSeconds, cells, 0, 0);
    }

    /**
     * Returns the expiry of a view row. It starts when all of {@code nullColumnIds} have expired, and ends with its base
     * row, with any of {@code requiredColumnIds}, or at {@code filterExpirySeconds}.
     */
    @Nullable
    RowExpiry deriveViewExpiry(
            IntPredicate isSelected, BitSet requiredColumnIds, BitSet nullColumnIds, long filterExpirySeconds) {
        long startSeconds = 0;
        long viewRowSeconds = getEarlier(rowExpirySeconds, filterExpirySeconds);
        List<CellExpiry> selectedCells = new ArrayList<>(cells.size());
        for (CellExpiry cell : cells) {
            if (nullColumnIds.get(cell.columnId())) {
                startSeconds = Math.max(startSeconds, cell.expiresAtSeconds());
            }
            if (requiredColumnIds.get(cell.columnId())) {
                viewRowSeconds = getEarlier(viewRowSeconds, cell.expiresAtSeconds());
            }
            if (isSelected.test(cell.columnId())) {
                selectedCells.add(cell);
            }
        }
        return create(startSeconds, viewRowSeconds, selectedCells, keyStartSeconds, keyEndSeconds);
    }

    RowExpiry withKeyInterval(long startSeconds, long endSeconds) {
        return new RowExpiry(rowStartSeconds, rowExpirySeconds, cells, startSeconds, endSeconds);
    }

    long getKeyStartSeconds() {
        return keyStartSeconds;
    }

    long getKeyEndSeconds() {
        return keyEndSeconds;
    }

    boolean hasKeyInterval() {
        return keyStartSeconds != 0 || keyEndSeconds != 0;
    }

    long getRowStartSeconds() {
        return rowStartSeconds;
    }

    long getRowExpirySeconds() {
        return rowExpirySeconds;
    }

    /** Returns when the first value, or the row, expires. */
    public long getFirstExpirySeconds() {
        return firstExpirySeconds;
    }

    /** Returns the time before which nothing is hidden, so that a read need not decode this object. */
    long getFirstHiddenSeconds() {
        return rowStartSeconds == 0 && keyStartSeconds == 0 ? getFirstExpirySeconds() : 0;
    }

    boolean isRowVisible(long nowSeconds) {
        return (rowStartSeconds == 0 || rowStartSeconds <= nowSeconds)
                && !isDue(rowExpirySeconds, nowSeconds)
                && hasKeyAt(nowSeconds);
    }

    boolean hasKeyAt(long seconds) {
        return (keyStartSeconds == 0 || keyStartSeconds <= seconds) && !isDue(keyEndSeconds, seconds);
    }

    /**
     * Requires that the row and its selected cells are the same at {@code nowSeconds} as at {@code provenSeconds}.
     *
     * @throws UnprovenExpiryException if they differ
     */
    public void checkIsProven(long provenSeconds, long nowSeconds, IntPredicate isSelected) {
        LongConsumer checker = seconds -> {
            if (seconds > provenSeconds && isDue(seconds, nowSeconds)) {
                throw new UnprovenExpiryException(seconds);
            }
        };
        checker.accept(rowExpirySeconds);
        checker.accept(rowStartSeconds);
        checker.accept(keyStartSeconds);
        checker.accept(keyEndSeconds);
        if (!isRowVisible(nowSeconds)) {
            return;
        }
        for (CellExpiry cell : cells) {
            if (isSelected.test(cell.columnId())) {
                checker.accept(cell.expiresAtSeconds());
                Arrays.stream(cell.elementExpirySeconds()).forEach(checker);
            }
        }
    }

    /** Returns the first second after {@code afterSeconds} at which a read sees the row with {@code record} differently, or 0. It advances {@code record}. */
    public static long findNextChangeSeconds(ByteReader record, long afterSeconds) {
        RowExpiry expiry = CellSection.readExpiry(record.readVarInt(), record);
        if (expiry == null) {
            return 0;
        }
        LongStream rowSeconds = LongStream.of(
                expiry.rowStartSeconds, expiry.rowExpirySeconds, expiry.keyStartSeconds, expiry.keyEndSeconds);
        LongStream cellSeconds = expiry.cells.stream()
                .flatMapToLong(cell -> LongStream.concat(
                        LongStream.of(cell.expiresAtSeconds()), Arrays.stream(cell.elementExpirySeconds())));
        return LongStream.concat(rowSeconds, cellSeconds)
                .filter(seconds -> seconds > afterSeconds)
                .min()
                .orElse(0);
    }

    boolean isRowEverVisible() {
        return isRowVisible(Math.max(rowStartSeconds, keyStartSeconds));
    }

    @Nullable
    CellExpiry findCell(int columnId) {
        for (CellExpiry cell : cells) {
            if (cell.columnId() == columnId) {
                return cell;
            }
        }
        return null;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(rowExpirySeconds).writeVarLong(cells.size());
        for (int index = 0; index < cells.size(); index++) {
            cells.get(index).writeTo(writer);
        }
        if (rowStartSeconds != 0 || hasKeyInterval()) {
            writer.writeVarLong(rowStartSeconds);
        }
        if (hasKeyInterval()) {
            writer.writeVarLong(keyStartSeconds).writeVarLong(keyEndSeconds);
        }
    }

    static RowExpiry decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        long rowExpirySeconds = reader.readVarLong();
        int cellCount = reader.readCount();
        List<CellExpiry> cells = new ArrayList<>(cellCount);
        for (int index = 0; index < cellCount; index++) {
            cells.add(CellExpiry.readFrom(reader));
        }
        long rowStartSeconds = reader.hasRemaining() ? reader.readVarLong() : 0;
        return reader.hasRemaining()
                ? new RowExpiry(rowStartSeconds, rowExpirySeconds, cells, reader.readVarLong(), reader.readVarLong())
                : new RowExpiry(rowStartSeconds, rowExpirySeconds, cells, 0, 0);
    }

    static boolean isDue(long expirySeconds, long nowSeconds) {
        return expirySeconds != 0 && expirySeconds <= nowSeconds;
    }

    static long getEarlier(long firstSeconds, long secondSeconds) {
        return firstSeconds == 0 || secondSeconds == 0
                ? Math.max(firstSeconds, secondSeconds)
                : Math.min(firstSeconds, secondSeconds);
    }

    static long getLater(long firstSeconds, long secondSeconds) {
        return firstSeconds == 0 || secondSeconds == 0 ? 0 : Math.max(firstSeconds, secondSeconds);
    }

    private static @Nullable RowExpiry create(
            long rowStartSeconds,
            long rowExpirySeconds,
            List<CellExpiry> cells,
            long keyStartSeconds,
            long keyEndSeconds) {
        return rowStartSeconds == 0 && rowExpirySeconds == 0 && cells.isEmpty()
                ? null
                : new RowExpiry(rowStartSeconds, rowExpirySeconds, cells, keyStartSeconds, keyEndSeconds);
    }
}

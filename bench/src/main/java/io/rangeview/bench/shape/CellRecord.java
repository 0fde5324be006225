package io.rangeview.bench.shape;

import io.rangeview.bench.history.ZipfDistribution;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The client's record of a table: for each cell, the value of the write with the highest timestamp. Every write is
 * repeated until it is acknowledged, so the record is exact whenever none is in flight. Values are read only then.
 *
 * <p>A cell is one {@code int}: a view's key, or the offset of a text value in a pool of random characters.
 */
final class CellRecord {
    private static final int TEXT_POOL_BYTES = 1 << 24;
    private static final String ALPHABET = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";
    private static final double VIEW_KEY_ZIPF_EXPONENT = 0.99;

    private final TableLayout layout;
    private final int viewKeyCount;
    private final ZipfDistribution viewKeys;
    private final byte[] textPool = new byte[TEXT_POOL_BYTES];
    private final List<List<ByteBuffer>> keys;
    private final Map<List<ByteBuffer>, Integer> rowIndexesByKey = new HashMap<>();
    private final int[] cells;
    private final long[] updateTimestampsMicros;
    private long lastTimestampMicros;

    /** One update of a row's columns from {@code firstColumn} on. */
    record Write(int rowIndex, int firstColumn, List<ByteBuffer> values, long timestampMicros) {}

    /** Initially row r has the key {@code r % viewKeyCount} in every view. */
    CellRecord(TableLayout layout, int viewKeyCount) {
        this.layout = layout;
        this.viewKeyCount = viewKeyCount;
        viewKeys = new ZipfDistribution(viewKeyCount, VIEW_KEY_ZIPF_EXPONENT);
        keys = IntStream.range(0, layout.rowCount())
                .mapToObj(layout.key()::createKey)
                .toList();
        RandomGenerator random = ThreadLocalRandom.current();
        for (int offset = 0; offset < textPool.length; offset++) {
            textPool[offset] = (byte) ALPHABET.charAt(random.nextInt(ALPHABET.length()));
        }
        cells = new int[layout.rowCount() * layout.getColumnCount()];
        updateTimestampsMicros = new long[cells.length];
        for (int rowIndex = 0; rowIndex < layout.rowCount(); rowIndex++) {
            rowIndexesByKey.put(keys.get(rowIndex), rowIndex);
            for (int column = 0; column < layout.getColumnCount(); column++) {
                cells[getCellIndex(rowIndex, column)] =
                        column < layout.viewCount() ? rowIndex % viewKeyCount : drawCell(column);
            }
        }
    }

    TableLayout getLayout() {
        return layout;
    }

    int drawViewKey() {
        return viewKeys.drawRank(ThreadLocalRandom.current().nextLong());
    }

    /** Returns the write of the initial values of the columns from {@code firstColumn} to before {@code endColumn}. */
    Write createLoadWrite(int rowIndex, int firstColumn, int endColumn) {
        List<ByteBuffer> values = IntStream.range(firstColumn, endColumn)
                .mapToObj(column -> getValue(rowIndex, column))
                .toList();
        return new Write(rowIndex, firstColumn, values, createTimestampMicros());
    }

    /** Records a new random value for a cell, and returns its write. */
    Write updateCell(int rowIndex, int column) {
        int cell = drawCell(column);
        long timestampMicros;
        synchronized (this) {
            cells[getCellIndex(rowIndex, column)] = cell;
            timestampMicros = createTimestampMicros();
            updateTimestampsMicros[getCellIndex(rowIndex, column)] = timestampMicros;
        }
        return new Write(rowIndex, column, List.of(encodeCell(column, cell)), timestampMicros);
    }

    /** Returns whether every cell of {@code write} has a later update. */
    synchronized boolean isSuperseded(Write write) {
        int firstIndex = getCellIndex(write.rowIndex(), write.firstColumn());
        return Arrays.stream(
                        updateTimestampsMicros,
                        firstIndex,
                        firstIndex + write.values().size())
                .allMatch(updateMicros -> updateMicros > write.timestampMicros());
    }

    List<ByteBuffer> getKey(int rowIndex) {
        return keys.get(rowIndex);
    }

    @Nullable
    Integer findRowIndex(List<ByteBuffer> key) {
        return rowIndexesByKey.get(key);
    }

    ByteBuffer getValue(int rowIndex, int column) {
        return encodeCell(column, cells[getCellIndex(rowIndex, column)]);
    }

    /** Returns the number of rows that the load gives the key {@code viewKey}. */
    int getLoadedRowCount(int viewKey) {
        return Math.ceilDiv(layout.rowCount() - viewKey, viewKeyCount);
    }

    private synchronized long createTimestampMicros() {
        lastTimestampMicros =
                Math.max(lastTimestampMicros + 1, ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
        return lastTimestampMicros;
    }

    private int drawCell(int column) {
        return column < layout.viewCount()
                ? drawViewKey()
                : ThreadLocalRandom.current().nextInt(textPool.length - layout.valueByteCount());
    }

    private ByteBuffer encodeCell(int column, int cell) {
        return column < layout.viewCount()
                ? ByteBuffer.allocate(Integer.BYTES).putInt(0, cell)
                : ByteBuffer.wrap(textPool, cell, layout.valueByteCount()).slice();
    }

    private int getCellIndex(int rowIndex, int column) {
        return rowIndex * layout.getColumnCount() + column;
    }
}

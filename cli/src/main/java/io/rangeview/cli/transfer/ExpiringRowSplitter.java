package io.rangeview.cli.transfer;

import io.rangeview.cli.transfer.TableLayout.ColumnKind;
import io.rangeview.cli.transfer.TableLayout.TableColumn;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Divides a row that has {@link TimeColumns} into one {@code INSERT} for each TTL. */
final class ExpiringRowSplitter {
    /** For a value whose expiry the file omits. */
    static final int DEFAULT_TTL = -1;

    private static final int NO_TTL = 0;
    private static final Comparator<Integer> SHORTEST_FIRST =
            Comparator.comparingInt(ttl -> ttl == NO_TTL ? Integer.MAX_VALUE : ttl);

    private final List<TableColumn> columns;
    private final int[] expiryIndexes;
    private final int rowExpiryIndex;

    /** {@code columnIndexes} are the columns to write besides the key. */
    record Part(boolean isStatic, int ttl, BitSet columnIndexes) {
        /** Returns what is left to write {@code elapsedSeconds} after {@code row} was split, or null. */
        @Nullable
        Part advanceTime(InputRow row, long elapsedSeconds) {
            if (ttl == DEFAULT_TTL || ttl == NO_TTL || elapsedSeconds <= 0) {
                return this;
            }
            if (elapsedSeconds < ttl) {
                return new Part(isStatic, (int) (ttl - elapsedSeconds), columnIndexes);
            }
            var nullColumns = new BitSet();
            columnIndexes.stream().filter(index -> !row.hasValue(index)).forEach(nullColumns::set);
            return isStatic && !nullColumns.isEmpty() ? new Part(true, DEFAULT_TTL, nullColumns) : null;
        }
    }

    ExpiringRowSplitter(List<TableColumn> columns) {
        this.columns = columns;
        this.rowExpiryIndex = columns.indexOf(TimeColumns.ROW_EXPIRY);
        this.expiryIndexes = columns.stream()
                .mapToInt(column -> columns.indexOf(TimeColumns.createExpiryColumn(column)))
                .toArray();
    }

    /** Every {@code INSERT} also sets the row's own TTL, so the longest comes last. Expired values are omitted. */
    List<Part> splitRow(InputRow row, boolean hasOnlyPartitionValues, long nowSeconds) {
        List<Part> parts = new ArrayList<>(splitColumns(row, ColumnKind.STATIC, nowSeconds));
        if (!hasOnlyPartitionValues) {
            parts.addAll(splitColumns(row, ColumnKind.REGULAR, nowSeconds));
        }
        return parts;
    }

    private List<Part> splitColumns(InputRow row, ColumnKind kind, long nowSeconds) {
        var columnsByTtl = new TreeMap<Integer, BitSet>(SHORTEST_FIRST);
        var nullColumns = new BitSet();
        boolean hasExpiredValue = false;
        for (int index = 0; index < columns.size(); index++) {
            if (columns.get(index).kind() != kind || !row.isSet(index)) {
                continue;
            }
            Integer ttl = findTtl(row, expiryIndexes[index], nowSeconds);
            if (!row.hasValue(index)) {
                nullColumns.set(index);
            } else if (ttl == null) {
                hasExpiredValue = true;
            } else {
                columnsByTtl.computeIfAbsent(ttl, _ -> new BitSet()).set(index);
            }
        }
        boolean isStatic = kind == ColumnKind.STATIC;
        boolean hasRowExpiry = !isStatic && row.isSet(rowExpiryIndex);
        Integer rowTtl = hasRowExpiry ? findTtl(row, rowExpiryIndex, nowSeconds) : null;
        if (rowTtl != null) {
            columnsByTtl.putIfAbsent(rowTtl, new BitSet());
        }
        if (!columnsByTtl.isEmpty()) {
            columnsByTtl.lastEntry().getValue().or(nullColumns);
        } else if (isStatic ? !nullColumns.isEmpty() : !hasExpiredValue && !hasRowExpiry) {
            // Cassandra cannot select the TTL of a row that has only a key.
            columnsByTtl.put(DEFAULT_TTL, nullColumns);
        }
        return columnsByTtl.entrySet().stream()
                .map(entry -> new Part(isStatic, entry.getKey(), entry.getValue()))
                .toList();
    }

    /** Returns null if the value has expired. */
    private static @Nullable Integer findTtl(InputRow row, int expiryIndex, long nowSeconds) {
        if (!row.isSet(expiryIndex)) {
            return DEFAULT_TTL;
        }
        ByteBuffer expiry = row.getValue(expiryIndex);
        if (expiry == null) {
            return NO_TTL;
        }
        long expirySeconds = expiry.getLong(0);
        if (expirySeconds <= nowSeconds) {
            return null;
        }
        return (int) Math.min(expirySeconds - nowSeconds, TimeColumns.MAX_TTL);
    }
}

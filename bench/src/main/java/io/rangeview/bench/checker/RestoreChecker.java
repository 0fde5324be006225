package io.rangeview.bench.checker;

import io.rangeview.bench.history.ObservedRow;
import io.rangeview.bench.history.RowHistory;
import io.rangeview.bench.history.ShipmentColumn;
import io.rangeview.bench.history.ShipmentIds;
import io.rangeview.bench.history.ShipmentModel;
import io.rangeview.bench.history.ShipmentView;
import io.rangeview.bench.history.WriteRecord;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Checks the tables that were restored from a backup taken under traffic. They must hold every write that was acknowledged
 * before the backup started, and only writes that were sent before it ended. Each view must equal the base table.
 */
public final class RestoreChecker {
    private final WriteRecord record;
    private final ViolationCollector violations = new ViolationCollector(null);
    private final int[] completedVersions;
    private int[] sentVersions = new int[0];
    private Map<Long, RowSummary> baseRowsById = Map.of();

    /** Passes every row of one table to a consumer, from any number of threads. */
    @FunctionalInterface
    public interface TableScan {
        void scanRows(Consumer<ObservedRow> rowConsumer);
    }

    /** The checksum of a row's small columns, and the views for which it has a key. */
    private record RowSummary(long checksum, List<ShipmentView> views) {}

    /** Create it just before the backup starts. */
    public RestoreChecker(WriteRecord record) {
        this.record = record;
        this.completedVersions =
                readVersions(history -> history.settledVersion().getAsInt());
    }

    public void recordBackupEnd() {
        sentVersions = readVersions(RowHistory::lastVersion);
    }

    /** Returns the number of rows. */
    public int checkBaseTable(TableScan scan) {
        baseRowsById = checkRows(null, scan);
        return baseRowsById.size();
    }

    /** Returns the number of rows. Call it after {@link #checkBaseTable}. */
    public int checkView(ShipmentView view, TableScan scan) {
        RowChecker checker = createRowChecker(view);
        Map<Long, RowSummary> rowsById = checkRows(view, scan);
        rowsById.forEach((id, row) -> {
            if (!row.equals(baseRowsById.get(id))) {
                checker.reportViolation(ViolationKind.VIEW_DIFFERS_FROM_BASE, id, "its base row differs or is absent");
            }
        });
        baseRowsById.forEach((id, baseRow) -> {
            if (baseRow.views().contains(view) && !rowsById.containsKey(id)) {
                checker.reportViolation(ViolationKind.VIEW_DIFFERS_FROM_BASE, id, "only the base table has it");
            }
        });
        return rowsById.size();
    }

    public Violations getViolations() {
        return violations.getViolations();
    }

    private Map<Long, RowSummary> checkRows(@Nullable ShipmentView view, TableScan scan) {
        RowChecker checker = createRowChecker(view);
        Map<Long, RowSummary> rowsById = new ConcurrentHashMap<>();
        scan.scanRows(row -> {
            checker.checkPresentRow(getHistory(ShipmentIds.getRow(row.shipmentId())), row);
            if (rowsById.put(row.shipmentId(), summarizeRow(row)) != null) {
                checker.reportViolation(ViolationKind.DUPLICATE_ROW, row.shipmentId(), "it was returned twice");
            }
        });
        for (int row = 0; view == null && row < completedVersions.length; row++) {
            if (!rowsById.containsKey((long) ShipmentIds.getShipmentId(row))) {
                checker.checkAbsentRow(getHistory(row), ShipmentModel.NO_KEY);
            }
        }
        return rowsById;
    }

    private RowChecker createRowChecker(@Nullable ShipmentView view) {
        return new RowChecker(violations, view, "restored copy");
    }

    private RowHistory getHistory(int row) {
        return new RowHistory(
                record.getModel(),
                row,
                getVersion(sentVersions, row),
                () -> getVersion(completedVersions, row),
                record.getCurrentHistory(row).failedWrites());
    }

    private int[] readVersions(ToIntFunction<RowHistory> versionGetter) {
        return IntStream.range(0, record.getRowLimit())
                .mapToObj(record::getCurrentHistory)
                .mapToInt(versionGetter)
                .toArray();
    }

    private static int getVersion(int[] versions, int row) {
        return row >= 0 && row < versions.length ? versions[row] : -1;
    }

    private static RowSummary summarizeRow(ObservedRow row) {
        CRC32C checksum = new CRC32C();
        for (ShipmentColumn column : ShipmentColumn.SMALL) {
            ByteBuffer value = row.getValue(column);
            checksum.update(value == null ? -1 : value.remaining());
            if (value != null) {
                checksum.update(value.duplicate());
            }
        }
        List<ShipmentView> views = Arrays.stream(ShipmentView.values())
                .filter(view -> row.getKey(view) != ShipmentModel.NO_KEY)
                .toList();
        return new RowSummary(checksum.getValue(), views);
    }
}

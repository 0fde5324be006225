package io.rangeview.bench.history;

import io.rangeview.bench.checker.ViolationCollector;
import io.rangeview.bench.checker.ViolationKind;
import io.rangeview.bench.workload.CheckedReader;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/** A record with a manual clock, and the rows that a server would return after given versions. */
public final class RecordFixture {
    public static final WorkloadOptions OPTIONS = new WorkloadOptions("test", Profile.FULL, 120_000, 7, false);

    public final ShipmentModel model = new ShipmentModel(OPTIONS);
    public final WriteRecord record = new WriteRecord(model);
    public final ViolationCollector violations = new ViolationCollector(null);

    private long nowNanos = -1_000; // System.nanoTime may be negative.
    private int nextRow;

    public void advanceTime(Duration duration) {
        nowNanos += duration.toNanos();
    }

    /** Returns the cutoff of a view read that starts now. */
    public long getViewCutoffNanos() {
        return nowNanos - CheckedReader.MAX_VIEW_STALENESS.toNanos();
    }

    /** Inserts a row whose next versions are {@code operations}, with a different, non-null key after each move. */
    public int insertRowFollowedBy(Operation... operations) {
        while (!isFollowedBy(nextRow, operations)) {
            nextRow++;
        }
        writeRow(nextRow, WriteOutcome.ACKNOWLEDGED);
        return nextRow++;
    }

    public int insertRowWithDriver(int driver) {
        while (model.getKey(ShipmentView.BY_DRIVER, nextRow, 0) != driver) {
            nextRow++;
        }
        return insertRowFollowedBy();
    }

    public void writeRow(int row, WriteOutcome outcome) {
        record.beginWrite(row);
        record.completeWrite(row, outcome, nowNanos);
        record.releaseRow(row);
    }

    public int getDriver(int row, int version) {
        return model.getKey(ShipmentView.BY_DRIVER, row, version);
    }

    /** Returns the row after exactly {@code appliedVersions}, which must be in ascending order. */
    public ObservedRow createRow(int row, int... appliedVersions) {
        ByteBuffer[] values = new ByteBuffer[ShipmentColumn.ALL.size()];
        for (int version : appliedVersions) {
            for (ShipmentColumn column : model.getOperation(row, version).getColumns()) {
                values[column.ordinal()] = model.createValue(column, row, version);
            }
        }
        return new ObservedRow(ShipmentIds.getShipmentId(row), values);
    }

    public Set<ViolationKind> getViolationKinds() {
        return violations.getViolations().countsByKind().keySet();
    }

    private boolean isFollowedBy(int row, Operation[] operations) {
        Set<Integer> drivers = new HashSet<>(Set.of(ShipmentModel.NO_KEY, getDriver(row, 0)));
        for (int version = 1; version <= operations.length; version++) {
            Operation operation = model.getOperation(row, version);
            if (operation != operations[version - 1]
                    || (operation == Operation.DRIVER_MOVE && !drivers.add(getDriver(row, version)))) {
                return false;
            }
        }
        return true;
    }
}

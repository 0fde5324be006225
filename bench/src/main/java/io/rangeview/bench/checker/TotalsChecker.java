package io.rangeview.bench.checker;

import io.rangeview.bench.history.RowHistory;
import io.rangeview.bench.history.ShipmentColumn;
import io.rangeview.bench.history.ShipmentModel;
import io.rangeview.bench.history.ShipmentView;
import io.rangeview.bench.history.WriteRecord;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Checks one page with the totals of all depots. A row counts toward the lower bound of the depot that it must be in, and toward the upper bound of each
 * that it may be in. A move does not widen the bounds of the whole page, so those show a row that counts twice or never. Without unfinished writes, all bounds are exact.
 */
public final class TotalsChecker {
    private final WriteRecord record;
    private final ShipmentModel model;
    private final Bounds[] boundsByDepot;
    private final Bounds pageBounds = new Bounds();

    /** One row of the view. */
    public record DepotTotals(int depot, long shipmentCount, long grams) {}

    private static final class Bounds {
        long minCount;
        long maxCount;
        long minGrams;
        long maxGrams;

        void addRow(long grams, boolean isCertain) {
            maxCount++;
            maxGrams += grams;
            minCount += isCertain ? 1 : 0;
            minGrams += isCertain ? grams : 0;
        }

        void checkTotals(String subject, long count, long grams, List<String> violations) {
            if (count < minCount || count > maxCount || grams < minGrams || grams > maxGrams) {
                violations.add("%s has %d shipments of %d g, expected %d to %d of %d to %d g"
                        .formatted(subject, count, grams, minCount, maxCount, minGrams, maxGrams));
            }
        }
    }

    /** Visits every row of {@code record}, after a read that must reflect the writes acknowledged by {@code cutoffNanos}. */
    public TotalsChecker(WriteRecord record, long cutoffNanos) {
        this.record = record;
        this.model = record.getModel();
        this.boundsByDepot = new Bounds[model.getKeyCount(ShipmentView.BY_DEPOT)];
        for (int depot = 0; depot < boundsByDepot.length; depot++) {
            boundsByDepot[depot] = new Bounds();
        }
        int rowLimit = record.getRowLimit();
        for (int row = 0; row < rowLimit; row++) {
            addRow(row, cutoffNanos);
        }
    }

    /** Describes each total of {@code page} that is outside its bounds. */
    public List<String> findViolations(List<DepotTotals> page) {
        List<String> violations = new ArrayList<>();
        Set<Integer> depots = new HashSet<>();
        for (DepotTotals totals : page) {
            int depot = totals.depot();
            if (depot < 0 || depot >= boundsByDepot.length || !depots.add(depot) || totals.shipmentCount() == 0) {
                violations.add("depot " + depot + " is unknown, repeated or empty");
            } else {
                boundsByDepot[depot].checkTotals("depot " + depot, totals.shipmentCount(), totals.grams(), violations);
            }
        }
        for (int depot = 0; depot < boundsByDepot.length; depot++) {
            if (!depots.contains(depot)) {
                boundsByDepot[depot].checkTotals("depot " + depot, 0, 0, violations);
            }
        }
        pageBounds.checkTotals(
                "the page",
                page.stream().mapToLong(DepotTotals::shipmentCount).sum(),
                page.stream().mapToLong(DepotTotals::grams).sum(),
                violations);
        return violations;
    }

    private void addRow(int row, long cutoffNanos) {
        RowHistory history = record.getHistory(row, cutoffNanos);
        if (history.lastVersion() < 0
                || history.isRefused(0)
                || (history.isDeleteSent() && history.isRequired(history.lastVersion()))) {
            return;
        }
        // Only the insert sets the weight.
        ByteBuffer weight = Objects.requireNonNull(model.createValue(ShipmentColumn.WEIGHT_GRAMS, row, 0));
        long grams = weight.getInt(0);
        boolean mustExist = history.mustExist();
        Set<Integer> depots = listPossibleDepots(history);
        pageBounds.addRow(grams, mustExist);
        depots.forEach(depot -> boundsByDepot[depot].addRow(grams, mustExist && depots.size() == 1));
    }

    private Set<Integer> listPossibleDepots(RowHistory history) {
        Set<Integer> depots = HashSet.newHashSet(1);
        for (int version = history.lastVersion(); version >= 0; version--) {
            if (history.getOperation(version).setsColumn(ShipmentColumn.DEPOT_ID) && !history.isRefused(version)) {
                depots.add(model.getKey(ShipmentView.BY_DEPOT, history.row(), version));
                if (history.isRequired(version)) {
                    break;
                }
            }
        }
        return depots;
    }
}

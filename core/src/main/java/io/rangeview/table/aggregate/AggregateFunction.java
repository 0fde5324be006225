package io.rangeview.table.aggregate;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Sha256;
import io.rangeview.request.RequestException;
import io.rangeview.schema.Column;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.schema.ViewAggregate;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.GroupFunction;
import io.rangeview.table.row.GroupFunction.Interval;
import io.rangeview.table.row.RowImage;
import io.rangeview.table.row.ValueLoader;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The one function from a fully merged base row to what it adds to the partial rows of an aggregate view. Apply, the sweep and scrubs all call it. Immutable. */
public final class AggregateFunction {
    /** The copies of a partial row's key and values that apply is charged for, times the expansion of the key encoding. */
    private static final long CHARGED_COPY_COUNT = 20;

    private final Table view;
    private final GroupFunction groups;
    private final int[] keyColumnIds;
    private final Argument[] arguments;
    private final int totalsSize;
    private final int unboundedSumCount;

    /** @param summedType null for a count */
    private record Argument(
            int columnId, int totalsIndex, @Nullable CqlType summedType) {}

    public AggregateFunction(Table baseTable, Table view) {
        this.view = view;
        this.groups = new GroupFunction(baseTable, view);
        this.keyColumnIds = view.getPrimaryKey().stream().mapToInt(Column::id).toArray();
        List<ViewAggregate> aggregates = view.getAggregates();
        int[] totalsIndexes = computeTotalsIndexes(aggregates);
        this.totalsSize = computeTotalsSize(aggregates);
        this.arguments = new Argument[totalsSize - Totals.FIRST_AGGREGATE_INDEX];
        for (int index = 0; index < aggregates.size(); index++) {
            ViewAggregate aggregate = aggregates.get(index);
            if (aggregate.argumentId() != ViewAggregate.ALL_ROWS) {
                Column column = requireNonNull(baseTable.findColumn(aggregate.argumentId()));
                arguments[totalsIndexes[index] - Totals.FIRST_AGGREGATE_INDEX] = new Argument(
                        column.id(),
                        totalsIndexes[index],
                        aggregate.kind() == ViewAggregate.Kind.SUM ? column.type() : null);
            }
        }
        this.unboundedSumCount = (int) Arrays.stream(arguments)
                .filter(argument -> isUnbounded(argument.summedType()))
                .count();
    }

    /** Returns the index of each aggregate in the {@link Totals} of its view. */
    static int[] computeTotalsIndexes(List<ViewAggregate> aggregates) {
        int[] indexes = new int[aggregates.size()];
        int nextIndex = Totals.FIRST_AGGREGATE_INDEX;
        for (int index = 0; index < indexes.length; index++) {
            indexes[index] =
                    aggregates.get(index).argumentId() == ViewAggregate.ALL_ROWS ? Totals.ROW_COUNT_INDEX : nextIndex++;
        }
        return indexes;
    }

    static int computeTotalsSize(List<ViewAggregate> aggregates) {
        return Totals.FIRST_AGGREGATE_INDEX
                + (int) aggregates.stream()
                        .filter(aggregate -> aggregate.argumentId() != ViewAggregate.ALL_ROWS)
                        .count();
    }

    public Table getView() {
        return view;
    }

    public Totals createTotals() {
        return new Totals(totalsSize);
    }

    int getUnboundedSumCount() {
        return unboundedSumCount;
    }

    /** Returns false only if the columns of a {@link RowImage#getEditedMask} cannot change the contribution of a row in which nothing expires. */
    public boolean mayDependOnColumns(long editedMask) {
        return groups.mayDependOnColumns(editedMask);
    }

    /** @throws RequestException if a write must not give {@code value} to {@code column} */
    public void checkValue(Column column, byte[] value) {
        int maxKeyValueBytes = AggregateLimits.getMaxKeyValueBytes(view);
        if (value.length > maxKeyValueBytes && Arrays.stream(keyColumnIds).anyMatch(id -> id == column.id())) {
            throw new RequestException(
                    RequestException.Kind.INVALID,
                    "A value of " + value.length + " bytes is too long for column " + column.name()
                            + ", by which view " + view.getQualifiedName() + " groups; the limit is "
                            + maxKeyValueBytes);
        }
        for (Argument argument : arguments) {
            if (argument.columnId() == column.id()
                    && argument.summedType() != null
                    && !AggregateLimits.isSummable(column.type(), value)) {
                throw new RequestException(
                        RequestException.Kind.INVALID,
                        "View " + view.getQualifiedName() + " cannot sum this value of column " + column.name() + ": "
                                + AggregateLimits.describeNumberLimits());
            }
        }
    }

    /** Returns at least the memory that apply is charged for the removal of the contribution of {@code row}. */
    public long estimateRemovalBytes(BaseRow row) {
        long keyBytes = Math.min(countKeyValueBytes(row.cells()), AggregateLimits.MAX_GROUP_KEY_BYTES);
        int partialRowCount = row.expiry() == null ? 1 : arguments.length + 2 * groups.getMaxVersionCount();
        return partialRowCount * (CHARGED_COPY_COUNT * keyBytes + 6 * PartialDeltas.estimateDeltaBytes(this, 0));
    }

    /** Adds the contribution of {@code row} to {@code deltas}, or with a {@code sign} of -1 subtracts it. */
    public void addRow(BaseRow row, ValueLoader loader, int sign, PartialDeltas deltas) {
        if (groups.matchesRow(row, loader)) {
            for (BaseRow version : groups.listVersions(row, loader)) {
                addVersion(version, groups.deriveInterval(row, version, loader), loader, sign, deltas);
            }
        }
    }

    private void addVersion(BaseRow row, Interval interval, ValueLoader loader, int sign, PartialDeltas deltas) {
        RowImage cells = row.cells();
        byte[] groupKey = groups.deriveGroupKey(row, loader, deltas.getScratch());
        boolean isOversized = groupKey.length > AggregateLimits.MAX_GROUP_KEY_BYTES
                || countKeyValueBytes(cells) > AggregateLimits.MAX_GROUP_KEY_BYTES;
        var contribution = new Contribution(
                shortenKey(groupKey), isOversized ? null : encodeKeyValues(cells, loader), interval, sign, deltas);
        if (isOversized) {
            contribution.addInteger(Totals.EXCLUDED_COUNT_INDEX, 1, interval);
            return;
        }
        contribution.addInteger(Totals.ROW_COUNT_INDEX, 1, interval);
        for (Argument argument : arguments) {
            int cellIndex = cells.findLiveIndex(argument.columnId());
            Interval cellInterval =
                    cellIndex < 0 ? null : GroupFunction.limitToCell(interval, row, argument.columnId());
            if (cellInterval == null) {
                continue;
            }
            if (argument.summedType() == null) {
                contribution.addInteger(argument.totalsIndex(), 1, cellInterval);
            } else if (cells.get(cellIndex).isLarge()) {
                contribution.addInteger(Totals.EXCLUDED_COUNT_INDEX, 1, cellInterval);
            } else {
                byte[] value = cells.loadValue(cellIndex, loader);
                contribution.addNumber(argument.totalsIndex(), argument.summedType(), value, cellInterval);
            }
        }
    }

    /** The partial rows of one base row in one group. All its intervals have the same start. */
    private final class Contribution {
        private final byte[] groupKey;
        private final byte @Nullable [] keyValues;
        private final int sign;
        private final PartialDeltas deltas;
        private final Totals startTotals;

        Contribution(byte[] groupKey, byte @Nullable [] keyValues, Interval interval, int sign, PartialDeltas deltas) {
            this.groupKey = groupKey;
            this.keyValues = keyValues;
            this.sign = sign;
            this.deltas = deltas;
            this.startTotals = getTotals(interval.startSeconds());
        }

        void addNumber(int totalsIndex, CqlType type, byte[] value, Interval interval) {
            if (value.length == 0) {
                return;
            }
            if (!AggregateLimits.isSummable(type, value)) {
                addInteger(Totals.EXCLUDED_COUNT_INDEX, 1, interval);
            } else if (type == ScalarType.DECIMAL) {
                addDecimal(totalsIndex, Values.decodeDecimal(value), interval);
            } else if (value.length > Long.BYTES || Values.decodeInteger(value) == Long.MIN_VALUE) {
                addDecimal(totalsIndex, new BigDecimal(new BigInteger(value)), interval);
            } else {
                addInteger(totalsIndex, Values.decodeInteger(value), interval);
            }
        }

        void addInteger(int totalsIndex, long value, Interval interval) {
            startTotals.addInteger(totalsIndex, sign * value);
            if (interval.endSeconds() != 0) {
                getTotals(interval.endSeconds()).addInteger(totalsIndex, -sign * value);
            }
        }

        private void addDecimal(int totalsIndex, BigDecimal value, Interval interval) {
            BigDecimal signedValue = sign < 0 ? value.negate() : value;
            startTotals.addDecimal(totalsIndex, signedValue);
            if (interval.endSeconds() != 0) {
                getTotals(interval.endSeconds()).addDecimal(totalsIndex, signedValue.negate());
            }
        }

        private Totals getTotals(long seconds) {
            PartialDelta delta = deltas.getOrCreateDelta(AggregateFunction.this, groupKey, seconds);
            if (keyValues != null && !delta.hasKeyValues()) {
                delta.setKeyValues(keyValues);
            }
            return delta.getTotals();
        }
    }

    /**
     * Returns a key of at most {@link AggregateLimits#MAX_GROUP_KEY_BYTES} that each read of the group reaches, unless that names a longer key. Such a
     * read is refused.
     */
    private byte[] shortenKey(byte[] groupKey) {
        if (groupKey.length <= AggregateLimits.MAX_GROUP_KEY_BYTES) {
            return groupKey;
        }
        if (RowKeys.getPartitionPrefixLength(groupKey) < AggregateLimits.MAX_GROUP_KEY_BYTES) {
            return Arrays.copyOf(groupKey, AggregateLimits.MAX_GROUP_KEY_BYTES);
        }
        // Only a scan reaches it, so it needs only its token.
        ByteWriter writer = new ByteWriter().writeRaw(groupKey, 0, RowKeys.TOKEN_PREFIX_BYTES);
        RowKeys.writeRowSuffix(view, List.of(), writer.writeBytes(Sha256.computeDigest(groupKey)));
        return writer.toByteArray();
    }

    private long countKeyValueBytes(RowImage cells) {
        long byteCount = 0;
        for (int columnId : keyColumnIds) {
            int cellIndex = cells.findLiveIndex(columnId);
            byteCount += cellIndex < 0 ? 0 : cells.get(cellIndex).getValueLength();
        }
        return byteCount;
    }

    private byte[] encodeKeyValues(RowImage cells, ValueLoader loader) {
        ByteWriter writer = new ByteWriter();
        for (int columnId : keyColumnIds) {
            int cellIndex = cells.findLiveIndex(columnId);
            writer.writeNullableBytes(cellIndex < 0 ? null : cells.loadValue(cellIndex, loader));
        }
        return writer.toByteArray();
    }

    private static boolean isUnbounded(@Nullable CqlType summedType) {
        return summedType == ScalarType.VARINT || summedType == ScalarType.DECIMAL;
    }
}

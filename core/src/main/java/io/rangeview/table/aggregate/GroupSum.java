package io.rangeview.table.aggregate;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.DecodingException;
import io.rangeview.request.RequestException;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.ComparableDecoding;
import io.rangeview.schema.KeyFormatter;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.schema.ViewAggregate;
import io.rangeview.table.row.PartialRows;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Adds up the partial rows of one group, and gives the values of its row. Reusable; not thread-safe. */
public final class GroupSum {
    private final Table view;
    private final List<Column> keyColumns;
    private final int[] totalsIndexes;
    private final List<byte @Nullable []> keyValues = new ArrayList<>();
    private Totals totals;

    public GroupSum(Table view) {
        this.view = view;
        this.keyColumns = view.getPrimaryKey();
        this.totalsIndexes = AggregateFunction.computeTotalsIndexes(view.getAggregates());
        this.totals = new Totals(AggregateFunction.computeTotalsSize(view.getAggregates()));
    }

    public void startGroup() {
        totals = new Totals(totals.getSize());
        keyValues.clear();
    }

    /** Adds the partial row whose view record is at {@code record}. */
    public void addRecord(ByteReader record) {
        int endOffset = PartialRows.skipToPayload(record) + record.getPosition();
        try {
            totals.addEncodedTotals(record);
        } catch (NumberFormatException | ArithmeticException failure) {
            throw new DecodingException("a partial row has a malformed number: " + failure.getMessage());
        }
        while (keyValues.size() < keyColumns.size() && record.getPosition() < endOffset) {
            keyValues.add(record.readNullableBytes());
        }
    }

    /**
     * Returns whether the group has a base row.
     *
     * @throws RequestException if its totals lack a value
     */
    public boolean hasRows() {
        if (!totals.isZero(Totals.EXCLUDED_COUNT_INDEX)) {
            throw createRefusal("has a row from before the view with a value beyond its limits: a value in the key has"
                    + " at most " + AggregateLimits.getMaxKeyValueBytes(view) + " bytes, and "
                    + AggregateLimits.describeNumberLimits()
                    + ". Find it among the base rows of that group, and correct or delete it");
        }
        if (totals.isZero(Totals.ROW_COUNT_INDEX)) {
            return false;
        }
        if (keyValues.size() < keyColumns.size()) {
            throw new DecodingException("no partial row of a group has the values of its key");
        }
        return true;
    }

    /**
     * Returns the value of a column of the view, or null if it has no such column. Requires {@link #hasRows}.
     *
     * @throws RequestException if a sum exceeds its type
     */
    public byte @Nullable [] getValue(int columnId) {
        Column column = view.findColumn(columnId);
        if (column == null) {
            return null;
        }
        if (column.isPrimaryKey()) {
            // Each range keeps the first of the equal clustering values that it has seen.
            byte[] value = keyValues.get(keyColumns.indexOf(column));
            return column.kind() == ColumnKind.CLUSTERING && column.type().containsType(ScalarType.DECIMAL::equals)
                    ? ComparableDecoding.toCanonicalValue(column, value)
                    : value;
        }
        BigDecimal sum = totals.getSum(totalsIndexes[columnId - ViewAggregate.FIRST_COLUMN_ID]);
        if (column.type() == ScalarType.DECIMAL) {
            return Values.encodeDecimal(sum);
        }
        BigInteger integer = sum.toBigInteger();
        if (column.type() == ScalarType.VARINT) {
            return integer.toByteArray();
        }
        if (integer.bitLength() >= Long.SIZE) {
            throw createRefusal("has " + column.name() + " = " + integer + ", which exceeds a bigint");
        }
        return Values.encodeBigint(integer.longValue());
    }

    /** It is {@code INVALID}, because drivers discard the text of {@code UNAVAILABLE}. */
    private RequestException createRefusal(String cause) {
        StringJoiner group = new StringJoiner(" AND ", "the group with ", "").setEmptyValue("a selected group");
        for (int index = 0; index < keyValues.size(); index++) {
            group.add(KeyFormatter.formatRestriction(keyColumns.get(index), keyValues.get(index)));
        }
        return new RequestException(
                RequestException.Kind.INVALID,
                "View " + view.getQualifiedName() + " cannot answer this read: " + group + " " + cause);
    }
}

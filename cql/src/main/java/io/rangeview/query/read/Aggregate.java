package io.rangeview.query.read;

import static io.rangeview.query.api.QueryException.createInvalid;

import io.rangeview.query.term.Numbers;
import io.rangeview.query.term.Term;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Values;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One call of an aggregate function. It ignores nulls, and its results are Cassandra's: {@code sum} and {@code avg} have
 * the type of their argument, so an integer sum wraps around and an integer average is truncated.
 *
 * @param resultIndex the index of the result in a group's row
 */
record Aggregate(Kind kind, Term argument, int resultIndex) {
    enum Kind {
        COUNT,
        MIN,
        MAX,
        SUM,
        AVG;

        static @Nullable Kind findByName(String name) {
            return Arrays.stream(values())
                    .filter(kind -> kind.getCqlName().equals(name))
                    .findFirst()
                    .orElse(null);
        }

        String getCqlName() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** The state of an aggregate over the rows of one group. */
    interface Accumulator {
        void addValue(byte[] value);

        byte @Nullable [] computeResult();

        default int getHeldBytes() {
            return 0;
        }
    }

    Aggregate {
        CqlType type = argument.type();
        boolean isValid = switch (kind) {
            case COUNT -> true;
            case MIN, MAX -> type.isOrdered();
            case SUM, AVG -> Numbers.isNumeric(type);
        };
        if (!isValid) {
            throw createInvalid(kind.getCqlName() + " cannot take type " + type.getCqlName());
        }
    }

    CqlType getResultType() {
        return kind == Kind.COUNT ? ScalarType.BIGINT : argument.type();
    }

    /** Returns whether the work for a row can far exceed that of reading it. */
    boolean isComputeBound() {
        return !(argument instanceof Term.RowValue || argument instanceof Term.Constant) || addsDecimals();
    }

    long estimateWork(byte[] value) {
        return addsDecimals() ? Numbers.estimateWork(ScalarType.DECIMAL, value) : 0;
    }

    private boolean addsDecimals() {
        return (kind == Kind.SUM || kind == Kind.AVG) && argument.type() == ScalarType.DECIMAL;
    }

    Accumulator createAccumulator() {
        return switch (kind) {
            case COUNT -> new Count();
            case MIN, MAX -> new Extreme(argument.type(), kind == Kind.MAX);
            case SUM, AVG -> new Sum((ScalarType) argument.type(), kind == Kind.AVG);
        };
    }

    private static final class Count implements Accumulator {
        private long count;

        @Override
        public void addValue(byte[] value) {
            count++;
        }

        @Override
        public byte[] computeResult() {
            return Values.encodeBigint(count);
        }
    }

    private static final class Extreme implements Accumulator {
        private final Comparator<byte[]> order;
        private byte @Nullable [] extreme;

        Extreme(CqlType type, boolean isMaximum) {
            Comparator<byte[]> ascendingOrder = type::compare;
            this.order = isMaximum ? ascendingOrder.reversed() : ascendingOrder;
        }

        @Override
        public void addValue(byte[] value) {
            if (extreme == null || order.compare(value, extreme) < 0) {
                extreme = value;
            }
        }

        @Override
        public byte @Nullable [] computeResult() {
            return extreme;
        }

        @Override
        public int getHeldBytes() {
            return extreme == null ? 0 : extreme.length;
        }
    }

    /** A sum or an average. Both skip zero-length values, and are 0 for no values. */
    private static final class Sum implements Accumulator {
        private final ScalarType type;
        private final boolean isAverage;
        private final DoubleSummaryStatistics floatingPointSum = new DoubleSummaryStatistics();
        private BigInteger integerSum = BigInteger.ZERO;
        private BigDecimal decimalSum = BigDecimal.ZERO;
        private long count;

        Sum(ScalarType type, boolean isAverage) {
            this.type = type;
            this.isAverage = isAverage;
        }

        @Override
        public void addValue(byte[] value) {
            if (value.length == 0) {
                return;
            }
            count++;
            switch (Numbers.decodeNumber(type, value)) {
                case Long integer -> integerSum = integerSum.add(BigInteger.valueOf(integer));
                case BigInteger integer -> integerSum = integerSum.add(integer);
                case BigDecimal decimal -> decimalSum = decimalSum.add(Numbers.checkScale(decimal));
                case Number number -> floatingPointSum.accept(number.doubleValue());
            }
        }

        @Override
        public byte[] computeResult() {
            Number result = switch (type) {
                case FLOAT, DOUBLE -> isAverage ? floatingPointSum.getAverage() : floatingPointSum.getSum();
                case DECIMAL ->
                    isAverage && count > 0
                            ? decimalSum.divide(BigDecimal.valueOf(count), RoundingMode.HALF_EVEN)
                            : decimalSum;
                default -> isAverage && count > 0 ? integerSum.divide(BigInteger.valueOf(count)) : integerSum;
            };
            return Numbers.encodeNumber(type, result);
        }
    }
}

package io.rangeview.query.term;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.UserType;
import io.rangeview.schema.Values;
import io.rangeview.schema.ZeroLengthValues;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A compiled expression. It is immutable, and each value that it yields is valid and normalized for its type. */
public sealed interface Term
        permits Term.Constant,
                Term.Variable,
                Term.RowValue,
                Term.NullDefault,
                Term.VarintConversion,
                Term.Compound,
                Term.ElementTtls,
                Term.Call,
                ViewTtl {
    CqlType type();

    /** Returns the value, null, or {@link QueryOptions#UNSET} for a variable that is not set. */
    byte @Nullable [] evaluate(Scope scope);

    /** Returns the value, or refuses the statement if it is null or not set. {@code subject} names it in the error. */
    default byte[] evaluateRequired(Scope scope, String subject) {
        byte[] value = evaluate(scope);
        if (value == null || QueryOptions.isUnset(value)) {
            throw QueryException.createInvalid(
                    "invalid " + (value == null ? "null" : "unset") + " value for " + subject);
        }
        return value;
    }

    /** As {@link #evaluateRequired}, for a term of an integer type. It also refuses a zero-length value. */
    default long evaluateInteger(Scope scope, String subject) {
        byte[] value = evaluateRequired(scope, subject);
        if (value.length == 0) {
            throw QueryException.createInvalid("invalid zero-length value for " + subject);
        }
        return Values.decodeInteger(value);
    }

    record Constant(CqlType type, byte @Nullable [] value) implements Term {
        @Override
        public byte @Nullable [] evaluate(Scope scope) {
            return value;
        }
    }

    record Variable(CqlType type, int index) implements Term {
        @Override
        public byte @Nullable [] evaluate(Scope scope) {
            return scope.variables().get(index);
        }
    }

    /** The value at {@code index} in the row that was read. */
    record RowValue(CqlType type, int index) implements Term {
        @Override
        public byte @Nullable [] evaluate(Scope scope) {
            return scope.row().get(index);
        }
    }

    /** Yields {@code defaultValue} where {@code term} yields null. */
    record NullDefault(Term term, byte[] defaultValue) implements Term {
        @Override
        public CqlType type() {
            return term.type();
        }

        @Override
        public byte[] evaluate(Scope scope) {
            return Objects.requireNonNullElse(term.evaluate(scope), defaultValue);
        }
    }

    /** Gives an {@code int} or {@code bigint} the bytes of a {@code varint} literal, because a token is the hash of the bytes. */
    record VarintConversion(Term term) implements Term {
        @Override
        public CqlType type() {
            return ScalarType.VARINT;
        }

        @Override
        public byte @Nullable [] evaluate(Scope scope) {
            byte[] value = term.evaluate(scope);
            return value == null || value.length == 0 || QueryOptions.isUnset(value)
                    ? value
                    : new BigInteger(value).toByteArray();
        }
    }

    /** A collection, tuple or user type value that is built from {@code parts}: its elements or fields. */
    record Compound(CqlType type, List<Term> parts) implements Term {
        /** Returns a constant if all {@code parts} are constants. */
        static Term createTerm(CqlType type, List<Term> parts) {
            List<byte @Nullable []> values = new ArrayList<>(parts.size());
            for (Term part : parts) {
                if (!(part instanceof Constant constant)) {
                    return new Compound(type, parts);
                }
                values.add(constant.value());
            }
            byte[] value = encodeParts(type, values);
            QueryLimits.checkValueSize(value.length);
            return new Constant(type, value);
        }

        @Override
        public byte[] evaluate(Scope scope) {
            List<byte @Nullable []> values = new ArrayList<>(parts.size());
            long byteCount = 0;
            for (Term part : parts) {
                byte[] value = part.evaluate(scope);
                if (QueryOptions.isUnset(value)) {
                    throw QueryException.createInvalid("invalid unset value inside a " + type.getCqlName());
                }
                values.add(value);
                byteCount += Integer.BYTES + (value == null ? 0 : value.length);
                QueryLimits.checkValueSize(byteCount);
            }
            scope.budget().addBytes((int) byteCount);
            return encodeParts(type, values);
        }

        private static byte[] encodeParts(CqlType type, List<byte @Nullable []> values) {
            if (!(type instanceof CollectionType collection)) {
                return Values.encodeFields(values);
            }
            List<byte[]> elements = new ArrayList<>(values.size());
            for (byte[] value : values) {
                if (value == null) {
                    throw QueryException.createInvalid("invalid null value inside a " + type.getCqlName());
                }
                elements.add(value);
            }
            return collection.sortAndEncode(elements);
        }
    }

    /** Yields the list {@code ttls}, or if no part of {@code container} expires, a list with a null for each element or field. */
    record ElementTtls(Term container, Term ttls) implements Term {
        @Override
        public CqlType type() {
            return ttls.type();
        }

        @Override
        public byte @Nullable [] evaluate(Scope scope) {
            byte[] storedTtls = ttls.evaluate(scope);
            byte[] value = container.evaluate(scope);
            if (value == null || storedTtls != null) {
                return storedTtls;
            }
            int partCount = container.type() instanceof UserType userType
                    ? userType.fieldTypes().size()
                    : new ByteReader(value).readInt();
            int byteCount = Integer.BYTES * (1 + partCount);
            scope.budget().addBytes(byteCount);
            ByteWriter list = new ByteWriter(byteCount).writeInt(partCount);
            for (int index = 0; index < partCount; index++) {
                list.writeInt(-1);
            }
            return list.finishArray();
        }
    }

    /** Yields {@link Function#resultForNull} if any argument is null. */
    record Call(Function function, List<Term> arguments) implements Term {
        @Override
        public CqlType type() {
            return function.resultType();
        }

        @Override
        public byte @Nullable [] evaluate(Scope scope) {
            List<byte[]> values = new ArrayList<>(arguments.size());
            for (Term argument : arguments) {
                byte[] value = argument.evaluate(scope);
                if (QueryOptions.isUnset(value)) {
                    throw QueryException.createInvalid("invalid unset value for an argument of " + function.name());
                }
                if (value == null
                        || (!function.acceptsZeroLength() && ZeroLengthValues.isZeroLength(argument.type(), value))) {
                    return function.resultForNull();
                }
                values.add(value);
                scope.budget()
                        .addWork(
                                !function.mayDoArithmetic()
                                        ? value.length
                                        : Numbers.estimateWork(argument.type(), value));
            }
            byte[] result = function.applyTo(values, scope.generator());
            scope.budget().addBytes(result == null ? 0 : result.length);
            return result;
        }
    }
}

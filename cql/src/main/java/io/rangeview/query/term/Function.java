package io.rangeview.query.term;

import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.InvalidValueException;
import io.rangeview.schema.ZeroLengthValues;
import java.time.DateTimeException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One overload of a native function, or an operator.
 *
 * @param resultForNull the result if any argument is null
 * @param acceptsZeroLength whether {@code body} takes {@link ZeroLengthValues}, which otherwise count as null
 */
public record Function(
        String name,
        List<CqlType> parameterTypes,
        CqlType resultType,
        byte @Nullable [] resultForNull,
        boolean acceptsZeroLength,
        Body body) {
    /**
     * Computes a valid result or null from non-null arguments. It may throw {@link InvalidValueException} or {@link
     * ArithmeticException}.
     */
    public interface Body {
        byte @Nullable [] computeResult(List<byte[]> arguments, ValueGenerator generator);
    }

    /** Creates a function whose result is null if any argument is. */
    public Function(String name, List<CqlType> parameterTypes, CqlType resultType, Body body) {
        this(name, parameterTypes, resultType, null, false, body);
    }

    /** Returns a call of a function that takes the types of {@code arguments}. */
    public static Term createCall(String name, List<Term> arguments, CqlType resultType, Body body) {
        List<CqlType> parameterTypes = arguments.stream().map(Term::type).toList();
        return new Term.Call(new Function(name, parameterTypes, resultType, body), arguments);
    }

    /** Creates a function that only copies or compares its arguments, and so takes zero-length values. */
    static Function createRaw(String name, List<CqlType> parameterTypes, CqlType resultType, Body body) {
        return new Function(name, parameterTypes, resultType, null, true, body);
    }

    /** As {@link #createCall}, for a function of {@link #createRaw}. */
    public static Term createRawCall(String name, List<Term> arguments, CqlType resultType, Body body) {
        List<CqlType> parameterTypes = arguments.stream().map(Term::type).toList();
        return new Term.Call(createRaw(name, parameterTypes, resultType, body), arguments);
    }

    boolean mayDoArithmetic() {
        return switch (name) {
            case "tojson", "collectioncount" -> false;
            default -> !acceptsZeroLength;
        };
    }

    byte @Nullable [] applyTo(List<byte[]> arguments, ValueGenerator generator) {
        try {
            byte[] result = body.computeResult(arguments, generator);
            QueryLimits.checkValueSize(result == null ? 0 : result.length);
            return result;
        } catch (InvalidValueException | ArithmeticException | DateTimeException exception) {
            throw QueryException.createInvalid("invalid argument of " + name + ": " + exception.getMessage());
        }
    }
}

package io.rangeview.query.term;

import io.rangeview.query.api.QueryException;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.InvalidValueException;
import java.util.List;

/** One overload of a native function. */
public record Function(String name, List<CqlType> parameterTypes, CqlType resultType, Body body) {
    /** Computes a valid result from non-null arguments, or throws {@link InvalidValueException}. */
    public interface Body {
        byte[] computeResult(List<byte[]> arguments, ValueGenerator generator);
    }

    byte[] applyTo(List<byte[]> arguments, ValueGenerator generator) {
        try {
            return body.computeResult(arguments, generator);
        } catch (InvalidValueException exception) {
            throw QueryException.createInvalid("invalid argument of " + name + ": " + exception.getMessage());
        }
    }
}

package io.rangeview.query.term;

import static io.rangeview.query.api.QueryException.createInvalid;

import io.rangeview.codec.ByteWriter;
import io.rangeview.query.parse.Expression;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.DurationValue;
import io.rangeview.schema.InvalidValueException;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Values;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Compiles arithmetic on numbers, the concatenation of texts, and the addition of a duration to a timestamp or date.
 * A literal or marker takes {@code expectedType} if there is one. Otherwise a literal takes its usual type, and a marker
 * the type of the other operand.
 */
record OperatorCompiler(TermCompiler compiler, @Nullable CqlType expectedType, String subject) {
    Term compileArithmetic(Expression.Arithmetic arithmetic) {
        char operator = arithmetic.operator();
        if (expectedType == null && isUntyped(arithmetic.left()) && !isUntyped(arithmetic.right())) {
            Term right = compileOperand(arithmetic.right(), null);
            return combineTerms(operator, compileOperand(arithmetic.left(), right.type()), right);
        }
        Term left = compileOperand(arithmetic.left(), null);
        Term right = isTemporal(left.type())
                ? compiler.compileTerm(arithmetic.right(), ScalarType.DURATION, subject)
                : compileOperand(arithmetic.right(), left.type());
        return combineTerms(
                operator,
                roundBesideFloat(arithmetic.left(), left, right),
                roundBesideFloat(arithmetic.right(), right, left));
    }

    /** A literal with many digits must not turn floating-point arithmetic into decimal arithmetic, which has no NaN. */
    private Term roundBesideFloat(Expression operand, Term term, Term other) {
        boolean isBesideFloat = other.type() == ScalarType.DOUBLE || other.type() == ScalarType.FLOAT;
        return expectedType == null
                        && isBesideFloat
                        && operand instanceof Expression.Literal
                        && term.type() == ScalarType.DECIMAL
                ? compiler.compileTerm(operand, ScalarType.DOUBLE, subject)
                : term;
    }

    Term compileNegation(Expression expression) {
        // These literals have no signed token: -Infinity, and an ISO 8601 duration such as -P1D.
        if (expression instanceof Expression.Literal(Expression.LiteralKind kind, String text)
                && (text.equals("nan") || text.equals("infinity"))
                && kind == Expression.LiteralKind.FLOAT) {
            return compileOperand(new Expression.Literal(kind, "-" + text), null);
        }
        if (expectedType == ScalarType.DURATION && expression instanceof Expression.ColumnName(String name)) {
            return compileOperand(new Expression.Literal(Expression.LiteralKind.DURATION, "-" + name), null);
        }
        Term operand = compileOperand(expression, null);
        if (!(operand.type() instanceof ScalarType type) || !Numbers.isNumeric(type)) {
            throw createInvalid("a value of type " + operand.type().getCqlName() + " cannot be negated");
        }
        return Function.createCall(
                "-",
                List.of(operand),
                type,
                (arguments, _) -> Numbers.encodeNumber(
                        type, Numbers.negateNumber(Numbers.decodeNumber(type, arguments.getFirst()))));
    }

    private Term compileOperand(Expression operand, @Nullable CqlType otherType) {
        if (operand instanceof Expression.Tuple(List<Expression> elements) && elements.size() == 1) {
            return compileOperand(elements.getFirst(), otherType);
        }
        CqlType type = expectedType != null ? expectedType : otherType;
        return switch (operand) {
            case Expression.Arithmetic arithmetic -> compileArithmetic(arithmetic);
            case Expression.Negation negation -> compileNegation(negation.value());
            case Expression.Literal _ when expectedType != null -> compiler.compileTerm(operand, expectedType, subject);
            case Expression.FunctionCall _
            when expectedType == ScalarType.DOUBLE
                    || expectedType == ScalarType.FLOAT
                    || expectedType == ScalarType.DECIMAL -> compiler.compileOperation(operand, expectedType, subject);
            case Expression expression
            when type != null && isUntyped(expression) -> compiler.compileTerm(operand, type, subject);
            default -> compiler.compileOperand(operand, subject);
        };
    }

    private static Term combineTerms(char operator, Term left, Term right) {
        String name = String.valueOf(operator);
        List<Term> operands = List.of(left, right);
        if (left.type() instanceof ScalarType leftType && right.type() instanceof ScalarType rightType) {
            if (Numbers.isNumeric(leftType) && Numbers.isNumeric(rightType)) {
                ScalarType type = Numbers.getResultType(leftType, rightType);
                return Function.createCall(name, operands, type, (arguments, _) -> {
                    Number leftNumber = Numbers.decodeNumber(leftType, arguments.getFirst());
                    Number rightNumber = Numbers.decodeNumber(rightType, arguments.getLast());
                    return Numbers.encodeNumber(type, Numbers.applyOperator(operator, type, leftNumber, rightNumber));
                });
            }
            if (operator == '+' && isText(leftType) && isText(rightType)) {
                ScalarType type = leftType == rightType ? leftType : ScalarType.TEXT;
                return Function.createCall(name, operands, type, (arguments, _) -> concatenateValues(arguments));
            }
            if ((operator == '+' || operator == '-') && isTemporal(leftType)) {
                int sign = operator == '+' ? 1 : -1;
                return Function.createCall(
                        name,
                        operands,
                        leftType,
                        (arguments, _) -> addDuration(
                                leftType, arguments.getFirst(), sign, DurationValue.decodeValue(arguments.getLast())));
            }
        }
        throw createInvalid("the operator " + operator + " is not defined between "
                + left.type().getCqlName() + " and " + right.type().getCqlName());
    }

    private static byte[] concatenateValues(List<byte[]> values) {
        return new ByteWriter()
                .writeRaw(values.getFirst())
                .writeRaw(values.getLast())
                .toByteArray();
    }

    private static byte[] addDuration(ScalarType type, byte[] value, int sign, DurationValue duration) {
        boolean isDate = type == ScalarType.DATE;
        if (isDate ? duration.nanos() != 0 : duration.nanos() % TimeUnit.MILLISECONDS.toNanos(1) != 0) {
            throw new InvalidValueException(
                    "the duration must be a whole number of " + (isDate ? "days" : "milliseconds"));
        }
        OffsetDateTime time = Instant.ofEpochMilli(NativeFunctions.decodeEpochMillis(type, value))
                .atOffset(ZoneOffset.UTC)
                .plusMonths((long) sign * duration.months())
                .plusDays((long) sign * duration.days())
                .plusNanos(sign * duration.nanos());
        long epochMillis = time.toInstant().toEpochMilli();
        return isDate ? NativeFunctions.encodeDate(epochMillis) : Values.encodeBigint(epochMillis);
    }

    private static boolean isUntyped(Expression expression) {
        return expression instanceof Expression.Marker
                || (expression instanceof Expression.Literal literal && literal.kind() == Expression.LiteralKind.NULL);
    }

    private static boolean isTemporal(CqlType type) {
        return type == ScalarType.TIMESTAMP || type == ScalarType.DATE;
    }

    static boolean isText(CqlType type) {
        return type == ScalarType.TEXT || type == ScalarType.ASCII;
    }
}

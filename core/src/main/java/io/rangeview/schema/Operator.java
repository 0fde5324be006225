package io.rangeview.schema;

/** The operator of a restriction in a {@code WHERE} or {@code IF} clause. */
public enum Operator {
    EQUAL("="),
    NOT_EQUAL("!="),
    LESS("<"),
    LESS_OR_EQUAL("<="),
    GREATER(">"),
    GREATER_OR_EQUAL(">="),
    IN("IN"),
    /** Tests the elements of a list or set, or the values of a map. */
    CONTAINS("CONTAINS"),
    CONTAINS_KEY("CONTAINS KEY"),
    IS_NOT_NULL("IS NOT NULL"),
    IS_NULL("IS NULL"),
    NOT_IN("NOT IN");

    private final String symbol;

    Operator(String symbol) {
        this.symbol = symbol;
    }

    public String getSymbol() {
        return symbol;
    }

    public boolean isNullTest() {
        return this == IS_NULL || this == IS_NOT_NULL;
    }

    /** Returns whether the operand is a list of values. */
    public boolean takesList() {
        return this == IN || this == NOT_IN;
    }

    /** Returns whether a restriction of a key column with this operator selects key ranges. */
    public boolean selectsKeys() {
        return this == EQUAL || this == IN || isSlice();
    }

    public boolean isLowerBound() {
        return this == GREATER || this == GREATER_OR_EQUAL;
    }

    public boolean isUpperBound() {
        return this == LESS || this == LESS_OR_EQUAL;
    }

    public boolean isSlice() {
        return isLowerBound() || isUpperBound();
    }

    /** Returns whether a value equal to the operand satisfies the operator. */
    public boolean isInclusive() {
        return this != NOT_EQUAL && this != NOT_IN && this != LESS && this != GREATER;
    }
}

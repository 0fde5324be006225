package io.rangeview.query.api;

import io.rangeview.schema.Table;
import io.rangeview.schema.TypeRules;

/** The limits on statements and results. {@code docs/cql.md} lists them for users. */
public final class QueryLimits {
    public static final int MAX_STATEMENT_LENGTH = 1 << 20;
    public static final int MAX_TOKEN_COUNT = 65_535;
    public static final int MAX_NESTING_DEPTH = TypeRules.MAX_NESTING_DEPTH;
    public static final int MAX_OPERATOR_COUNT = 32;
    public static final int MAX_IDENTIFIER_LENGTH = 255;
    public static final int MAX_NUMBER_LENGTH = 4096;

    /** The most bytes in a value that a literal or function builds. */
    public static final int MAX_VALUE_BYTES = 16 << 20;

    /** The most bytes in all such values of a statement outside its selectors, and in those of its selectors for one row. */
    public static final int MAX_FUNCTION_BYTES = 64 << 20;

    /** The most work that computing those values may take. */
    public static final long MAX_FUNCTION_WORK_UNITS = 1_000_000_000;

    /** The most bytes in a partition key, a clustering value or a value of a view's key column. */
    public static final int MAX_KEY_BYTES = 65_535;

    /** The most keys that the {@code IN} restrictions of one statement select, multiplied together. */
    public static final int MAX_KEY_COMBINATIONS = 10_000;

    /** The most restrictions of one statement that are tested on each row. */
    public static final int MAX_FILTER_COUNT = 256;

    /** The most bytes in all those keys. */
    public static final int MAX_TOTAL_KEY_BYTES = 16 << 20;

    /** A page ends with the read that takes it to this size, even if it has fewer rows than the page size. */
    public static final int PAGE_BYTES = 16 << 20;

    /** A larger result is refused. */
    public static final int MAX_RESULT_BYTES = 64 << 20;

    /** A statement that takes many reads starts none after this time. */
    public static final long SCAN_TIMEOUT_MILLIS = 60_000;

    /** The most columns in a table. */
    public static final int MAX_COLUMN_COUNT = 1024;

    /** Admits the value, write time and TTL of each column of a table, and the times and token of the row. */
    public static final int MAX_SELECTOR_COUNT = 3 * MAX_COLUMN_COUNT + 8;

    public static final int MAX_BATCH_STATEMENT_COUNT = 10_000;

    /** The plan of each conditional or JSON statement holds data for every column of its table. */
    public static final int MAX_BATCH_COLUMN_COUNT = 1_000_000;

    /** The most lists that a write to several partitions changes by index. Each takes a read. */
    public static final int MAX_CHECKED_LIST_COUNT = 128;

    public static final int MAX_KEY_COLUMN_COUNT = 32;
    public static final int MAX_KEYSPACE_NAME_LENGTH = 48;
    public static final int MAX_TABLE_NAME_LENGTH = Table.MAX_NAME_LENGTH;
    public static final int MAX_KEYSPACE_COUNT = 1000;

    /** The most user types in a keyspace. */
    public static final int MAX_USER_TYPE_COUNT = 1000;

    /** The most tables and views in a cluster. */
    public static final int MAX_TABLE_COUNT = 1000;

    public static final int MAX_VIEWS_PER_TABLE = 16;

    /** The largest encoded schema. Every schema change replicates all of it. */
    public static final int MAX_SCHEMA_BYTES = 4 << 20;

    private QueryLimits() {}

    /** Refuses the statement if {@code actualValue}, which {@code quantity} names, is above {@code limit}. */
    public static void checkLimit(String quantity, long actualValue, long limit) {
        if (actualValue > limit) {
            throw QueryException.createInvalid(quantity + " is " + actualValue + ", above the limit of " + limit);
        }
    }

    public static void checkValueSize(long byteCount) {
        checkLimit("the size of a value in bytes", byteCount, MAX_VALUE_BYTES);
    }
}

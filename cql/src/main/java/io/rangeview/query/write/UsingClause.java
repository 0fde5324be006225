package io.rangeview.query.write;

import static io.rangeview.query.api.QueryException.createInvalid;

import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.api.RequestOrigin;
import io.rangeview.query.parse.Expression;
import io.rangeview.query.parse.WriteStatement;
import io.rangeview.query.plan.Execution;
import io.rangeview.query.term.Scope;
import io.rangeview.query.term.Term;
import io.rangeview.query.term.TermCompiler;
import io.rangeview.request.Attempt;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import org.jspecify.annotations.Nullable;

/** A compiled {@code USING} clause. An unset value counts as an absent option. */
record UsingClause(
        @Nullable Term timestamp,
        @Nullable Term ttl,
        @Nullable Term readTime) {
    static final UsingClause NONE = new UsingClause(null, null, null);

    static UsingClause compileClause(WriteStatement.Using using, TermCompiler compiler) {
        Expression timestamp = using.timestamp();
        Expression ttl = using.ttl();
        Expression readTime = using.readTime();
        return new UsingClause(
                timestamp == null ? null : compiler.compileTerm(timestamp, ScalarType.BIGINT, "[timestamp]"),
                ttl == null ? null : compiler.compileTerm(ttl, ScalarType.INT, "[ttl]"),
                readTime == null ? null : compiler.compileTerm(readTime, ScalarType.BIGINT, "[readtime]"));
    }

    /** Returns the operand of {@code TIMESTAMP}, or {@link QueryOptions#NO_TIMESTAMP}. */
    long evaluateTimestampMicros(Scope scope) {
        byte[] value = timestamp == null ? QueryOptions.UNSET : timestamp.evaluate(scope);
        if (QueryOptions.isUnset(value)) {
            return QueryOptions.NO_TIMESTAMP;
        }
        if (value == null || value.length == 0 || Values.decodeInteger(value) == QueryOptions.NO_TIMESTAMP) {
            throw createInvalid("USING TIMESTAMP must not be null, zero-length or " + QueryOptions.NO_TIMESTAMP);
        }
        return Values.decodeInteger(value);
    }

    /** Returns the operand of {@code TIMESTAMP}, otherwise the driver's timestamp, if any. */
    WriteTimestamp evaluateTimestamp(Execution execution) {
        long explicitMicros = evaluateTimestampMicros(execution.scope());
        RequestOrigin origin = execution.client().origin();
        Attempt attempt = origin.attempt();
        if (explicitMicros != QueryOptions.NO_TIMESTAMP) {
            return WriteTimestamp.ofExplicit(explicitMicros).withAttempt(attempt);
        }
        long driverMicros = execution.options().timestampMicros();
        if (driverMicros == QueryOptions.NO_TIMESTAMP) {
            return WriteTimestamp.NONE.withAttempt(attempt);
        }
        long writerId = attempt == null ? execution.client().writerId() : attempt.writerId();
        return new WriteTimestamp(
                WriteTimestamp.Source.DRIVER, driverMicros, writerId, origin.issueTime(), false, attempt);
    }

    /** Returns the operand of {@code READTIME}, or {@link RowOperation#NO_READ_TIME}. */
    long evaluateReadMicros(Scope scope) {
        byte[] value = readTime == null ? QueryOptions.UNSET : readTime.evaluate(scope);
        if (QueryOptions.isUnset(value)) {
            return RowOperation.NO_READ_TIME;
        }
        if (value == null || value.length == 0 || Values.decodeInteger(value) < 0) {
            throw createInvalid("USING READTIME must not be null, zero-length or negative");
        }
        if (evaluateTimestampMicros(scope) == QueryOptions.NO_TIMESTAMP) {
            throw createInvalid("USING READTIME needs a TIMESTAMP");
        }
        return Values.decodeInteger(value);
    }

    /** Returns 0 for no expiry, which a null or zero-length operand also means. */
    int evaluateTtlSeconds(Scope scope, Table table) {
        byte[] value = ttl == null ? QueryOptions.UNSET : ttl.evaluate(scope);
        if (QueryOptions.isUnset(value)) {
            return table.defaultTtlSeconds();
        }
        int ttlSeconds = value == null || value.length == 0 ? 0 : (int) Values.decodeInteger(value);
        if (ttlSeconds < 0 || ttlSeconds > RowOperation.MAX_TTL_SECONDS) {
            throw createInvalid(
                    "USING TTL must be from 0 to " + RowOperation.MAX_TTL_SECONDS + " seconds, got " + ttlSeconds);
        }
        return ttlSeconds;
    }
}

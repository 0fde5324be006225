package io.rangeview.protocol;

import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import io.rangeview.metrics.RefusalCause;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Counts the error responses of one server by their protocol error code. Thread-safe. */
final class ErrorCounters {
    private static final Map<Integer, String> NAMES_BY_CODE = Map.ofEntries(
            Map.entry(ErrorCode.SERVER_ERROR, "server_error"),
            Map.entry(ErrorCode.PROTOCOL_ERROR, "protocol_error"),
            Map.entry(ErrorCode.AUTH_ERROR, "authentication_error"),
            Map.entry(ErrorCode.UNAVAILABLE, "unavailable"),
            Map.entry(ErrorCode.OVERLOADED, "overloaded"),
            Map.entry(ErrorCode.WRITE_TIMEOUT, "write_timeout"),
            Map.entry(ErrorCode.READ_TIMEOUT, "read_timeout"),
            Map.entry(ErrorCode.SYNTAX_ERROR, "syntax_error"),
            Map.entry(ErrorCode.UNAUTHORIZED, "unauthorized"),
            Map.entry(ErrorCode.INVALID, "invalid"),
            Map.entry(ErrorCode.CONFIG_ERROR, "configuration_error"),
            Map.entry(ErrorCode.ALREADY_EXISTS, "already_exists"),
            Map.entry(ErrorCode.UNPREPARED, "unprepared"));

    private final Map<String, LongAdder> countsByName = new ConcurrentHashMap<>();

    private final Map<RefusalCause, LongAdder> refusalCounts = new ConcurrentHashMap<>();

    ErrorCounters() {
        NAMES_BY_CODE.values().forEach(name -> countsByName.put(name, new LongAdder()));
    }

    void countError(int errorCode) {
        countsByName
                .computeIfAbsent(NAMES_BY_CODE.getOrDefault(errorCode, "other"), _ -> new LongAdder())
                .increment();
        countRefusal(errorCode);
    }

    /** Counts {@code errorCode} if it has a {@link RefusalCause}. */
    void countRefusal(int errorCode) {
        RefusalCause cause = switch (errorCode) {
            case ErrorCode.OVERLOADED -> RefusalCause.OVERLOADED;
            case ErrorCode.UNAVAILABLE -> RefusalCause.UNAVAILABLE;
            case ErrorCode.READ_TIMEOUT, ErrorCode.WRITE_TIMEOUT -> RefusalCause.TIMEOUT;
            default -> null;
        };
        if (cause != null) {
            refusalCounts.computeIfAbsent(cause, _ -> new LongAdder()).increment();
        }
    }

    long getRefusalCount(RefusalCause cause) {
        LongAdder count = refusalCounts.get(cause);
        return count == null ? 0 : count.sum();
    }

    Map<String, Long> toMap() {
        Map<String, Long> counts = new TreeMap<>();
        countsByName.forEach((name, count) -> counts.put(name, count.sum()));
        return counts;
    }
}

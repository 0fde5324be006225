package io.rangeview.protocol;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import io.rangeview.metrics.RefusalCause;
import java.util.EnumMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import org.agrona.collections.Int2ObjectHashMap;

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

    // An overloaded node counts several hundred thousand errors a second. Neither map changes after the constructor.
    private final Int2ObjectHashMap<LongAdder> countsByCode = new Int2ObjectHashMap<>();
    private final Map<RefusalCause, LongAdder> refusalCounts = new EnumMap<>(RefusalCause.class);
    private final LongAdder otherCount = new LongAdder();

    ErrorCounters() {
        NAMES_BY_CODE.keySet().forEach(code -> countsByCode.put(code, new LongAdder()));
        for (RefusalCause cause : RefusalCause.values()) {
            refusalCounts.put(cause, new LongAdder());
        }
    }

    void countError(int errorCode) {
        countsByCode.getOrDefault(errorCode, otherCount).increment();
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
            requireNonNull(refusalCounts.get(cause)).increment();
        }
    }

    long getRefusalCount(RefusalCause cause) {
        return requireNonNull(refusalCounts.get(cause)).sum();
    }

    Map<String, Long> toMap() {
        Map<String, Long> counts = new TreeMap<>();
        NAMES_BY_CODE.forEach((code, name) ->
                counts.put(name, requireNonNull(countsByCode.get(code)).sum()));
        if (otherCount.sum() > 0) {
            counts.put("other", otherCount.sum());
        }
        return counts;
    }
}

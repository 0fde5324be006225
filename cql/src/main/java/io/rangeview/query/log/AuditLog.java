package io.rangeview.query.log;

import io.rangeview.query.api.ClientState;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.plan.Failures;
import io.rangeview.runtime.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs the changes and the refusals on one port. Every change is logged. Anyone can cause refusals, so those are
 * throttled, by a hash of the event and the address: one failing client then rarely hides another. Thread-safe.
 *
 * <p>A {@code request} is a redacted CQL statement, or the method and path of an admin request.
 */
public final class AuditLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(AuditLog.class);
    private static final int THROTTLE_COUNT = 64;
    private static final int BURST_LINE_COUNT = 20;
    private static final Duration LINE_INTERVAL = Duration.ofSeconds(5);

    private final String portName;
    private final List<LogThrottle> throttles;

    public AuditLog(String portName, Clock clock) {
        this.portName = portName;
        this.throttles = Stream.generate(() -> new LogThrottle(clock, BURST_LINE_COUNT, LINE_INTERVAL))
                .limit(THROTTLE_COUNT)
                .toList();
    }

    /** Logs a statement that changes the schema or a role, or truncates. One that timed out may have been applied. */
    public void logStatement(ClientState client, String request, @Nullable Throwable failure) {
        if (failure == null || !isRejection(failure)) {
            logChange(client.roleName(), client.address(), request, LogFields.formatOutcome(failure));
        }
    }

    public void logChange(@Nullable String roleName, String clientAddress, String request, String outcome) {
        LOGGER.info(
                "event=change port={} {} outcome={} request={}",
                portName,
                LogFields.formatClient(roleName, clientAddress),
                outcome,
                LogFields.quoteText(request));
    }

    /** Calls {@code requestSupplier} only if the line is logged. */
    public void logDeniedRequest(@Nullable String roleName, String clientAddress, Supplier<String> requestSupplier) {
        logRefusal(
                "request_denied",
                roleName,
                clientAddress,
                () -> " request=" + LogFields.quoteText(requestSupplier.get()));
    }

    /** {@code roleName} must be null unless such a role exists, because a user may type a password as the name. */
    public void logFailedLogin(@Nullable String roleName, String clientAddress) {
        logRefusal("login_failed", roleName, clientAddress, () -> "");
    }

    public void logFailedHandshake(String clientAddress, SSLException failure) {
        String cause = Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
                .map(Throwable::getMessage)
                .filter(Objects::nonNull)
                .distinct()
                .collect(Collectors.joining(": "));
        logRefusal("tls_failed", null, clientAddress, () -> " cause=" + LogFields.quoteText(cause));
    }

    /** Returns whether {@code failure} ended a statement before any part of it was applied. */
    private static boolean isRejection(Throwable failure) {
        if (!(Failures.getCause(failure) instanceof QueryException exception)) {
            return false;
        }
        return switch (exception.getKind()) {
            case SYNTAX, INVALID, CONFIGURATION, ALREADY_EXISTS, UNAUTHORIZED, UNPREPARED -> true;
            default -> false;
        };
    }

    private void logRefusal(
            String event, @Nullable String roleName, String clientAddress, Supplier<String> fieldsSupplier) {
        LogThrottle throttle = throttles.get(Math.floorMod(Objects.hash(event, clientAddress), THROTTLE_COUNT));
        if (throttle.tryAcquirePermit()) {
            LOGGER.warn(
                    "event={} port={} {}{}{}",
                    event,
                    portName,
                    LogFields.formatClient(roleName, clientAddress),
                    fieldsSupplier.get(),
                    throttle.takeSuppressedField());
        }
    }
}

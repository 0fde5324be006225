package io.rangeview.admin.service;

import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import io.rangeview.admin.AdminException;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.CommandOrigin;
import io.rangeview.cluster.CommandResult;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.MetadataService;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Blocking calls to the {@link MetadataService} for request threads. A failure becomes an {@link AdminException}. */
final class MetadataAccess {
    /** The origin of the request that the current thread serves. */
    static final ScopedValue<CommandOrigin> ORIGIN = ScopedValue.newInstance();

    /** Below the client's read timeout, so that the client sees the cause. */
    private static final Duration TIMEOUT = Duration.ofSeconds(15);

    private static final Duration FALLBACK_TIMEOUT = Duration.ofSeconds(1);

    private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(3);

    private final MetadataService service;

    MetadataAccess(MetadataService service) {
        this.service = service;
    }

    ClusterMetadata getLocalCopy() {
        return service.getMetadata();
    }

    ClusterMetadata readLatest() {
        return awaitResult(service.readLatest(), "the metadata group has no reachable leader");
    }

    /** Returns the latest metadata, or the local copy while the metadata group is down. */
    ClusterMetadata readLatestOrLocal() {
        try {
            return awaitResult(service.readLatest(), FALLBACK_TIMEOUT, "no metadata leader");
        } catch (AdminException _) {
            return service.getMetadata();
        }
    }

    CommandResult submitCommand(MetadataCommand command) {
        CommandResult result = awaitResult(
                service.submit(ORIGIN.orElse(CommandOrigin.INTERNAL).wrapCommand(command)),
                "the metadata group did not confirm the request; it may still take effect");
        if (result.equals(CommandResult.UNAUTHORIZED)) {
            throw new AdminException(HTTP_FORBIDDEN, result.message());
        }
        if (!result.isAccepted()) {
            throw new AdminException(HTTP_CONFLICT, result.message());
        }
        return result;
    }

    /** Submits {@code command}, and waits briefly for it. The caller has an error to return, which no failure of this may replace. */
    void submitReport(MetadataCommand command) {
        service.submit(command)
                .handle((_, _) -> true)
                .completeOnTimeout(false, REPORT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    static <T> T awaitResult(CompletableFuture<T> future, String timeoutMessage) {
        return awaitResult(future, TIMEOUT, timeoutMessage);
    }

    static <T> T awaitResult(CompletableFuture<T> future, Duration timeout, String timeoutMessage) {
        try {
            return future.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException _) {
            throw new AdminException(HTTP_UNAVAILABLE, timeoutMessage);
        } catch (ExecutionException exception) {
            Throwable cause = exception.getCause();
            throw new AdminException(
                    HTTP_UNAVAILABLE, cause instanceof TimeoutException ? timeoutMessage : String.valueOf(cause));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new AdminException(HTTP_UNAVAILABLE, "the node is stopping");
        }
    }
}

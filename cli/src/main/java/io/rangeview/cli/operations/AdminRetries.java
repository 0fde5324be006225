package io.rangeview.cli.operations;

import io.rangeview.admin.AdminException;
import io.rangeview.cli.console.Poller;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Repeats admin requests that the node answers with {@link AdminException#HTTP_TOO_EARLY}. */
final class AdminRetries {
    private AdminRetries() {}

    /** @param condition see {@link Poller#waitUntil} */
    static <T> T repeatUntilAccepted(PrintWriter progressOutput, String condition, Supplier<T> request)
            throws InterruptedException {
        List<T> responses = new ArrayList<>();
        new Poller(progressOutput).waitUntil(condition, Poller.NO_TIMEOUT, () -> {
            try {
                responses.add(request.get());
                return Optional.empty();
            } catch (AdminException failure) {
                if (failure.getStatusCode() != AdminException.HTTP_TOO_EARLY) {
                    throw failure;
                }
                return Optional.of(String.valueOf(failure.getMessage()));
            }
        });
        return responses.getFirst();
    }
}

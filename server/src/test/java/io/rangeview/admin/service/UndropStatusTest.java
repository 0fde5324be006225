package io.rangeview.admin.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.rangeview.admin.AdminException;
import io.rangeview.request.RequestException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Status 409 promises that nothing has changed. */
final class UndropStatusTest {
    @ParameterizedTest
    @CsvSource({"TIMEOUT, 503", "INVALID, 409"})
    void onlyARefusalIsAConflict(RequestException.Kind kind, int expectedStatus) {
        CompletableFuture<?> change = CompletableFuture.failedFuture(new RequestException(kind, "the cause"))
                .thenApply(result -> result);

        AdminException failure =
                catchThrowableOfType(AdminException.class, () -> BackupOperations.awaitStep(change, "no answer"));

        assertThat(failure).hasMessageContaining("the cause");
        assertThat(failure.getStatusCode()).isEqualTo(expectedStatus);
    }
}

package io.rangeview.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LoginQueueTest {
    @Test
    void queuedLoginsHoldAtMostHalfOfTheConnections() {
        CompletableFuture<Boolean> threadStart = new CompletableFuture<>();
        CompletableFuture<Boolean> threadRelease = new CompletableFuture<>();
        try (LoginQueue queue = new LoginQueue("test-login", 1, 64)) {
            var _ = queue.submitCheck(
                    "outdated", "192.0.2.1", () -> threadStart.complete(true) && threadRelease.join());
            threadStart.join();
            List<CompletableFuture<Boolean>> checks = Stream.generate(
                            () -> queue.submitCheck("outdated", "192.0.2.1", () -> false))
                    .limit(64)
                    .toList();
            threadRelease.complete(true);

            assertThat(checks)
                    .filteredOn(CompletableFuture::isCompletedExceptionally)
                    .hasSize(32);
        }
    }

    @ParameterizedTest
    @CsvSource({"dispatcher, 192.0.2.1", "outdated, 192.0.2.2"})
    void loginOfAnotherRoleOrAddressOvertakesAFullQueue(String roleName, String clientAddress) {
        CompletableFuture<Boolean> threadStart = new CompletableFuture<>();
        CompletableFuture<Boolean> threadRelease = new CompletableFuture<>();
        AtomicInteger checkCount = new AtomicInteger();
        try (LoginQueue queue = new LoginQueue("test-login", 1)) {
            var _ = queue.submitCheck(
                    "outdated", "192.0.2.1", () -> threadStart.complete(true) && threadRelease.join());
            threadStart.join();
            List<CompletableFuture<Integer>> repeatedChecks = new ArrayList<>();
            for (int index = 0; index < LoginQueue.MAX_QUEUED_LOGINS; index++) {
                repeatedChecks.add(queue.submitCheck("outdated", "192.0.2.1", checkCount::getAndIncrement));
            }

            CompletableFuture<Integer> check = queue.submitCheck(roleName, clientAddress, checkCount::getAndIncrement);
            threadRelease.complete(true);

            assertThat(check.join()).as("checks that ran before it").isZero();
            assertThat(repeatedChecks)
                    .filteredOn(CompletableFuture::isCompletedExceptionally)
                    .containsExactly(repeatedChecks.getLast());
        }
    }
}

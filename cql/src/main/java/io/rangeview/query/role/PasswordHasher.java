package io.rangeview.query.role;

import io.rangeview.cluster.role.PasswordHash;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.parse.RoleStatement.Password;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.random.RandomGenerator;

/** Hashes passwords on {@code executor}, because each takes tens of milliseconds. Thread-safe. */
public final class PasswordHasher {
    private static final int MAX_PENDING_COUNT = 16;

    private final Executor executor;
    private final RandomGenerator random;
    private final Semaphore permits = new Semaphore(MAX_PENDING_COUNT);

    public PasswordHasher(Executor executor, RandomGenerator random) {
        this.executor = executor;
        this.random = random;
    }

    CompletableFuture<PasswordHash> hashPassword(Password password) {
        if (!permits.tryAcquire()) {
            throw new QueryException(
                    QueryException.Kind.OVERLOADED, MAX_PENDING_COUNT + " password changes are already in progress");
        }
        return CompletableFuture.supplyAsync(() -> PasswordHash.create(password.text(), random), executor)
                .whenComplete((_, _) -> permits.release());
    }
}

package io.rangeview.protocol;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.rangeview.cluster.role.PasswordHash;
import io.rangeview.cluster.role.Role;
import io.rangeview.coordinator.Database;
import io.rangeview.query.system.MetadataRefresh;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Checks passwords. Hashing is slow by design, so it runs on its own threads, behind a bounded queue. Thread-safe. */
final class Authenticator implements AutoCloseable {
    /** The name under which drivers know SASL PLAIN. */
    static final String CLASS_NAME = "org.apache.cassandra.auth.PasswordAuthenticator";

    static final int MAX_QUEUED_LOGINS = 64;
    private static final int THREAD_COUNT = 2;
    private static final int THREAD_IDLE_SECONDS = 30;

    enum Outcome {
        SUPERUSER,
        ROLE,
        REFUSED,
        OVERLOADED
    }

    private final Database database;
    private final @Nullable Credentials superuser;
    private final ThreadPoolExecutor hashExecutor = new ThreadPoolExecutor(
            THREAD_COUNT,
            THREAD_COUNT,
            THREAD_IDLE_SECONDS,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED_LOGINS),
            new DefaultThreadFactory("cql-login", true));

    Authenticator(Database database, @Nullable Credentials superuser) {
        this.database = database;
        this.superuser = superuser;
        hashExecutor.allowCoreThreadTimeOut(true);
    }

    CompletableFuture<Outcome> checkCredentials(Credentials credentials) {
        if (superuser != null
                && superuser.name().equals(credentials.name())
                && MessageDigest.isEqual(encodePassword(credentials), encodePassword(superuser))) {
            return CompletableFuture.completedFuture(Outcome.SUPERUSER);
        }
        return MetadataRefresh.tryRefresh(database).thenCompose(_ -> submitRoleCheck(credentials));
    }

    @Override
    public void close() {
        hashExecutor.shutdownNow();
    }

    private CompletableFuture<Outcome> submitRoleCheck(Credentials credentials) {
        try {
            return CompletableFuture.supplyAsync(() -> checkRole(credentials), hashExecutor);
        } catch (RejectedExecutionException _) {
            return CompletableFuture.completedFuture(Outcome.OVERLOADED);
        }
    }

    private Outcome checkRole(Credentials credentials) {
        boolean isSuperuserName = superuser != null && superuser.name().equals(credentials.name());
        Role role = isSuperuserName ? null : database.getMetadata().findRole(credentials.name());
        PasswordHash hash = role == null ? null : role.findLoginHash();
        if (hash == null) {
            // Takes as long as a wrong password, so that the delay does not reveal which names exist.
            PasswordHash.create(credentials.password(), new SecureRandom());
            return Outcome.REFUSED;
        }
        return hash.matchesPassword(credentials.password()) ? Outcome.ROLE : Outcome.REFUSED;
    }

    private static byte[] encodePassword(Credentials credentials) {
        return credentials.password().getBytes(StandardCharsets.UTF_8);
    }
}

package io.rangeview.protocol;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.rangeview.coordinator.Database;
import io.rangeview.query.log.AuditLog;
import io.rangeview.query.system.MetadataRefresh;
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
    private final @Nullable Superuser superuser;
    private final LoginVerifier verifier;
    private final ThreadPoolExecutor hashExecutor = new ThreadPoolExecutor(
            THREAD_COUNT,
            THREAD_COUNT,
            THREAD_IDLE_SECONDS,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED_LOGINS),
            new DefaultThreadFactory("cql-login", true));

    Authenticator(Database database, @Nullable Superuser superuser, AuditLog auditLog) {
        this.database = database;
        this.superuser = superuser;
        this.verifier = new LoginVerifier(superuser, auditLog, THREAD_COUNT);
        hashExecutor.allowCoreThreadTimeOut(true);
    }

    CompletableFuture<Outcome> checkCredentials(Credentials credentials, String clientAddress) {
        if (superuser == null || !verifier.isSuperuserName(credentials.name())) {
            return MetadataRefresh.tryRefresh(database).thenCompose(_ -> submitCheck(credentials, clientAddress));
        }
        return superuser.matchesClearPassword(credentials.password())
                ? CompletableFuture.completedFuture(Outcome.SUPERUSER)
                : submitCheck(credentials, clientAddress);
    }

    @Override
    public void close() {
        hashExecutor.shutdownNow();
        hashExecutor.close();
    }

    private CompletableFuture<Outcome> submitCheck(Credentials credentials, String clientAddress) {
        try {
            return CompletableFuture.supplyAsync(() -> verifyLogin(credentials, clientAddress), hashExecutor);
        } catch (RejectedExecutionException _) {
            return CompletableFuture.completedFuture(Outcome.OVERLOADED);
        }
    }

    private Outcome verifyLogin(Credentials credentials, String clientAddress) {
        if (!verifier.verifyLogin(credentials, database.getMetadata(), clientAddress)) {
            return Outcome.REFUSED;
        }
        return verifier.isSuperuserName(credentials.name()) ? Outcome.SUPERUSER : Outcome.ROLE;
    }
}

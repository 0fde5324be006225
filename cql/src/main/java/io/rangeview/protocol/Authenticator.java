package io.rangeview.protocol;

import io.rangeview.cluster.role.Role;
import io.rangeview.cluster.role.RoleSnapshot;
import io.rangeview.coordinator.Database;
import io.rangeview.query.log.AuditLog;
import io.rangeview.query.system.MetadataRefresh;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/** Checks the logins on the CQL port. Thread-safe. */
final class Authenticator implements AutoCloseable {
    /** The name under which drivers know SASL PLAIN. */
    static final String CLASS_NAME = "org.apache.cassandra.auth.PasswordAuthenticator";

    private static final int THREAD_COUNT = 2;

    sealed interface Outcome {
        /** {@code role} is null for the built-in superuser. */
        record Accepted(@Nullable Role role) implements Outcome {}

        record Refused() implements Outcome {}

        /** The node cannot check the password now. */
        record Unavailable(String cause) implements Outcome {}
    }

    private final Database database;
    private final @Nullable Superuser superuser;
    private final LoginVerifier verifier;
    private final LoginQueue queue = new LoginQueue("cql-login", THREAD_COUNT);

    Authenticator(Database database, @Nullable Superuser superuser, AuditLog auditLog) {
        this.database = database;
        this.superuser = superuser;
        this.verifier = new LoginVerifier(superuser, auditLog);
    }

    CompletableFuture<Outcome> checkCredentials(Credentials credentials, String clientAddress) {
        if (superuser == null || !verifier.isSuperuserName(credentials.name())) {
            return MetadataRefresh.tryRefresh(database)
                    .thenCompose(_ -> database.awaitRoleConfirmation())
                    .thenCompose(_ -> submitCheck(credentials, clientAddress));
        }
        return superuser.matchesClearPassword(credentials.password())
                ? CompletableFuture.completedFuture(new Outcome.Accepted(null))
                : submitCheck(credentials, clientAddress);
    }

    @Override
    public void close() {
        queue.close();
    }

    private CompletableFuture<Outcome> submitCheck(Credentials credentials, String clientAddress) {
        return queue.submitCheck(credentials.name(), clientAddress, () -> verifyLogin(credentials, clientAddress))
                .exceptionally(failure -> failure instanceof RejectedExecutionException
                        ? new Outcome.Unavailable(LoginQueue.OVERFLOW_CAUSE)
                        : new Outcome.Refused());
    }

    private Outcome verifyLogin(Credentials credentials, String clientAddress) {
        RoleSnapshot roles = database.getRoles();
        boolean isSuperuser = verifier.isSuperuserName(credentials.name());
        if (!isSuperuser && !roles.isConfirmed()) {
            return new Outcome.Unavailable(RoleSnapshot.UNCONFIRMED_CAUSE);
        }
        if (!isSuperuser && roles.isLoginSuspended(credentials.name())) {
            return new Outcome.Unavailable(RoleSnapshot.SUSPENDED_CAUSE);
        }
        Role role = isSuperuser ? null : roles.findRole(credentials.name());
        return verifier.verifyLogin(credentials, role, clientAddress)
                ? new Outcome.Accepted(role)
                : new Outcome.Refused();
    }
}

package io.rangeview.protocol;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.role.Role;
import io.rangeview.query.log.AuditLog;
import org.jspecify.annotations.Nullable;

/** Checks the logins on one port, and logs those that fail. Thread-safe. It blocks, so no event loop may call it. */
public final class LoginVerifier {
    private final @Nullable Superuser superuser;
    private final AuditLog auditLog;
    private final PasswordVerifier passwords;

    /** At most {@code maxConcurrentHashes} callers hash at a time. */
    public LoginVerifier(@Nullable Superuser superuser, AuditLog auditLog, int maxConcurrentHashes) {
        this.superuser = superuser;
        this.auditLog = auditLog;
        this.passwords = new PasswordVerifier(maxConcurrentHashes);
    }

    /** The superuser hides a role of the same name. */
    public boolean isSuperuserName(String name) {
        return superuser != null && superuser.name().equals(name);
    }

    /** Returns whether {@code credentials} are those of the superuser, or of a role in {@code metadata} that can log in. */
    public boolean verifyLogin(Credentials credentials, ClusterMetadata metadata, String clientAddress) {
        String name = credentials.name();
        Role role = metadata.findRole(name);
        boolean isValid = matchesPassword(credentials, role);
        if (!isValid) {
            auditLog.logFailedLogin(role != null || isSuperuserName(name) ? name : null, clientAddress);
        }
        return isValid;
    }

    private boolean matchesPassword(Credentials credentials, @Nullable Role role) {
        String password = credentials.password();
        if (superuser != null && isSuperuserName(credentials.name())) {
            return superuser.matchesClearPassword(password)
                    || passwords.matchesPassword(superuser.passwordHash(), password);
        }
        return passwords.matchesPassword(role == null ? null : role.findLoginHash(), password);
    }
}

package io.rangeview.protocol;

import io.rangeview.cluster.role.PasswordHash;
import io.rangeview.cluster.role.Role;
import io.rangeview.query.log.AuditLog;
import org.jspecify.annotations.Nullable;

/** Checks the logins on one port, and logs those that fail. Thread-safe. It blocks, so no event loop may call it. */
public final class LoginVerifier {
    private final @Nullable Superuser superuser;
    private final AuditLog auditLog;
    private final PasswordVerifier passwords;

    public LoginVerifier(@Nullable Superuser superuser, AuditLog auditLog) {
        this.superuser = superuser;
        this.auditLog = auditLog;
        this.passwords = new PasswordVerifier();
    }

    /** The superuser hides a role of the same name. */
    public boolean isSuperuserName(String name) {
        return superuser != null && superuser.name().equals(name);
    }

    /** Returns whether {@code credentials} are those of the superuser, or of {@code role} and that can log in. */
    public boolean verifyLogin(Credentials credentials, @Nullable Role role, String clientAddress) {
        String name = credentials.name();
        boolean isValid = isKnownValid(credentials, role)
                || passwords.matchesPassword(findHash(name, role), credentials.password());
        if (!isValid) {
            auditLog.logFailedLogin(role != null || isSuperuserName(name) ? name : null, clientAddress);
        }
        return isValid;
    }

    /** Returns whether {@code credentials} are valid without the cost of a hash. */
    public boolean isKnownValid(Credentials credentials, @Nullable Role role) {
        String password = credentials.password();
        return (superuser != null && isSuperuserName(credentials.name()) && superuser.matchesClearPassword(password))
                || passwords.isRemembered(findHash(credentials.name(), role), password);
    }

    private @Nullable PasswordHash findHash(String name, @Nullable Role role) {
        if (superuser != null && isSuperuserName(name)) {
            return superuser.passwordHash();
        }
        return role == null ? null : role.findLoginHash();
    }
}

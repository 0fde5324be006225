package io.rangeview.query.parse;

import io.rangeview.cluster.role.Grant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement about roles. {@code isConditional} means {@code IF EXISTS} or {@code IF NOT EXISTS}. */
public sealed interface RoleStatement extends Statement {
    /** A password in clear text. */
    record Password(String text) {
        @Override
        public String toString() {
            return "Password[redacted]";
        }
    }

    /** The {@code WITH} clause. An absent option is null. */
    record Options(
            @Nullable Password password,
            @Nullable Boolean canLogin,
            @Nullable Boolean isSuperuser,
            @Nullable Boolean hasLowPriority) {
        public boolean isPasswordOnly() {
            return canLogin == null && isSuperuser == null && hasLowPriority == null;
        }
    }

    record CreateRole(String roleName, boolean isConditional, Options options) implements RoleStatement {}

    record AlterRole(String roleName, boolean isConditional, Options options) implements RoleStatement {}

    record DropRole(String roleName, boolean isConditional) implements RoleStatement {}

    /** {@code GRANT} or {@code REVOKE}. */
    record ChangeGrants(String roleName, List<Grant> grants, boolean isRevocation) implements RoleStatement {}

    record ListRoles() implements RoleStatement {}
}

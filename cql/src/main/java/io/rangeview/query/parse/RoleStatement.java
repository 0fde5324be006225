package io.rangeview.query.parse;

import io.rangeview.cluster.role.Grant;
import java.util.List;

/** A statement about roles. {@code isConditional} means {@code IF EXISTS} or {@code IF NOT EXISTS}. */
public sealed interface RoleStatement extends Statement {
    /** A password in clear text. */
    record Password(String text) {
        @Override
        public String toString() {
            return "Password[redacted]";
        }
    }

    record CreateRole(String roleName, boolean isConditional, Password password, boolean isSuperuser)
            implements RoleStatement {}

    record AlterRole(String roleName, boolean isConditional, Password password) implements RoleStatement {}

    record DropRole(String roleName, boolean isConditional) implements RoleStatement {}

    /** {@code GRANT} or {@code REVOKE}. */
    record ChangeGrants(String roleName, List<Grant> grants, boolean isRevocation) implements RoleStatement {}

    record ListRoles() implements RoleStatement {}
}

package io.rangeview.cluster.role;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class MissedRevocationTest {
    private static final Grant READ = new Grant(Permission.READ, "freight");
    private static final Grant WRITE = new Grant(Permission.WRITE, "freight");
    private static final Grant SCHEMA = new Grant(Permission.SCHEMA, "freight");
    private static final Grant ADMIN = new Grant(Permission.ADMIN, "freight");
    private static final Role CLERK = new Role("clerk", createHash("old"), List.of(READ)).withId(7);

    @Test
    void dropKeepsRolesThatWereCreatedSinceTheRecovery() {
        Role other = new Role("other", null, List.of(), false).withId(1_000_001);
        Role successor = CLERK.withId(1_000_002);

        assertThat(mergeRoles(CLERK, List.of(), List.of(CLERK, other))).containsExactly(other);
        assertThat(mergeRoles(CLERK, List.of(), List.of(successor))).containsExactly(successor);
    }

    @Test
    void revocationKeepsGrantsSinceTheRecoveryAndAddsNoLostOne() {
        List<Role> roles = mergeRoles(
                CLERK, List.of(CLERK.withGrants(List.of(SCHEMA))), List.of(CLERK.withGrants(List.of(READ, WRITE))));

        assertThat(roles).containsExactly(CLERK.withGrants(List.of(WRITE)));
    }

    @Test
    void revocationOfOnePermissionSplitsAnAdminGrant() {
        Role owner = CLERK.withGrants(List.of(ADMIN));
        Role splitOwner = CLERK.withGrants(List.of(READ, SCHEMA));

        assertThat(mergeRoles(owner, List.of(splitOwner), List.of(owner))).containsExactly(splitOwner);
        assertThat(mergeRoles(owner, List.of(splitOwner), List.of(CLERK.withGrants(List.of(WRITE, SCHEMA)))))
                .containsExactly(CLERK.withGrants(List.of(SCHEMA)));
    }

    @Test
    void missedPasswordReplacesOnlyThatOfTheRecoveryPoint() {
        Role missed = CLERK.withOptions(createHash("missed"), null, null, null);
        Role latest = CLERK.withOptions(createHash("latest"), null, null, null);

        assertThat(mergeRoles(CLERK, List.of(missed), List.of(CLERK))).containsExactly(missed);
        assertThat(mergeRoles(CLERK, List.of(missed), List.of(latest))).containsExactly(latest);
    }

    @Test
    void loginAndSuperuserAreRevokedButNotGranted() {
        Role superuser = CLERK.withOptions(null, true, true, null);
        Role disabled = CLERK.withOptions(null, false, false, null);

        assertThat(mergeRoles(superuser, List.of(disabled), List.of(superuser))).containsExactly(disabled);
        assertThat(MissedRevocation.listRevocations(List.of(disabled), List.of(superuser)))
                .isEmpty();
    }

    private static List<Role> mergeRoles(Role oldRole, List<Role> survivorRoles, List<Role> currentRoles) {
        List<MissedRevocation> revocations = MissedRevocation.listRevocations(List.of(oldRole), survivorRoles);
        List<Role> roles = MissedRevocation.applyRevocations(revocations, currentRoles);
        assertThat(revocations).noneMatch(revocation -> revocation.changesRoles(roles));
        return roles;
    }

    private static PasswordHash createHash(String hash) {
        return new PasswordHash(1, "salt", hash);
    }
}

package io.rangeview.cluster.role;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * An undo log of the roles. It is replicated metadata, so it has the changes that no archiver has observed. Times are those of the
 * metadata entries. See journal/design/point-in-time-restore.md.
 *
 * @param version the metadata version of the last change, or of the log's start
 * @param startMillis the log has all changes after this time
 * @param changes in log order
 */
public record RoleHistory(long version, long startMillis, List<Change> changes) {
    /** Every node rewrites the log with each version of the metadata. Apply depends on this value. */
    public static final int MAX_CHANGE_COUNT = 4096;

    /**
     * The change of one role.
     *
     * @param oldRole with only those grants that the change removed; null if the change created the role
     */
    public record Change(
            long timeMillis, String name, @Nullable Role oldRole, List<Grant> addedGrants) {}

    /** The roles of one metadata version, with the log that ends at them. */
    public record Snapshot(List<Role> roles, RoleHistory history) {
        /** Returns the roles at {@code timeMicros}, or null if the log starts later. */
        public @Nullable List<Role> findRoles(long timeMicros) {
            if (timeMicros <= TimeUnit.MILLISECONDS.toMicros(history.startMillis)) {
                return null;
            }
            Map<String, Role> rolesByName = indexByName(roles);
            for (Change change : history.listChangesFrom(history.countChangesBefore(timeMicros))
                    .reversed()) {
                rolesByName.compute(change.name, (_, role) -> undoChange(change, role));
            }
            return List.copyOf(rolesByName.values());
        }
    }

    public RoleHistory {
        changes = List.copyOf(changes);
    }

    /** Appends the differences of {@code newRoles} from {@code oldRoles}, and drops the oldest changes beyond the limit. */
    public RoleHistory withChanges(long newVersion, long timeMillis, List<Role> oldRoles, List<Role> newRoles) {
        if (oldRoles.equals(newRoles)) {
            return this;
        }
        List<Change> newChanges = new ArrayList<>(changes);
        Map<String, Role> droppedRoles = indexByName(oldRoles);
        for (Role role : newRoles) {
            Role oldRole = droppedRoles.remove(role.name());
            if (oldRole == null) {
                newChanges.add(new Change(timeMillis, role.name(), null, List.of()));
            } else if (!oldRole.equals(role)) {
                newChanges.add(new Change(
                        timeMillis,
                        role.name(),
                        oldRole.withGrants(subtractGrants(oldRole.grants(), role.grants())),
                        subtractGrants(role.grants(), oldRole.grants())));
            }
        }
        droppedRoles.forEach((name, role) -> newChanges.add(new Change(timeMillis, name, role, List.of())));
        return new RoleHistory(newVersion, startMillis, newChanges)
                .withoutFirstChanges(Math.max(0, newChanges.size() - MAX_CHANGE_COUNT));
    }

    public RoleHistory withoutChangesBefore(long timeMicros) {
        return withoutFirstChanges(countChangesBefore(timeMicros));
    }

    private RoleHistory withoutFirstChanges(int changeCount) {
        return changeCount == 0
                ? this
                : new RoleHistory(version, changes.get(changeCount - 1).timeMillis, listChangesFrom(changeCount));
    }

    private List<Change> listChangesFrom(int index) {
        return changes.subList(index, changes.size());
    }

    /** Times can fall between leaders. A change that precedes {@code timeMicros} includes all earlier ones in the log. */
    private int countChangesBefore(long timeMicros) {
        int changeCount = changes.size();
        while (changeCount > 0
                && TimeUnit.MILLISECONDS.toMicros(changes.get(changeCount - 1).timeMillis) >= timeMicros) {
            changeCount--;
        }
        return changeCount;
    }

    private static @Nullable Role undoChange(Change change, @Nullable Role newRole) {
        if (change.oldRole == null || newRole == null) {
            return change.oldRole;
        }
        List<Grant> grants = new ArrayList<>(subtractGrants(newRole.grants(), change.addedGrants));
        grants.addAll(change.oldRole.grants());
        return change.oldRole.withGrants(grants);
    }

    private static List<Grant> subtractGrants(List<Grant> grants, List<Grant> excludedGrants) {
        Set<Grant> excludedSet = Set.copyOf(excludedGrants);
        return grants.stream().filter(grant -> !excludedSet.contains(grant)).toList();
    }

    private static Map<String, Role> indexByName(List<Role> roles) {
        Map<String, Role> rolesByName = new LinkedHashMap<>();
        roles.forEach(role -> rolesByName.put(role.name(), role));
        return rolesByName;
    }
}

package io.rangeview.cluster.role;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * An undo log of the roles. It is replicated metadata, so it has the changes that no archiver has observed. Times are those of the
 * metadata entries. An entry of a leader with an unsynchronized clock is only known to be between its synchronized neighbours.
 * See journal/design/point-in-time-restore.md.
 *
 * @param version the metadata version of the last change, or of the log's start
 * @param startMillis the log has all changes after this time
 * @param synchronizedMillis the time of the last synchronized entry, or 0
 * @param changes in log order
 */
public record RoleHistory(long version, long startMillis, long synchronizedMillis, List<Change> changes) {
    /** The time of an unsynchronized entry, until a synchronized one follows. */
    public static final long UNKNOWN_MILLIS = Long.MAX_VALUE;

    /** Every node rewrites the log with each version of the metadata. Apply depends on this value. */
    public static final int MAX_CHANGE_COUNT = 4096;

    /**
     * The change of one role, between {@code earliestMillis} and {@code latestMillis}.
     *
     * @param oldRole with only those grants that the change removed; null if the change created the role
     */
    public record Change(
            long earliestMillis,
            long latestMillis,
            String name,
            @Nullable Role oldRole,
            List<Grant> addedGrants) {
        private Change withUpperBound(long timeMillis) {
            return latestMillis == UNKNOWN_MILLIS
                    ? new Change(earliestMillis, timeMillis, name, oldRole, addedGrants)
                    : this;
        }
    }

    /** The roles of one metadata version, with the log that ends at them. */
    public record Snapshot(List<Role> roles, RoleHistory history) {
        /** Returns the roles at {@code timeMicros}, or null if the log does not determine them. */
        public @Nullable List<Role> findRoles(long timeMicros) {
            if (history.findGapEndMillis(timeMicros).isPresent()) {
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

    public static RoleHistory createEmpty(long version, long timeMillis) {
        return new RoleHistory(version, timeMillis, timeMillis == UNKNOWN_MILLIS ? 0 : timeMillis, List.of());
    }

    /** Returns the end of the interval around {@code timeMicros} in which the roles are unknown, if there is one. It can be {@link #UNKNOWN_MILLIS}. */
    public OptionalLong findGapEndMillis(long timeMicros) {
        long timeMillis = Math.ceilDiv(timeMicros, TimeUnit.MILLISECONDS.toMicros(1));
        return timeMillis <= startMillis
                ? OptionalLong.of(startMillis)
                : changes.stream()
                        .filter(change -> change.earliestMillis < timeMillis && timeMillis <= change.latestMillis)
                        .mapToLong(Change::latestMillis)
                        .max();
    }

    /** Returns the log after an entry of {@code timeMillis}, which can be {@link #UNKNOWN_MILLIS}. */
    public RoleHistory withChanges(long newVersion, long timeMillis, List<Role> oldRoles, List<Role> newRoles) {
        RoleHistory history = timeMillis == UNKNOWN_MILLIS ? this : withSynchronizedTime(newVersion, timeMillis);
        return oldRoles.equals(newRoles) ? history : history.appendChanges(newVersion, timeMillis, oldRoles, newRoles);
    }

    private RoleHistory withSynchronizedTime(long newVersion, long timeMillis) {
        if ((changes.isEmpty() ? startMillis : changes.getLast().latestMillis) != UNKNOWN_MILLIS) {
            return new RoleHistory(version, startMillis, timeMillis, changes);
        }
        return new RoleHistory(
                newVersion,
                startMillis == UNKNOWN_MILLIS ? timeMillis : startMillis,
                timeMillis,
                changes.stream()
                        .map(change -> change.withUpperBound(timeMillis))
                        .toList());
    }

    /** Appends the differences of {@code newRoles} from {@code oldRoles}, and drops the oldest changes beyond the limit. */
    private RoleHistory appendChanges(long newVersion, long timeMillis, List<Role> oldRoles, List<Role> newRoles) {
        List<Change> newChanges = new ArrayList<>(changes);
        Map<String, Role> droppedRoles = indexByName(oldRoles);
        for (Role role : newRoles) {
            Role oldRole = droppedRoles.remove(role.name());
            if (oldRole == null) {
                newChanges.add(new Change(synchronizedMillis, timeMillis, role.name(), null, List.of()));
            } else if (!oldRole.equals(role)) {
                newChanges.add(new Change(
                        synchronizedMillis,
                        timeMillis,
                        role.name(),
                        oldRole.withGrants(subtractGrants(oldRole.grants(), role.grants())),
                        subtractGrants(role.grants(), oldRole.grants())));
            }
        }
        droppedRoles.forEach(
                (name, role) -> newChanges.add(new Change(synchronizedMillis, timeMillis, name, role, List.of())));
        return new RoleHistory(newVersion, startMillis, synchronizedMillis, newChanges)
                .withoutFirstChanges(Math.max(0, newChanges.size() - MAX_CHANGE_COUNT));
    }

    public RoleHistory withoutChangesBefore(long timeMicros) {
        return withoutFirstChanges(countChangesBefore(timeMicros));
    }

    private RoleHistory withoutFirstChanges(int changeCount) {
        return changeCount == 0
                ? this
                : new RoleHistory(
                        version,
                        changes.get(changeCount - 1).latestMillis,
                        synchronizedMillis,
                        listChangesFrom(changeCount));
    }

    private List<Change> listChangesFrom(int index) {
        return changes.subList(index, changes.size());
    }

    /** Times can fall between leaders. A change that precedes {@code timeMicros} includes all earlier ones in the log. */
    private int countChangesBefore(long timeMicros) {
        int changeCount = changes.size();
        while (changeCount > 0
                && TimeUnit.MILLISECONDS.toMicros(changes.get(changeCount - 1).latestMillis) >= timeMicros) {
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

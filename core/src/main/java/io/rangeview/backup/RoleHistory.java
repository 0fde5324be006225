package io.rangeview.backup;

import static java.util.Objects.requireNonNullElse;

import io.rangeview.cluster.role.Role;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The recent versions of the roles, by the cluster time at which an archive's driver first saw each. */
final class RoleHistory {
    private static final int MAX_VERSION_COUNT = 1024;

    private final NavigableMap<Long, List<Role>> rolesByMicros = new TreeMap<>();

    void recordRoles(long nowMicros, List<Role> roles) {
        if (rolesByMicros.isEmpty() || !rolesByMicros.lastEntry().getValue().equals(roles)) {
            rolesByMicros.put(
                    rolesByMicros.isEmpty() ? nowMicros : Math.max(nowMicros, rolesByMicros.lastKey() + 1), roles);
        }
        if (rolesByMicros.size() > MAX_VERSION_COUNT) {
            rolesByMicros.pollFirstEntry();
        }
    }

    /** Returns a new map of the version that was current at {@code startMicros}, and all later ones. */
    Map<Long, List<Role>> listVersionsSince(long startMicros) {
        return new TreeMap<>(
                rolesByMicros.tailMap(requireNonNullElse(rolesByMicros.floorKey(startMicros), startMicros)));
    }
}

package io.rangeview.cluster.role;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RoleHistoryTest {
    private final Random random = new Random(1);

    @Test
    void returnsRolesOfEachTimeAfterLastTrimmedChange() {
        List<List<Role>> rolesByMillis = new ArrayList<>(List.of(createRandomRoles()));
        var history = RoleHistory.createEmpty(1, 0);
        for (int timeMillis = 1; timeMillis <= 100; timeMillis++) {
            List<Role> roles = createRandomRoles();
            history = history.withChanges(timeMillis + 1, timeMillis, rolesByMillis.getLast(), roles);
            rolesByMillis.add(roles);
        }

        RoleHistory.Snapshot snapshot = Json.decode(
                Json.encode(new RoleHistory.Snapshot(rolesByMillis.getLast(), history.withoutChangesBefore(20_001))),
                RoleHistory.Snapshot.class);

        assertThat(snapshot.findRoles(20_000)).isNull();
        for (int timeMillis = 20; timeMillis <= 100; timeMillis++) {
            assertThat(snapshot.findRoles((timeMillis + 1) * 1000L))
                    .usingRecursiveComparison()
                    .ignoringCollectionOrder()
                    .isEqualTo(rolesByMillis.get(timeMillis));
        }
    }

    @Test
    void returnsNoRolesBetweenSynchronizedEntriesAroundUnsynchronizedChange() {
        List<Role> roles = List.of(new Role("reader", null, List.of(), false));
        RoleHistory openHistory = RoleHistory.createEmpty(1, 0)
                .withChanges(2, 10, List.of(), List.of())
                .withChanges(3, RoleHistory.UNKNOWN_MILLIS, List.of(), roles);
        var snapshot = new RoleHistory.Snapshot(roles, openHistory.withChanges(4, 20, roles, roles));

        assertThat(new RoleHistory.Snapshot(roles, openHistory).findRoles(30_000))
                .isNull();
        assertThat(snapshot.history().version()).isEqualTo(4);
        assertThat(snapshot.findRoles(10_000)).isEmpty();
        assertThat(snapshot.findRoles(10_001)).isNull();
        assertThat(snapshot.findRoles(20_000)).isNull();
        assertThat(snapshot.findRoles(20_001)).isEqualTo(roles);
    }

    private List<Role> createRandomRoles() {
        return IntStream.range(0, 4)
                .filter(_ -> random.nextInt(4) > 0)
                .mapToObj(index -> new Role(
                        "role" + index,
                        new PasswordHash(1, "salt", "hash" + random.nextInt(2)),
                        IntStream.range(0, 3)
                                .filter(_ -> random.nextBoolean())
                                .mapToObj(keyspace -> new Grant(Permission.READ, "keyspace" + keyspace))
                                .toList(),
                        random.nextBoolean()))
                .toList();
    }
}

package io.rangeview.simulation.backup;

import static io.rangeview.simulation.backup.ArchiveFixtures.LOCATION;
import static io.rangeview.simulation.backup.BackupFixtures.getMetadata;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.backup.format.Manifest;
import io.rangeview.cluster.job.BackupOptions;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.schema.Table;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A standby whose primary returns to earlier copies of its disks, or whose location is emptied. */
final class StandbyHistoryTest {
    private static final int NEW_TABLE_ID = 10;

    private final StandbyPair pair = new StandbyPair(1, 8);

    @BeforeEach
    void startStandby() {
        pair.startStandby();
    }

    /** The primary reaches a schema version below or at the standby's. */
    @ParameterizedTest
    @ValueSource(ints = {3, 1})
    void refusesSwitchoverAfterPrimaryHasDiscardedItsSchema(int discardedChangeCount) {
        List<SimulatedDisk> copies = copyDisks();
        for (int index = 0; index < discardedChangeCount; index++) {
            addTable(NEW_TABLE_ID + index, "discarded" + index);
        }
        pair.waitUntilApplied();
        List<Table> expectedTables = getMetadata(pair.standby).schema().tables();
        List<String> expectedRows = BackupFixtures.describeRows(pair.standby, "shipments");

        replaceDisks(copies);
        addTable(NEW_TABLE_ID, "later");
        pair.primary.writeRows(pair.primary.getMachine(0), 20, 2, 10);
        ArchiveFixtures.waitUntilArchived(pair.primary);
        pair.fencePrimary();

        assertThatThrownBy(() -> pair.promoteStandby(false)).hasMessageContaining("earlier copy of its disks");
        pair.promoteStandby(true);
        assertThat(getMetadata(pair.standby).schema().tables()).isEqualTo(expectedTables);
        assertThat(BackupFixtures.describeRows(pair.standby, "shipments")).isEqualTo(expectedRows);
    }

    @Test
    void refusesSwitchoverAfterPrimaryHasReusedIdForOtherKey() {
        reuseViewId(Shipments.createStopView(NEW_TABLE_ID), Shipments.createDepotView(NEW_TABLE_ID));

        assertThatThrownBy(() -> pair.promoteStandby(false)).hasMessageContaining("earlier copy of its disks");
    }

    @Test
    @ExpectedFailure(message = "Expecting code to raise a throwable")
    void refusesSwitchoverAfterPrimaryHasReusedIdForOtherFilter() {
        Table view = Shipments.createDepotView(NEW_TABLE_ID);
        reuseViewId(view, view.withView(view.view().withFilters(List.of(), "")));

        assertThatThrownBy(() -> pair.promoteStandby(false)).hasMessageContaining("earlier copy of its disks");
    }

    @Test
    void followsPrimaryThatHasDiscardedOnlyRows() {
        pair.primary.createView(Shipments.createDepotView(NEW_TABLE_ID));
        List<SimulatedDisk> copies = copyDisks();
        pair.primary.writeRows(pair.primary.getMachine(0), 60, 3, 10);
        pair.waitUntilApplied();

        replaceDisks(copies);
        pair.primary.writeRows(pair.primary.getMachine(0), 20, 2, 10);
        pair.waitUntil(() -> pair.runRequest(
                        pair.primary, control -> control.database().confirmTimeMicros())
                .isPresent());
        pair.fencePrimary();
        pair.promoteStandby(false);

        pair.assertEqualRows();
    }

    @Test
    void continuesFromFirstBackupOfEmptiedLocation() {
        String secondBackupName = Manifest.createBackupName(
                ArchiveFixtures.listBackupNames(pair.primary),
                Instant.EPOCH.plus(ArchiveFixtures.getTimeMicros(pair.primary), ChronoUnit.MICROS));
        BackupFixtures.completeJob(
                pair.primary, JobKind.BACKUP, BackupOptions.createForBackup(LOCATION, secondBackupName, 0));
        pair.waitUntil(() -> pair.getState().position().backupName().equals(secondBackupName));

        pair.causeGap(() -> {
            BackupFixtures.getFiles(pair.primary).clear();
            pair.primary.writeRows(pair.primary.getMachine(0), 20, 2, 10);
        });
        pair.waitUntilApplied();

        assertThat(pair.getState().position().backupName()).startsWith("00000001");
        pair.assertEqualRows();
    }

    /** The first backup after the replacement has a higher schema version than the standby. The primary is then fenced. */
    private void reuseViewId(Table discardedView, Table laterView) {
        List<SimulatedDisk> copies = copyDisks();
        pair.primary.createView(discardedView);
        pair.waitUntilApplied();
        replaceDisks(copies);
        pair.primary.startView(laterView);
        addTable(NEW_TABLE_ID + 1, "later");
        ArchiveFixtures.waitUntilArchived(pair.primary);
        pair.fencePrimary();
    }

    private void addTable(int tableId, String name) {
        BackupFixtures.changeSchema(
                pair.primary,
                getMetadata(pair.primary)
                        .schema()
                        .withTable(Shipments.TABLE.withId(tableId).withName(Shipments.KEYSPACE, name)));
    }

    private List<SimulatedDisk> copyDisks() {
        return pair.primary.getMachines().stream()
                .map(machine -> machine.getDisk().copy())
                .toList();
    }

    private void replaceDisks(List<SimulatedDisk> copies) {
        ShipmentCluster primary = pair.primary;
        for (int index = 0; index < copies.size(); index++) {
            primary.getMachine(index).replaceDisk(copies.get(index));
            primary.getMachine(index).setOldDiskDetectionRequired(false);
        }
        pair.runFor(Duration.ofSeconds(10));
        primary.getMachines().forEach(Machine::start);
        primary.waitUntilHealthy();
    }
}

package io.rangeview.storage.tablet;

import static io.rangeview.storage.DiskTierContract.queueRowReads;
import static io.rangeview.storage.StoreModel.ALL_KEYS;
import static io.rangeview.storage.io.BlockFile.PAGE_BYTES;
import static io.rangeview.storage.tablet.TabletFixture.encodeKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.rangeview.storage.Backlog;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.Family;
import io.rangeview.storage.RowSalvage;
import io.rangeview.storage.StorageException;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.TierSnapshot;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.io.BlockFile;
import io.rangeview.storage.io.SimulatedBlockDirectory;
import io.rangeview.storage.io.SimulatedBlockDirectory.Operation;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Damaged files and failed operations give errors, and never wrong rows. The store has main extents, delta extents and runs. */
final class TabletFaultTest {
    private static final int ROW_COUNT = 1500;

    private final TabletFixture fixture =
            new TabletFixture(1, new TabletOptions(4096, 64 << 10, 48 << 10, 64 << 10, 4 << 20, 64 << 10, 1 << 30));
    private final List<byte[]> keys =
            IntStream.range(0, ROW_COUNT).mapToObj(TabletFixture::encodeKey).toList();

    @BeforeEach
    void writeRows() {
        fixture.writeRows(IntStream.range(0, ROW_COUNT));
        IntStream.range(0, 4).forEach(_ -> fixture.writeRows(fixture.random.ints(60, 0, ROW_COUNT)));
        assertThat(fixture.tier.getSet().getRuns()).isNotEmpty();
        assertThat(fixture.tier.getSet().getTablets())
                .anyMatch(tablet -> !tablet.deltas().isEmpty());
    }

    @Test
    void aFlippedBitInAnyBlockOrIndexIsFound() {
        for (ExtentLocation location : listLocations()) {
            int usedBytes = location.dataBytes() + location.indexBytes();
            for (int start = 0; start < usedBytes; start += PAGE_BYTES) {
                SimulatedBlockDirectory copy = fixture.directory.copyAfterPowerLoss(fixture.random);
                BlockFile file = openFile(copy, location);
                byte[] page = readPage(file, location.offset() + start);
                page[fixture.random.nextInt(Math.min(PAGE_BYTES, usedBytes - start))] ^= (byte) (1 << start % 7);
                file.writeBytes(location.offset() + start, page, PAGE_BYTES);

                assertThatThrownBy(() -> {
                            try (TabletTier tier = fixture.openTier(
                                            fixture.wrappedTier.reopenTier(), copy, new ArrayDeque<>());
                                    TierSnapshot snapshot = tier.getSnapshot()) {
                                fixture.model.assertEqualRecords(snapshot);
                            }
                        })
                        .isInstanceOf(CorruptionException.class);
            }
        }
    }

    @Test
    void aSalvageHidesAnyDamagedBlockOrIndexAndKeepsOnlyCurrentRows() {
        for (ExtentLocation location : listLocations()) {
            for (int start : new int[] {0, location.dataBytes() / 2 / PAGE_BYTES * PAGE_BYTES, location.dataBytes()}) {
                SimulatedBlockDirectory copy = fixture.directory.copyAfterPowerLoss(fixture.random);
                openFile(copy, location).writeBytes(location.offset() + start, new byte[PAGE_BYTES], PAGE_BYTES);
                var damaged = new TabletFixture(2, fixture.options);
                damaged.restart(fixture.wrappedTier.reopenTier(), copy);
                damaged.model.getRecords(Family.ROWS).putAll(fixture.model.getRecords(Family.ROWS));

                damaged.tier.planSalvage(List.of(location.getName())).ifPresent(salvage -> {
                    checkKeptRows(salvage);
                    damaged.writeCheckpoint(salvage.writes());
                });

                damaged.assertLatestRecords();
                damaged.writeRows(IntStream.range(0, ROW_COUNT / 2).map(id -> 2 * id));
                damaged.tier.checkNoFailure();
                damaged.assertLatestRecords();
            }
        }
    }

    @Test
    void aSalvageOfAMainExtentLosesOneBlock() {
        ExtentLocation location = getMainLocation(1);
        copyPage(location, 0, location, 1);
        Throwable failure = catchThrowable(fixture::assertLatestRecords);

        RowSalvage salvage = fixture.tier
                .planSalvage(((CorruptionException) failure).getTableFileNames())
                .orElseThrow();

        assertThat(keys.stream().filter(key -> salvage.lostKeys().getFirst().contains(key)))
                .hasSizeBetween(1, 20);
        assertThat(salvage.lostKeys()).hasSize(1);
    }

    @Test
    void aSalvageOfARunKeepsMostRowsOfTheDamagedInterval() {
        ExtentLocation location = fixture.tier
                .getSet()
                .getRuns()
                .getFirst()
                .segments()
                .getFirst()
                .extent()
                .getLocation();
        copyPage(getMainLocation(0), 0, location, 0);

        RowSalvage salvage =
                fixture.tier.planSalvage(List.of(location.getName())).orElseThrow();
        fixture.writeCheckpoint(salvage.writes());

        assertThat(keys.stream().filter(key -> salvage.lostKeys().getFirst().contains(key)))
                .hasSizeGreaterThan(200);
        assertThat(fixture.model.getRecords(Family.ROWS)).hasSizeBetween(ROW_COUNT - 40, ROW_COUNT - 1);
        fixture.assertLatestRecords();
    }

    @Test
    void aFileCheckFindsADamagedIndexThatIsInMemory() {
        fixture.tier
                .listFileChecks()
                .forEach(check -> assertThat(check.getAsLong()).isNotNegative());
        ExtentLocation location = getMainLocation(1);
        copyPage(location, 0, location, location.dataBytes() / PAGE_BYTES);
        fixture.assertLatestRecords();

        assertThatThrownBy(() -> fixture.tier.listFileChecks().stream()
                        .mapToLong(check -> check.getAsLong())
                        .sum())
                .isInstanceOf(CorruptionException.class);
    }

    @Test
    void anotherBlockOfTheSameExtentIsAnError() {
        copyPage(getMainLocation(0), 1, getMainLocation(0), 0);

        assertAllReadsFail(CorruptionException.class);
    }

    @Test
    void theBlockOfAnotherExtentIsAnError() {
        copyPage(getMainLocation(1), 0, getMainLocation(0), 0);

        assertAllReadsFail(CorruptionException.class);
    }

    @Test
    void aFailedReadIsNoAbsence() {
        failOperations(Operation.READ);

        assertAllReadsFail(StorageException.class);
    }

    @Test
    void anIteratorDoesNotContinueAfterAFailedRead() {
        try (TierSnapshot snapshot = fixture.tier.getSnapshot();
                StoreIterator rows =
                        snapshot.openIterator(Family.ROWS, ALL_KEYS.start(), ALL_KEYS.end(), false, false)) {
            failOperations(Operation.READ);
            assertThatThrownBy(rows::next).isInstanceOf(StorageException.class);
            failOperations();

            assertThatThrownBy(rows::next).isInstanceOf(StorageException.class);
        }
    }

    @Test
    void aMergeThatMeetsDamageFailsTheStore() {
        copyPage(getMainLocation(1), 0, getMainLocation(0), 0);

        fixture.writeRows(IntStream.range(10, ROW_COUNT));

        assertThatThrownBy(fixture.tier::checkNoFailure).isInstanceOf(CorruptionException.class);
    }

    @Test
    void mergesContinueOnceTheDiskHasSpaceAgain() {
        WriteSet writes = new WriteSet();
        keys.forEach(key -> writes.put(Family.ROWS, key, fixture.drawBytes(300)));
        fixture.writeCheckpoint(writes);
        fixture.runTasks(1);
        failOperations(Operation.WRITE, Operation.ALLOCATE);
        fixture.runTasks(Integer.MAX_VALUE);
        assertThat(fixture.tier.getBacklog()).isEqualTo(Backlog.NEAR_STALL);
        fixture.tier.checkNoFailure();
        fixture.assertLatestRecords();

        failOperations();
        fixture.tier.refreshStatistics();
        fixture.runTasks(Integer.MAX_VALUE);

        assertThat(fixture.tier.getBacklog()).isEqualTo(Backlog.NONE);
        fixture.restartAfterPowerLoss();
        fixture.assertLatestRecords();
    }

    @Test
    void noCommitFollowsAFailedSync() {
        failOperations(Operation.SYNC);
        Throwable failure = catchThrowable(() -> fixture.writeRows(IntStream.of(1)));
        failOperations();

        assertThat(failure).isInstanceOf(StorageException.class);
        assertThatThrownBy(() -> fixture.writeRows(IntStream.of(2))).isSameAs(failure);
        fixture.restartAfterPowerLoss();
        fixture.assertLatestRecords();
    }

    @Test
    void aSalvageSkipsABadSectorOnlyInANamedFile() {
        ExtentLocation location = getMainLocation(1);
        fixture.directory.setBadSector(location.offset() + PAGE_BYTES);

        assertThatThrownBy(() -> fixture.tier.planSalvage(List.of(location.getName())))
                .isInstanceOfSatisfying(
                        CorruptionException.class,
                        error -> assertThat(error.isReadError()).isTrue());
        RowSalvage salvage = fixture.tier.planSalvage(List.of("tablets-0")).orElseThrow();
        checkKeptRows(salvage);
        fixture.writeCheckpoint(salvage.writes());

        assertThat(fixture.model.getRecords(Family.ROWS)).hasSizeBetween(ROW_COUNT - 20, ROW_COUNT - 1);
        fixture.assertLatestRecords();
    }

    @Test
    void aStoreWithABadSectorInAnIndexOpensForItsSalvage() {
        ExtentLocation location = getMainLocation(1);
        fixture.directory.setBadSector(location.offset() + location.dataBytes());
        fixture.restart(fixture.wrappedTier.reopenTier(), fixture.directory);
        assertAllReadsFail(CorruptionException.class);

        fixture.writeCheckpoint(
                fixture.tier.planSalvage(List.of("tablets-0")).orElseThrow().writes());

        assertThat(fixture.model.getRecords(Family.ROWS)).hasSizeBetween(ROW_COUNT / 2, ROW_COUNT - 1);
        fixture.assertLatestRecords();
    }

    @Test
    void aMissingFileIsDamage() {
        assertThatThrownBy(() ->
                        fixture.restart(fixture.wrappedTier.reopenTier(), new SimulatedBlockDirectory(Runnable::run)))
                .isInstanceOf(CorruptionException.class)
                .hasMessageContaining("tablets-0 is missing");
    }

    @Test
    void refusesAStoreWithRowsOutsideTablets() {
        var wrappedTier = new SimulatedCommitTier();
        WriteSet rows = new WriteSet();
        rows.put(Family.ROWS, encodeKey(1), new byte[1]);
        wrappedTier.commitWrites(rows);

        assertThatThrownBy(() -> fixture.restart(wrappedTier, new SimulatedBlockDirectory(Runnable::run)))
                .hasMessageContaining("has rows outside tablets");
    }

    private void checkKeptRows(RowSalvage salvage) {
        for (WriteSet.Operation operation : salvage.writes().getOperations()) {
            if (operation instanceof WriteSet.Put put) {
                assertThat(put.value())
                        .isEqualTo(fixture.model.getRecords(Family.ROWS).get(put.key()));
            }
        }
    }

    private void assertAllReadsFail(Class<? extends StorageException> type) {
        try (TierSnapshot snapshot = fixture.tier.getSnapshot()) {
            assertThatThrownBy(() -> snapshot.readRows(keys)).isInstanceOf(type);
            assertThatThrownBy(queueRowReads(snapshot, keys)::join).hasCauseInstanceOf(type);
            assertThatThrownBy(() -> fixture.model.assertEqualScans(snapshot, Family.ROWS, ALL_KEYS))
                    .isInstanceOf(type);
        }
    }

    private void failOperations(Operation... operations) {
        fixture.directory.setListener(operation -> {
            if (List.of(operations).contains(operation)) {
                throw new StorageException("injected failure of " + operation);
            }
        });
    }

    private List<ExtentLocation> listLocations() {
        TabletSet set = fixture.tier.getSet();
        return Stream.concat(
                        set.getTablets().stream().flatMap(Tablet::listExtents),
                        set.getRuns().stream().flatMap(run -> run.segments().stream()))
                .map(segment -> segment.extent().getLocation())
                .toList();
    }

    private ExtentLocation getMainLocation(int tabletIndex) {
        return Objects.requireNonNull(
                        fixture.tier.getSet().getTablets().get(tabletIndex).main())
                .getLocation();
    }

    private void copyPage(ExtentLocation source, long sourcePage, ExtentLocation target, long targetPage) {
        byte[] page = readPage(openFile(fixture.directory, source), source.offset() + sourcePage * PAGE_BYTES);
        openFile(fixture.directory, target).writeBytes(target.offset() + targetPage * PAGE_BYTES, page, PAGE_BYTES);
    }

    private static BlockFile openFile(SimulatedBlockDirectory directory, ExtentLocation location) {
        return directory.openFile(ExtentFiles.getFileName(location.fileNumber()));
    }

    private static byte[] readPage(BlockFile file, long offset) {
        byte[] page = new byte[PAGE_BYTES];
        file.readBytes(offset, page, PAGE_BYTES);
        return page;
    }
}

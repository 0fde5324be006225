package io.rangeview.table.apply;

import static io.rangeview.table.apply.ExtendedRange.STOP;
import static io.rangeview.table.apply.ExtendedRange.assign;
import static io.rangeview.table.apply.ExtendedRange.assignText;
import static io.rangeview.table.apply.ExtendedRange.insert;
import static io.rangeview.table.apply.ExtendedRange.withTtl;
import static io.rangeview.table.apply.TestRange.DEPOT;
import static io.rangeview.table.apply.TestRange.NOTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.request.ReadRequest.Selector.Kind;
import io.rangeview.request.RowOperation;
import io.rangeview.schema.Schema;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.command.Command;
import io.rangeview.table.entry.RangeSchema;
import io.rangeview.table.internal.InternalTables;
import io.rangeview.table.row.DriftException;
import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ExpiryTest {
    private static final int INDEX_ID = InternalTables.getExpiryIndexId(TestRange.TABLE_ID);

    private final ExtendedRange range = new ExtendedRange();

    @Test
    void readsHideExpiredValuesBeforeTheLogRemovesThem() {
        range.write(withTtl(5, assignText(1, DEPOT, "north")), assignText(1, NOTE, "kept"));
        range.write(assignText(2, DEPOT, "north"), withTtl(5, assignText(2, NOTE, "x".repeat(2000))));
        range.write(withTtl(5, insert(3)));
        range.advanceTime(Duration.ofSeconds(4));
        assertThat(range.readRows(false, Kind.TTL, DEPOT, NOTE)).containsExactly("1 null", "null 1", "null null");
        assertThat(range.readViewRows(STOP)).containsExactly("1", "2");

        range.advanceTime(Duration.ofSeconds(1));
        for (int pass = 0; pass < 2; pass++) {
            assertThat(range.readRows(STOP, DEPOT, NOTE)).containsExactly("1 null kept", "2 north null");
            assertThat(range.readViewRows(STOP, NOTE)).containsExactly("2 null");
            range.expireRows();
        }
        assertThat(range.listRecords(TestRange.VIEW_ID)).hasSize(1);
        assertThat(TestRange.dumpFamily(range.range.baseStore, Family.LARGE_CELLS))
                .isEmpty();
        range.checkDigestsAndView();
    }

    @Test
    void rowOfAnInsertOutlivesItsExpiringCells() {
        range.write(insert(1), withTtl(1, assignText(1, NOTE, "a")), withTtl(1, assignText(2, NOTE, "b")));
        range.advanceTime(Duration.ofSeconds(1));

        assertThat(range.readRows(STOP, NOTE)).containsExactly("1 null");
    }

    @Test
    void expiredMarkerDoesNotKeepARowWhoseLastCellIsDeleted() {
        range.write(withTtl(1, insert(1)), assignText(1, NOTE, "a"));
        range.advanceTime(Duration.ofSeconds(2));
        range.write(assign(1, NOTE, null));

        assertThat(range.readRows(STOP)).isEmpty();
    }

    @Test
    void rewriteMovesOrCancelsTheExpiry() {
        range.write(withTtl(5, assignText(1, DEPOT, "a")), withTtl(5, assignText(2, DEPOT, "a")));
        range.write(withTtl(9, assignText(1, DEPOT, "a")), assignText(2, DEPOT, "a"));
        range.advanceTime(Duration.ofSeconds(6));
        range.expireRows();

        assertThat(range.readViewRows(STOP)).containsExactly("1", "2");
        assertThat(range.listRecords(INDEX_ID)).hasSize(1);
        assertThat(range.getPendingWork().nextExpirySeconds()).isEqualTo(range.getNowMicros() / 1_000_000 + 3);
    }

    @Test
    void expiresABoundedNumberOfRowsInEachEntry() {
        int rowCount = RowCleaner.MAX_ROWS_PER_STEP + 7;
        range.write(IntStream.range(0, rowCount)
                .mapToObj(stop -> withTtl(1, assignText(stop, DEPOT, "a")))
                .toArray(RowOperation[]::new));
        range.advanceTime(Duration.ofSeconds(1));

        range.expireRows();
        assertThat(range.listRecords(TestRange.VIEW_ID)).hasSize(7);
        range.checkDigestsAndView();
        range.expireRows();
        assertThat(range.listRecords(TestRange.VIEW_ID)).isEmpty();
    }

    @Test
    void expiredValueBeatsOlderWritesUntilItsTombstoneIsPurged() {
        range.write(20, withTtl(1, insert(1)), withTtl(1, assignText(1, NOTE, "new")));
        range.advanceTime(Duration.ofSeconds(1));
        range.expireRows();
        range.write(10, insert(1), assignText(1, NOTE, "old"));
        assertThat(range.readRows(NOTE)).isEmpty();

        range.advanceTime(Duration.ofDays(10));
        range.expireRows();
        assertThat(range.listRecords(INDEX_ID)).isEmpty();
        assertThat(range.getPendingWork().isEmpty()).isTrue();
        assertThat(range.listRecords(TestRange.TABLE_ID)).isEmpty();
        range.write(10, assignText(1, NOTE, "old"));
        assertThat(range.readRows(NOTE)).containsExactly("old");
    }

    @Test
    @ExpectedFailure(message = "[rows after the older write]")
    void olderWriteDoesNotFollowAPurgedTombstone() {
        range.write(20, withTtl(1, insert(1)), withTtl(1, assignText(1, NOTE, "new")));
        range.advanceTime(Duration.ofSeconds(1));
        range.expireRows();
        range.advanceTime(Duration.ofDays(10));
        range.expireRows();

        range.write(10, assignText(1, NOTE, "old"));

        assertThat(range.readRows(NOTE)).as("rows after the older write").isEmpty();
    }

    @Test
    void fullPurgeStartsASweepOfTheRemainingTombstones() {
        range.write(IntStream.range(0, Command.MAX_PURGED_KEYS + 100)
                .mapToObj(TestRange::deleteRow)
                .toArray(RowOperation[]::new));
        range.advanceTime(Duration.ofDays(10));
        byte[] purge = Command.encodePurgeTombstones(
                range.getNowMicros(),
                IntStream.range(0, Command.MAX_PURGED_KEYS)
                        .mapToObj(TestRange::getRowKey)
                        .toList());

        range.range.apply(purge, Command.encodeContinueSweep(range.getNowMicros()), purge);

        assertThat(range.listRecords(TestRange.TABLE_ID)).isEmpty();
        assertThat(range.getPendingWork().isEmpty()).isTrue();
    }

    @Test
    void expiringValueWinsATieAgainstAGreaterPermanentOne() {
        range.write(10, assignText(1, NOTE, "z"));
        range.write(10, withTtl(5, assignText(1, NOTE, "a")));
        range.write(10, assignText(1, NOTE, "z"));

        assertThat(range.readRows(NOTE)).containsExactly("a");
    }

    @Test
    void droppingATableRemovesItsIndex() {
        range.write(withTtl(5, insert(1)));
        range.range.apply(
                Command.encodeSetSchema(range.getNowMicros(), new RangeSchema(new Schema(9, List.of(), List.of(), 3))));

        assertThat(range.listRecords(INDEX_ID)).isEmpty();
    }

    @Test
    void indexEntryWithoutItsRowIsDrift() {
        range.write(withTtl(1, insert(1)));
        WriteSet damage = new WriteSet();
        damage.delete(Family.ROWS, TestRange.getRowKey(1));
        range.range.baseStore.write(damage);
        range.advanceTime(Duration.ofSeconds(1));

        assertThatThrownBy(range::expireRows).isInstanceOf(DriftException.class);
    }
}

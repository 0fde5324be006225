package io.rangeview.simulation.model;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.request.RowOperation.Assignment;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.model.ModelWrite.Outcome;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shows that the model accepts legal histories and rejects each kind of wrong answer. Times are in seconds. */
final class HistoryTest {
    private static final long SECOND = 1_000_000_000;
    private static final Table VIEW = Shipments.createDriverView(2);
    private static final byte[] MANIFEST = new byte[1024];

    private final History history = new History(new RangeLayout(1));

    @Test
    void acceptsEitherOrderOfConcurrentWrites() {
        addWrite(1, Outcome.APPLIED, 0, 3);
        addWrite(2, Outcome.APPLIED, 1, 2);
        addRead(Shipments.TABLE, 1, true, 4);

        history.check();
    }

    @Test
    void acceptsUnknownWriteThatTakesEffectLate() {
        addWrite(1, Outcome.UNKNOWN, 0, 1);
        addWrite(2, Outcome.APPLIED, 2, 3);
        addRead(Shipments.TABLE, 2, true, 4);
        addRead(Shipments.TABLE, 1, true, 6);

        history.check();
    }

    @Test
    void rejectsLostWrite() {
        addWrite(1, Outcome.APPLIED, 0, 1);
        addRead(Shipments.TABLE, null, true, 2);

        assertThatThrownBy(history::check).hasMessageContaining("not linearizable");
    }

    @Test
    void rejectsRefusedWriteThatTookEffect() {
        addWrite(1, Outcome.NOT_APPLIED, 0, 1);
        addRead(Shipments.TABLE, 1, true, 2);

        assertThatThrownBy(history::check).hasMessageContaining("not linearizable");
    }

    @Test
    void rejectsWriteThatIsAppliedTwice() {
        addWrite(1, Outcome.UNKNOWN, 0, 1);
        addRead(Shipments.TABLE, 1, true, 2);
        addWrite(2, Outcome.APPLIED, 4, 5);
        addRead(Shipments.TABLE, 1, true, 6);

        assertThatThrownBy(history::check).hasMessageContaining("not linearizable");
    }

    @Test
    void acceptsOldViewRowForTenSecondsOnly() {
        addWrite(1, Outcome.APPLIED, 0, 1);
        addWrite(2, Outcome.APPLIED, 2, 3);
        addRead(VIEW, 1, false, 12);
        history.check();

        addRead(VIEW, 1, false, 14);

        assertThatThrownBy(history::check).hasMessageContaining("no state of the last 10 s");
    }

    @Test
    void rejectsOldViewRowInSerialRead() {
        addWrite(1, Outcome.APPLIED, 0, 1);
        addWrite(2, Outcome.APPLIED, 2, 3);
        addRead(VIEW, 1, true, 4);

        assertThatThrownBy(history::check).hasMessageContaining("not linearizable");
    }

    @Test
    void rejectsIncompleteView() {
        addWrite(1, Outcome.APPLIED, 0, 1);
        addRead(VIEW, null, false, 20);

        assertThatThrownBy(history::check).hasMessageContaining("no state of the last 10 s");
    }

    @Test
    void rejectsViewRowsOfOneBaseRangeThatNeverCoexisted() {
        addWrite(0, 1, Outcome.APPLIED, 0, 1);
        addWrite(1, 1, Outcome.APPLIED, 2, 3);
        Map<Integer, ModelRow> rows =
                Map.of(1, new ModelRow(Map.of(Shipments.ID, 0, Shipments.STOP, 1, Shipments.DRIVER, 1)));
        var keys = RowKeys.getTokenKeyRange(VIEW.id(), Long.MIN_VALUE, Long.MAX_VALUE);
        history.addRead(new ModelRead(VIEW, keys, rows, false, 4 * SECOND, 5 * SECOND, "test"));
        assertThatThrownBy(history::check).hasMessageContaining("no state that coexisted");
    }

    @Test
    void rejectsNewerRowOfReferencingViewIfItsLargeValueIsUnchanged() {
        addReadWithOneCurrentRow(MANIFEST);

        assertThatThrownBy(history::check).hasMessageContaining("no state that coexisted");
    }

    @Test
    void acceptsCurrentRowOfReferencingViewIfItsLargeValueWasReplaced() {
        addReadWithOneCurrentRow(new byte[MANIFEST.length + 1]);

        history.check();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void rejectsPagesThatOmitOrRepeatARow(int pageCount) {
        addWrite(1, Outcome.APPLIED, 0, 1);
        ModelRead page = createRead(VIEW, pageCount == 0 ? null : 1, true, 2);
        history.addPagedRead(new PagedRead(page.keys(), true, List.of(page, page)));

        assertThatThrownBy(history::check).hasMessageContaining("is on " + pageCount + " pages");
    }

    @Test
    void acceptsLossOfWritesAfterItsStartOnly() {
        addWrite(1, Outcome.APPLIED, 0, 1);
        addWrite(2, Outcome.APPLIED, 3, 4);
        history.addLoss(0, 2 * SECOND, 5 * SECOND);
        addRead(Shipments.TABLE, 1, true, 6);
        history.check();
        history.addLoss(0, 8 * SECOND, 9 * SECOND);
        addRead(Shipments.TABLE, null, true, 10);
        assertThatThrownBy(history::check).hasMessageContaining("not linearizable");
    }

    /** The read lacks row 1, and has a later version of row 0. */
    private void addReadWithOneCurrentRow(byte[] laterManifest) {
        addWrite(0, listAssignments(1, MANIFEST), Outcome.APPLIED, 0, 1);
        addWrite(1, 1, Outcome.APPLIED, 2, 3);
        addWrite(0, listAssignments(2, laterManifest), Outcome.APPLIED, 4, 5);
        ModelRow row = new ModelRow(Map.of(
                Shipments.ID,
                0,
                Shipments.STOP,
                0,
                Shipments.DRIVER,
                2,
                Shipments.MANIFEST,
                Arrays.hashCode(laterManifest)));
        var keys = RowKeys.getTokenKeyRange(VIEW.id(), Long.MIN_VALUE, Long.MAX_VALUE);
        history.addRead(new ModelRead(
                Shipments.withReferences(VIEW), keys, Map.of(0, row), false, 6 * SECOND, 7 * SECOND, "test"));
    }

    private static List<Assignment> listAssignments(int driver, byte[] manifest) {
        return List.of(
                new Assignment(Shipments.DRIVER, Values.encodeInt(driver)),
                new Assignment(Shipments.MANIFEST, manifest));
    }

    private void addWrite(int driver, Outcome outcome, long start, long end) {
        addWrite(0, driver, outcome, start, end);
    }

    private void addWrite(int rowNumber, int driver, Outcome outcome, long start, long end) {
        addWrite(rowNumber, List.of(new Assignment(Shipments.DRIVER, Values.encodeInt(driver))), outcome, start, end);
    }

    private void addWrite(int rowNumber, List<Assignment> assignments, Outcome outcome, long start, long end) {
        var write = new ModelWrite(
                history.getNextWriteId(),
                ModelWrite.Kind.UPDATE,
                List.of(rowNumber),
                assignments,
                false,
                start * SECOND);
        write.complete(outcome, end * SECOND);
        history.addWrite(write);
    }

    private void addRead(Table table, @Nullable Integer driver, boolean isCurrent, long start) {
        history.addRead(createRead(table, driver, isCurrent, start));
    }

    private static ModelRead createRead(Table table, @Nullable Integer driver, boolean isCurrent, long start) {
        Map<Integer, ModelRow> rows = driver == null
                ? Map.of()
                : Map.of(0, new ModelRow(Map.of(Shipments.ID, 0, Shipments.STOP, 0, Shipments.DRIVER, driver)));
        var keys = RowKeys.getTokenKeyRange(table.id(), Long.MIN_VALUE, Long.MAX_VALUE);
        return new ModelRead(table, keys, rows, isCurrent, start * SECOND, (start + 1) * SECOND, "test");
    }
}

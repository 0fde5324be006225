package io.rangeview.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.datastax.oss.driver.api.core.CqlIdentifier;
import com.datastax.oss.driver.api.core.type.DataTypes;
import io.rangeview.cli.command.TablePart;
import io.rangeview.cli.transfer.RowCursor.ScannedRow;
import io.rangeview.cli.transfer.RowVerifier.Difference;
import io.rangeview.cli.transfer.TableLayout.ColumnKind;
import io.rangeview.cli.transfer.TableLayout.TableColumn;
import io.rangeview.schema.Values;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ComparisonTest {
    private static final List<ByteBuffer> KEY = List.of(encodeInt(0));
    private static final RowDifferences DIFFERENCES = new RowDifferences(new TableLayout(
            "k.t",
            "1",
            List.of(
                    new TableColumn(CqlIdentifier.fromCql("id"), DataTypes.INT, ColumnKind.PARTITION_KEY),
                    new TableColumn(CqlIdentifier.fromCql("a"), DataTypes.INT, ColumnKind.REGULAR),
                    new TableColumn(CqlIdentifier.fromCql("b"), DataTypes.INT, ColumnKind.REGULAR)),
            false));

    private int elapsedMillis;

    @Test
    void acceptsAWriteThatReachesTheTargetWithinTheSettleTime() throws InterruptedException {
        assertThat(verifyRow(() -> createRow(0, 2, 0), () -> createRow(0, elapsedMillis < 5000 ? 1 : 2, 0)))
                .isEmpty();
    }

    @Test
    void findsALastingDifferenceAndLeavesAColumnUndecidedThatKeepsChanging() throws InterruptedException {
        assertThat(verifyRow(() -> createRow(0, elapsedMillis, 1), () -> createRow(0, elapsedMillis - 1, 2)))
                .extracting(Difference::columnIndexes, Difference::isStable)
                .containsExactly(tuple(Set.of(2), true), tuple(Set.of(1), false));
    }

    @Test
    void decidesAColumnLaterIfItChangesDuringTheSettleTime() throws InterruptedException {
        assertThat(verifyRow(() -> createRow(0, elapsedMillis < 1000 ? 1 : 2, 1), () -> createRow(0, 3, 3)))
                .extracting(Difference::columnIndexes, Difference::isStable)
                .containsExactly(tuple(Set.of(2), true), tuple(Set.of(1), true));
    }

    @Test
    void fixesAColumnWhileAnotherIsUndecided() throws InterruptedException {
        List<Integer> fixMillis = new ArrayList<>();

        verifyRow(
                () -> createRow(0, elapsedMillis, 1),
                () -> createRow(0, elapsedMillis - 1, 2),
                difference -> difference.isStable() && fixMillis.add(elapsedMillis));

        assertThat(fixMillis).containsExactly(5050);
    }

    @Test
    void fixesAColumnAgainIfTheSourceChangesItDuringTheFix() throws InterruptedException {
        var source = new AtomicReference<>(createRow(0, 0, 1));
        var target = new AtomicReference<>(createRow(0, 0, 0));

        verifyRow(source::get, target::get, difference -> {
            source.set(createRow(0, 0, 2));
            target.set(difference.rows().source());
            return true;
        });

        assertThat(target).hasValue(createRow(0, 0, 2));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 10_000})
    void reportsExactlyTheRowsThatDifferBetweenTwoScans(int rowsPerToken) throws InterruptedException {
        var random = new Random(rowsPerToken);
        var sourceRows = new ArrayDeque<ScannedRow>();
        var targetRows = new ArrayDeque<ScannedRow>();
        List<Integer> expectedIds = new ArrayList<>();
        for (int id = 0; id < 10_000; id++) {
            long token = Long.MAX_VALUE - (9999 - id) / rowsPerToken;
            int fault = random.nextInt(20);
            if (fault != 0) {
                sourceRows.add(new ScannedRow(token, createRow(id, 0, 0)));
            }
            if (fault != 1) {
                targetRows.add(new ScannedRow(token, createRow(id, 0, fault == 2 ? 1 : 0)));
            }
            if (fault <= 2) {
                expectedIds.add(id);
            }
        }
        List<Integer> reportedIds = new ArrayList<>();

        new ScanMatcher(
                        sourceRows::poll,
                        targetRows::poll,
                        DIFFERENCES,
                        key -> reportedIds.add(key.getFirst().getInt(0)))
                .matchRows();

        assertThat(reportedIds.stream().sorted()).containsExactlyElementsOf(expectedIds);
    }

    @Test
    void dividesTheTokenSpaceIntoAdjacentPartsWhateverTheirSplitCounts() {
        long boundary = Long.MIN_VALUE;
        for (int number = 1; number <= 7; number++) {
            var part = new TablePart(number, 7);
            assertThat(part.getBoundary(0, number)).isEqualTo(boundary);
            boundary = part.getBoundary(number, number);
        }
        assertThat(boundary).isEqualTo(Long.MAX_VALUE);
    }

    private List<Difference> verifyRow(Supplier<CellRow> source, Supplier<CellRow> target) throws InterruptedException {
        return verifyRow(source, target, _ -> false);
    }

    private List<Difference> verifyRow(
            Supplier<CellRow> source, Supplier<CellRow> target, RowVerifier.DifferenceHandler fixer)
            throws InterruptedException {
        var verifier = new RowVerifier(
                _ -> CompletableFuture.completedFuture(Optional.of(source.get())),
                _ -> CompletableFuture.completedFuture(Optional.of(target.get())),
                DIFFERENCES,
                Duration.ofSeconds(5),
                duration -> elapsedMillis += (int) duration.toMillis());
        List<Difference> differences = new ArrayList<>();
        verifier.verifyRow(KEY, difference -> {
            differences.add(difference);
            return fixer.handleDifference(difference);
        });
        return differences;
    }

    private static CellRow createRow(int id, int a, int b) {
        return new CellRow(List.of(encodeInt(id)), Map.of(1, createCells(a), 2, createCells(b)));
    }

    private static List<Cell> createCells(int value) {
        return List.of(new Cell(null, encodeInt(value), value, TimeColumns.NO_EXPIRY));
    }

    private static ByteBuffer encodeInt(int value) {
        return ByteBuffer.wrap(Values.encodeInt(value));
    }
}
